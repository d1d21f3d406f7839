package io.edgebid.install;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.node.config.UnitFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemdUnitTest {
    @TempDir
    Path directory;

    @Test
    void keepsTheNodeWhenTheKernelKillsATask() throws IOException {
        assertThat(formatUnit("").lines()).contains("OOMPolicy=continue", "OOMScoreAdjust=-900");
    }

    @Test
    void makesOnlyTheDataDirectoryPrivateUnderTheUnitsUmask() throws Exception {
        Path parent = directory.resolve("lib/edgebid");
        String prefix = "ExecStartPre=+";
        String command = formatUnit("data_directory: " + parent + "\nuser: " + System.getProperty("user.name"))
                .lines()
                .filter(line -> line.startsWith(prefix))
                .findFirst()
                .orElseThrow()
                .substring(prefix.length());

        assertThat(new ProcessBuilder("sh", "-c", "umask 077; " + command)
                        .start()
                        .waitFor())
                .isZero();

        assertThat(Files.getPosixFilePermissions(parent)).isEqualTo(PosixFilePermissions.fromString("rwxr-xr-x"));
        assertThat(Files.getPosixFilePermissions(parent.resolve("a.0")))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void tellsTheNodeWhichUnitStartedIt() throws IOException {
        Path configFile = directory.resolve(NodeFiles.CONFIG_FILE_NAME);
        Files.writeString(directory.resolve(UnitFile.NAME), formatUnit(""));
        String oldDigest = UnitFile.readDigest(configFile);
        Files.writeString(directory.resolve(UnitFile.NAME), formatUnit("user: other"));
        String newDigest = UnitFile.readDigest(configFile);
        String pid = Long.toString(ProcessHandle.current().pid());

        assertThat(newDigest).isNotEqualTo(oldDigest);
        assertThat(UnitFile.readRunningDigest(configFile, Map.of("EDGEBID_UNIT_DIGEST", oldDigest)))
                .isEqualTo(oldDigest);
        assertThat(UnitFile.readRunningDigest(configFile, Map.of("SYSTEMD_EXEC_PID", pid)))
                .isNotEqualTo(newDigest);
        assertThat(UnitFile.readRunningDigest(configFile, Map.of())).isEqualTo(newDigest);
    }

    private String formatUnit(String extraKeys) throws IOException {
        Path file = Files.writeString(directory.resolve("city.yaml"), InventoryTest.TEXT + extraKeys);
        return SystemdUnit.formatUnit(Inventory.read(file).listMembers().getFirst());
    }
}
