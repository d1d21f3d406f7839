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
    void createOriginal() throws IOException {
        detector = new CopyDetector(Files.createDirectory(root.resolve("data")));
        assertThat(detector.isCopy()).isFalse();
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
