package io.edgebid.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyDetectorTest {
    @TempDir
    Path root;

    private CopyDetector detector;

    @BeforeEach
    void createOriginal() throws Exception {
        detector = new CopyDetector(Files.createDirectory(root.resolve("data")));
        assertThat(detector.isCopy()).isFalse();
        // The directory is then modified later than it was created, at any resolution of time stamps.
        Thread.sleep(20);
        detector.renewStamp();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rm -r data; cp -a backup data",
                "rm -r data; mv backup data",
                "cp -r backup/. data",
                "cp -a backup/. data",
                "tar -cC backup . | tar -xC data"
            })
    void detectsACopy(String restoreCommand) throws Exception {
        // The kernel's time stamps have a resolution of up to 10 ms.
        runShell("sleep 0.02; cp -a data backup");
        detector.renewStamp();

        runShell(restoreCommand);

        assertThat(detector.isCopy()).isTrue();
        detector.renewStamp();
        assertThat(detector.isCopy()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"cp -a backup/. data", "cp -r backup/. data", "tar -cC backup . | tar -xC data"})
    void detectsABackupOfARunningNodeThatOverwritesItsFilesAfterACrash(String restoreCommand) throws Exception {
        runShell("sleep 0.02; cp -a data backup; " + restoreCommand);

        assertThat(detector.isCopy()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "chown -R $(id -u):$(id -g) data",
                "chmod -R u+x data",
                "find data -exec touch {} +",
                "find data -exec touch -h -d 2001-01-01 {} +",
                "cp -al data snapshot",
                // As release 0.2.0 left it.
                "rm -f data/stamp-link; chown -R $(id -u) data"
            })
    void recognizesTheOriginalAfterAChangeOfMetadata(String command) throws Exception {
        runShell("sleep 0.02; " + command);

        assertThat(detector.isCopy()).isFalse();
    }

    @Test
    void recognizesTheOriginalAfterABackupAndARename() throws Exception {
        runShell("sleep 0.02; cp -a data backup; mv data renamed");

        assertThat(new CopyDetector(root.resolve("renamed")).isCopy()).isFalse();
    }

    private void runShell(String command) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-ec", command)
                        .directory(root.toFile())
                        .start()
                        .waitFor())
                .isZero();
    }
}
