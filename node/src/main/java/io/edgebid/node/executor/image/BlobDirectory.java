package io.edgebid.node.executor.image;

import io.edgebid.api.Sha256;
import io.edgebid.node.storage.FileDisk;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HexFormat;

/** Manifests, layers and artifacts by their SHA-256 digest, as in an OCI layout. A blob that exists is whole, verified and durable. */
final class BlobDirectory {
    /** The node's log shares the disk, and must never lack room. */
    private static final long MIN_FREE_BYTES = 1L << 30;

    private final Path root;

    static final class DigestMismatchException extends IOException {
        private static final long serialVersionUID = 1;

        DigestMismatchException(String expected, String actual) {
            super("expected the SHA-256 digest " + expected + ", got " + actual);
        }
    }

    BlobDirectory(Path root) {
        this.root = root;
    }

    Path getBlobRoot() {
        return root.resolve("blobs");
    }

    Path getTemporaryRoot() {
        return root.resolve("tmp");
    }

    Path getBlob(String sha256) throws IOException {
        if (!sha256.matches("[0-9a-f]{64}")) {
            throw new IOException("expected a SHA-256 digest, got " + sha256);
        }
        return getBlobRoot().resolve("sha256").resolve(sha256);
    }

    boolean hasBlob(String sha256) throws IOException {
        return Files.exists(getBlob(sha256));
    }

    Path createTemporaryDirectory() throws IOException {
        Files.createDirectories(getBlobRoot().resolve("sha256"));
        return Files.createTempDirectory(Files.createDirectories(getTemporaryRoot()), "");
    }

    boolean hasFreeSpace(long neededBytes) {
        return root.toFile().getUsableSpace() - neededBytes >= MIN_FREE_BYTES;
    }

    void checkFreeSpace(long neededBytes) throws IOException {
        if (!hasFreeSpace(neededBytes)) {
            throw new IOException("it would leave less than %d MiB free in %s".formatted(MIN_FREE_BYTES >> 20, root));
        }
    }

    /** Moves {@code file} into the directory if it has that digest, and otherwise deletes it. */
    void addBlob(Path file, String sha256) throws IOException {
        MessageDigest digest = Sha256.createDigest();
        try (InputStream input = new DigestInputStream(Files.newInputStream(file), digest)) {
            input.transferTo(OutputStream.nullOutputStream());
        }
        String actual = HexFormat.of().formatHex(digest.digest());
        if (!actual.equals(sha256)) {
            Files.delete(file);
            throw new DigestMismatchException(sha256, actual);
        }
        // A task of another user reads an artifact through a mount of this file.
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));
        FileDisk.syncPath(file);
        Files.move(file, getBlob(sha256), StandardCopyOption.ATOMIC_MOVE);
    }
}
