package io.edgebid.node.state;

import io.edgebid.core.state.StateFile;
import io.edgebid.core.state.StateFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** A task's state file, through a descriptor that the node has opened, so that the task cannot substitute another file. */
public record ChannelStateFile(FileChannel channel) implements StateFile {
    private interface FileOperation {
        long run() throws IOException;
    }

    @Override
    public long getSizeBytes() {
        return runOperation(channel::size);
    }

    @Override
    public void setSizeBytes(long sizeBytes) {
        if (runOperation(() -> channel.truncate(sizeBytes).size()) < sizeBytes) {
            writeBytes(sizeBytes - 1, new byte[1], 0, 1);
        }
    }

    @Override
    public void readBytes(long offset, byte[] buffer, int bufferOffset, int length) {
        ByteBuffer target = ByteBuffer.wrap(buffer, bufferOffset, length).slice();
        while (target.hasRemaining()) {
            if (runOperation(() -> channel.read(target, offset + target.position())) < 0) {
                throw new StateFileException("the file ends before offset " + (offset + length));
            }
        }
    }

    @Override
    public void writeBytes(long offset, byte[] buffer, int bufferOffset, int length) {
        ByteBuffer source = ByteBuffer.wrap(buffer, bufferOffset, length).slice();
        while (source.hasRemaining()) {
            var _ = runOperation(() -> channel.write(source, offset + source.position()));
        }
    }

    private static long runOperation(FileOperation operation) {
        try {
            return operation.run();
        } catch (IOException e) {
            throw new StateFileException(e.toString());
        }
    }
}
