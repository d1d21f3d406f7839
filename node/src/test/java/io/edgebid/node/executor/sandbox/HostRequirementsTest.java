package io.edgebid.node.executor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostRequirementsTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "kernel/apparmor_restrict_unprivileged_userns, 1, edgebid.apparmor",
        "kernel/apparmor_restrict_unprivileged_userns, 0, docs/operations.md#host-requirements",
        "kernel/unprivileged_userns_clone, 0, unprivileged_userns_clone=1",
        "user/max_user_namespaces, 0, max_user_namespaces=10000"
    })
    void namesTheRemedyForTheSettingThatDeniesNamespaces(String setting, String value, String remedy) throws Exception {
        Path file = root.resolve("proc/sys").resolve(setting);
        Files.createDirectories(file.getParent());
        Files.writeString(file, value + "\n");

        assertThat(new HostRequirements(root).explainNamespaceFailure(false)).contains(remedy);
    }

    @Test
    void warnsWhileTheNvidiaDriverLacksItsDeviceFile() throws Exception {
        HostRequirements requirements = new HostRequirements(root);
        assertThat(requirements.listDeviceWarnings()).isEmpty();

        Files.createDirectories(root.resolve("proc/driver/nvidia/gpus"));
        assertThat(requirements.listDeviceWarnings()).singleElement().asString().contains("nvidia-modprobe -u");

        Files.createFile(Files.createDirectory(root.resolve("dev")).resolve("nvidia-uvm"));
        assertThat(requirements.listDeviceWarnings()).isEmpty();
    }
}
