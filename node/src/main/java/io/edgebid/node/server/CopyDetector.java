package io.edgebid.node.server;

import static io.edgebid.node.storage.FileDisk.syncPath;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.edgebid.node.config.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.UUID;

/**
 * Tells a copy of a directory from the original, by the times of a stamp file that no tool can preserve. A copy's stamp
 * was created after the recorded change time. {@code chown}, {@code chmod} and {@code touch} move only the change time.
 *
 * <p>The stamp gets new content whenever it is renewed, so that tools which skip equal files copy it too. A symbolic link
 * accompanies it, since tools overwrite a file in place but create a link anew.
 */
record CopyDetector(Path directory) {
    /** An earlier creation time is that of a copy that was made while the clock was behind. */
    private static final Duration MAX_RENEWAL_DURATION = Duration.ofMinutes(1);

    boolean isCopy() throws IOException {
        if (!Files.exists(getTimeFile())) {
            return false;
        }
        Instant recordedTime = readRecordedTime();
        return !Files.exists(getStampFile())
                || (!recordedTime.equals(readChangeTime()) && !hasOriginalFiles(recordedTime));
    }

    /** A crash in between leaves no recorded time, so that the original is not taken for a copy. */
    void renewStamp() throws IOException {
        Files.deleteIfExists(getTimeFile());
        syncPath(directory);
        Files.deleteIfExists(getLinkFile());
        Files.createSymbolicLink(getLinkFile(), getStampFile().getFileName());
        SecretFiles.writeSecret(getStampFile(), UUID.randomUUID() + "\n");
        syncPath(getStampFile());
        SecretFiles.writeSecret(getTimeFile(), readChangeTime() + "\n");
        syncPath(directory);
    }

    private Instant readRecordedTime() throws IOException {
        try {
            return Instant.parse(DataFiles.readText(getTimeFile()).strip());
        } catch (DateTimeParseException e) {
            throw new IOException(getTimeFile() + " is corrupt: it does not contain a time", e);
        }
    }

    private boolean hasOriginalFiles(Instant renewalTime) throws IOException {
        // Release 0.2.0 wrote no link.
        return hasCreationTimes()
                && wasCreatedAt(getStampFile(), renewalTime)
                && (!Files.exists(getLinkFile(), NOFOLLOW_LINKS) || wasCreatedAt(getLinkFile(), renewalTime));
    }

    /** Without them the JDK reports the modification time, which a copy preserves. */
    private boolean hasCreationTimes() throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
        return !attributes.creationTime().equals(attributes.lastModifiedTime());
    }

    private static boolean wasCreatedAt(Path file, Instant renewalTime) throws IOException {
        Instant creationTime = Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS)
                .creationTime()
                .toInstant();
        return !creationTime.isAfter(renewalTime) && creationTime.isAfter(renewalTime.minus(MAX_RENEWAL_DURATION));
    }

    private Instant readChangeTime() throws IOException {
        return ((FileTime) Files.getAttribute(getStampFile(), "unix:ctime")).toInstant();
    }

    private Path getStampFile() {
        return directory.resolve("stamp");
    }

    private Path getLinkFile() {
        return directory.resolve("stamp-link");
    }

    private Path getTimeFile() {
        return directory.resolve("stamp-ctime");
    }
}
