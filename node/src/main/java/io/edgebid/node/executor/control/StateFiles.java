package io.edgebid.node.executor.control;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.state.ByteRange;
import io.edgebid.node.executor.sandbox.TaskFileSystem;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The files through which a process and its node exchange states. {@code id} is a task's in a server, or else empty. */
public record StateFiles(ControlDirectory directory) {
    /** Returns the file's path in the sandbox. A process that still reads the previous state keeps that one whole. */
    public String writeState(String id, ByteString state) throws IOException {
        return directory.accessFiles(root -> {
            Path temporary = root.resolve(formatName(id) + ".new");
            Files.deleteIfExists(temporary);
            try (OutputStream output = Files.newOutputStream(temporary, CREATE_NEW, WRITE)) {
                state.writeTo(output);
            }
            directory.shareFile(temporary);
            Files.move(temporary, root.resolve(formatName(id)), ATOMIC_MOVE);
            return getPath(id);
        });
    }

    /**
     * Blocks. Copies {@code state} to the task's file, and returns the ranges that it wrote.
     *
     * @param changesOnly the file has the previous copy of {@code state}, and no process reads it
     */
    public List<ByteRange> copyState(String id, StagedState state, boolean changesOnly) throws IOException {
        if (!changesOnly) {
            var _ = writeState(id, ByteString.EMPTY);
        }
        try (FileChannel file = openState(id)) {
            return state.copyTo(file, changesOnly);
        }
    }

    /** Returns the file's path in the sandbox. */
    public static String getPath(String id) {
        return TaskFileSystem.CONTROL_DIRECTORY.resolve(formatName(id)).toString();
    }

    /** The channel outlives the sandbox. */
    FileChannel openState(String id) throws IOException {
        // With WRITE, opening a named pipe in the file's place does not block. A positional read then fails.
        return directory.accessFiles(
                root -> FileChannel.open(root.resolve(formatName(id)), READ, WRITE, NOFOLLOW_LINKS));
    }

    /** A state that is cut off here is still over its limit. */
    static ByteString readState(FileChannel file) throws IOException {
        ByteBuffer state = ByteBuffer.allocate((int) Math.min(file.size(), Checkpoints.MAX_STATE_BYTES + 1));
        while (state.hasRemaining()) {
            if (file.read(state, state.position()) < 0) {
                throw new IOException("it shrank before the node had answered with saved");
            }
        }
        return ByteString.copyFrom(state.flip());
    }

    public void deleteState(String id) throws IOException {
        var _ = directory.accessFiles(root -> Files.deleteIfExists(root.resolve(formatName(id))));
    }

    private static String formatName(String id) {
        return id.isEmpty() ? "state" : "state-" + id;
    }
}
