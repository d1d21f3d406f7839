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

    private void openDirectory(String... cityIds) throws IOException {
        try (DataDirectory directory =
                new DataDirectory(path, new DataOwner(new NodeId(SITE.id(), 0), List.of(cityIds)))) {
            assertThat(directory.openDisk(SITE).listFiles()).doesNotContain("log");
        }
    }
}
