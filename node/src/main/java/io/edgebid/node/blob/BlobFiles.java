package io.edgebid.node.blob;

import com.google.protobuf.ByteString;
import io.edgebid.api.Sha256;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.node.platform.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The disk format: one file for each blob, named by its digest, checksum and size. Every call blocks. */
record BlobFiles(Disk disk) {
    private static final Logger LOG = LoggerFactory.getLogger(BlobFiles.class);
    private static final String TEMPORARY_SUFFIX = ".tmp";
    private static final Pattern NAME_PATTERN =
            Pattern.compile("blob-([0-9a-f]{64})-([0-9a-f]{8})-([0-9]{1,7})(\\.tmp)?");

    static BlobReference computeReference(ByteString data) {
        MessageDigest digest = Sha256.createDigest();
        CRC32C checksum = new CRC32C();
        for (ByteBuffer part : data.asReadOnlyByteBufferList()) {
            digest.update(part.duplicate());
            checksum.update(part);
        }
        return BlobReference.newBuilder()
                .setSha256(ByteString.copyFrom(digest.digest()))
                .setSize(data.size())
                .setCrc32C((int) checksum.getValue())
                .build();
    }

    /** Checks the start of {@code bytes}. Takes a hundredth of the time of a digest, which the C1 compiler does not accelerate (journal/large-checkpoints.md). */
    static boolean hasChecksum(BlobReference blob, byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, blob.getSize());
        return (int) checksum.getValue() == blob.getCrc32C();
    }

    /** Deletes what an earlier process left unfinished, and returns the blobs, all of which are then durable. */
    List<BlobReference> recoverBlobs() {
        try {
            List<BlobReference> blobs = new ArrayList<>();
            for (String name : disk.listFiles()) {
                Matcher matcher = NAME_PATTERN.matcher(name);
                if (!matcher.matches()) {
                    continue;
                }
                if (name.endsWith(TEMPORARY_SUFFIX)) {
                    disk.deleteFile(name);
                } else {
                    blobs.add(BlobReference.newBuilder()
                            .setSha256(ByteString.fromHex(matcher.group(1)))
                            .setCrc32C(HexFormat.fromHexDigits(matcher.group(2)))
                            .setSize(Integer.parseInt(matcher.group(3)))
                            .build());
                }
            }
            if (!blobs.isEmpty()) {
                disk.syncDirectory();
            }
            return blobs;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list the checkpoints in " + disk, e);
        }
    }

    /** A file gets its name only once it is durable, so a name is proof of a copy. */
    void writeBlob(BlobReference blob, ByteString data) {
        String name = formatName(blob);
        try {
            try (Disk.File file = disk.openFile(name + TEMPORARY_SUFFIX)) {
                long offset = 0;
                for (ByteBuffer part : data.asReadOnlyByteBufferList()) {
                    file.write(offset, part);
                    offset += part.remaining();
                }
                file.sync();
            }
            disk.renameFile(name + TEMPORARY_SUFFIX, name);
            disk.syncDirectory();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + name + " in " + disk, e);
        }
    }

    /** Returns false, and deletes the file, if it does not have the content that its name states. */
    boolean readBlob(BlobReference blob, byte[] buffer) {
        String name = formatName(blob);
        try (Disk.File file = disk.openFile(name)) {
            ByteBuffer content = ByteBuffer.wrap(buffer, 0, blob.getSize());
            file.read(0, content);
            if (!content.hasRemaining() && hasChecksum(blob, buffer)) {
                return true;
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + name + " in " + disk, e);
        }
        LOG.warn("deleting {} in {}: its content does not match its checksum", name, disk);
        deleteBlob(blob);
        return false;
    }

    /** Not synced: a file that a power loss brings back is deleted again. */
    void deleteBlob(BlobReference blob) {
        try {
            disk.deleteFile(formatName(blob));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + formatName(blob) + " in " + disk, e);
        }
    }

    private static String formatName(BlobReference blob) {
        return "blob-%s-%08x-%s"
                .formatted(HexFormat.of().formatHex(blob.getSha256().toByteArray()), blob.getCrc32C(), blob.getSize());
    }
}
