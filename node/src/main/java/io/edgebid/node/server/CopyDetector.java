package io.edgebid.node.server;

import io.edgebid.node.config.SecretFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Tells a copy of a directory from the original. It records the change time of a stamp file, which no tool can
 * preserve. The stamp gets new content whenever it is renewed, so that tools which skip equal files copy it too.
 */
record CopyDetector(Path directory) {
    boolean isCopy() throws IOException {
        return Files.exists(getTimeFile())
                && !(Files.exists(getStampFile())
                        && Files.readString(getTimeFile()).equals(readChangeTime()));
    }

    /** A crash in between leaves no recorded time, so that the original is not taken for a copy. */
    void renewStamp() throws IOException {
        Files.deleteIfExists(getTimeFile());
        syncPath(directory);
        SecretFiles.writeSecret(getStampFile(), UUID.randomUUID() + "\n");
        syncPath(getStampFile());
        SecretFiles.writeSecret(getTimeFile(), readChangeTime());
        syncPath(directory);
    }

    static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private String readChangeTime() throws IOException {
        return Files.getAttribute(getStampFile(), "unix:ctime") + "\n";
    }

    private Path getStampFile() {
        return directory.resolve("stamp");
    }

    private Path getTimeFile() {
        return directory.resolve("stamp-ctime");
    }
}
