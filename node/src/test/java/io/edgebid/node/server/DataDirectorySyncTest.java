package io.edgebid.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Observes the calls of fsync through Flight Recorder. */
class DataDirectorySyncTest {
    @Test
    void syncsThePathOfADirectoryThatAnotherProgramCreated(@TempDir Path temporaryDirectory) throws IOException {
        Path root = temporaryDirectory.toRealPath();
        Path directory = Files.createDirectories(root.resolve("edgebid/a.0"));
        Path recordingFile = root.resolve("recording.jfr");

        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            try (DataDirectory data =
                    new DataDirectory(directory, new DataOwner(new NodeId("a", 0), List.of("city 1")))) {
                data.openDisk();
            }
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile))
                .extracting(event -> event.getString("path"))
                .contains(directory.getParent().toString(), root.toString());
    }
}
