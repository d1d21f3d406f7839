package io.edgebid.node.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataDirectoryTest {
    private static final Site SITE = new Site("harbor", "", 100, List.of(new Machine(0, 8, 1024)));

    @TempDir
    Path path;

    @Test
    void onlyTheOwnerCanAccessTheLog() throws IOException {
        openDirectory("city 1");

        assertThat(Files.getPosixFilePermissions(path.resolve("raft")))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void tellsAFirstStartFromARestart() throws IOException {
        assertThat(openDirectory("city 1").wasUsedBefore()).isFalse();
        assertThat(openDirectory("city 1").wasUsedBefore()).isTrue();
    }

    @Test
    void refusesAnotherCityUntilTheOperatorAdoptsTheData() throws IOException {
        openDirectory("city 1");
        assertThatThrownBy(() -> openDirectory("city 2")).hasMessageContainingAll("another city", "\"city 2\"");

        Files.writeString(path.resolve("city-id"), "city 2\r\n");
        openDirectory("city 2");

        assertThatThrownBy(() -> openDirectory("city 1")).hasMessageContaining("another city");
    }

    @Test
    void dataWithoutACityIdIsAdoptedOnlyByACityThatIsAsOld() throws IOException {
        Files.writeString(path.resolve("node-id"), "harbor/0\n");
        assertThatThrownBy(() -> openDirectory("city 1")).hasMessageContaining("another city");

        openDirectory("authority 1");

        assertThatThrownBy(() -> openDirectory("authority 2")).hasMessageContaining("another city");
    }

    @Test
    void followsARotationBetweenAuthoritiesWithoutAnId() throws IOException {
        openDirectory("authority 1");
        openDirectory("authority 1", "authority 2");
        openDirectory("authority 2");

        assertThat(path.resolve("city-id")).hasContent("authority 1\nauthority 2");
    }

    @Test
    void refusesTheMarkOfARestoreWithoutALog() throws IOException {
        Path marker = Files.createFile(path.resolve("restored"));

        assertThatThrownBy(() -> openDirectory("city 1")).hasMessageContainingAll(marker.toString(), "has no log");
        assertThat(marker).exists();
    }

    @ParameterizedTest
    @CsvSource({"node-id, -1", "city-id, -1", "raft/stamp-ctime, -1", "raft/stamp-ctime, 0"})
    void namesACorruptFile(String name, byte firstByte) throws IOException {
        openDirectory("city 1");
        byte[] content = Files.readAllBytes(path.resolve(name));
        content[0] = firstByte;
        Files.write(path.resolve(name), content);

        assertThatThrownBy(() -> openDirectory("city 1")).hasMessageContaining(path.resolve(name) + " is corrupt");
    }

    /** Returns the directory, closed again. */
    private DataDirectory openDirectory(String... cityIds) throws IOException {
        try (DataDirectory directory =
                new DataDirectory(path, new DataOwner(new NodeId(SITE.id(), 0), List.of(cityIds)))) {
            assertThat(directory.openDisk().listFiles()).doesNotContain("log");
            return directory;
        }
    }
}
