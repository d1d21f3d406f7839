package io.edgebid.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AcceleratorDevicesTest {
    @TempDir
    Path root;

    @Test
    void namesAnInaccessibleDeviceAndTheRemedy() throws IOException {
        assertThat(AcceleratorDevices.listProblems(root, _ -> false)).isEmpty();
        Files.createDirectories(root.resolve("dev/nvmap"));

        assertThat(AcceleratorDevices.listProblems(root, _ -> true)).isEmpty();
        assertThat(AcceleratorDevices.listProblems(root, _ -> false))
                .singleElement()
                .asString()
                .contains("dev/nvmap", "video");
    }

    @Test
    void noticesThatCudaLacksItsDevice() throws IOException {
        Files.createDirectories(root.resolve("proc/driver/nvidia/gpus"));
        assertThat(AcceleratorDevices.listProblems(root, _ -> true))
                .singleElement()
                .asString()
                .contains("nvidia-modprobe");

        Files.createDirectories(root.resolve("dev/nvidia-uvm"));
        assertThat(AcceleratorDevices.listProblems(root, _ -> true)).isEmpty();
    }
}
