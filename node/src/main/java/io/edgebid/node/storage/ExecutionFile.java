package io.edgebid.node.storage;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.worker.ExecutionStore;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's saved executions, as one file: each status with its length, and then the CRC-32C of all of them. */
public record ExecutionFile(EventLoop loop, Disk disk) implements ExecutionStore {
    public static final String FILE_NAME = "executions";

    private static final Logger LOG = LoggerFactory.getLogger(ExecutionFile.class);
    private static final String TEMPORARY_FILE_NAME = FILE_NAME + ".tmp";

    /** Blocks. A corrupt file counts as a crash without one, since the site has an older checkpoint of each task. */
    public List<ExecutionStatus> readExecutions() {
        try {
            if (!disk.listFiles().contains(FILE_NAME)) {
                return List.of();
            }
            try (Disk.File file = disk.openFile(FILE_NAME)) {
                return parseStatuses(file.readAll());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + FILE_NAME + " in " + disk, e);
        }
    }

    @Override
    public void saveExecutions(List<ExecutionStatus> statuses, Runnable onSaved) {
        loop.executeInBackground(
                () -> {
                    try {
                        replaceFile(statuses);
                    } catch (IOException e) {
                        throw new UncheckedIOException("cannot write " + FILE_NAME + " in " + disk, e);
                    }
                    return onSaved;
                },
                Runnable::run);
    }

    private List<ExecutionStatus> parseStatuses(byte[] bytes) throws IOException {
        int length = bytes.length - Integer.BYTES;
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, Math.max(0, length));
        if (length < 0 || ByteBuffer.wrap(bytes).getInt(length) != (int) checksum.getValue()) {
            LOG.warn(
                    "ignoring {} in {}: its content does not match its checksum, so its tasks continue from older"
                            + " checkpoints",
                    FILE_NAME,
                    disk);
            return List.of();
        }
        List<ExecutionStatus> statuses = new ArrayList<>();
        for (CodedInputStream input = CodedInputStream.newInstance(bytes, 0, length); !input.isAtEnd(); ) {
            statuses.add(input.readMessage(ExecutionStatus.parser(), ExtensionRegistryLite.getEmptyRegistry()));
        }
        return statuses;
    }

    private void replaceFile(List<ExecutionStatus> statuses) throws IOException {
        if (statuses.isEmpty()) {
            // Not synced: a result that a power loss brings back is recorded again, to no effect.
            disk.deleteFile(FILE_NAME);
            return;
        }
        try (Disk.File file = disk.openFile(TEMPORARY_FILE_NAME)) {
            file.truncate(0);
            CRC32C checksum = new CRC32C();
            long offset = 0;
            for (ExecutionStatus status : statuses) {
                ByteArrayOutputStream output = new ByteArrayOutputStream();
                status.writeDelimitedTo(output);
                byte[] bytes = output.toByteArray();
                checksum.update(bytes);
                file.write(offset, bytes);
                offset += bytes.length;
            }
            file.write(offset, ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) checksum.getValue()));
            file.sync();
        }
        disk.renameFile(TEMPORARY_FILE_NAME, FILE_NAME);
        disk.syncDirectory();
    }
}
