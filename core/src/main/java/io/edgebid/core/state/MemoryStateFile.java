package io.edgebid.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.edgebid.core.model.Checkpoints;
import java.util.Arrays;

/** A state of at most {@link Checkpoints#MAX_STATE_BYTES} in the heap. */
public final class MemoryStateFile implements StateFile {
    private ByteString content;
    /** That of {@link #content}, if the file is written. */
    private byte[] array = new byte[0];

    public MemoryStateFile(ByteString content) {
        this.content = content;
    }

    /** The result changes with each later write. */
    public ByteString getContent() {
        return content;
    }

    @Override
    public long getSizeBytes() {
        return content.size();
    }

    @Override
    public void setSizeBytes(long sizeBytes) {
        if (sizeBytes > Checkpoints.MAX_STATE_BYTES) {
            throw new StateFileException("a task without a state file can get at most %d bytes, got %d"
                    .formatted(Checkpoints.MAX_STATE_BYTES, sizeBytes));
        }
        array = Arrays.copyOf(array, (int) sizeBytes);
        content = UnsafeByteOperations.unsafeWrap(array);
    }

    @Override
    public void readBytes(long offset, byte[] buffer, int bufferOffset, int length) {
        content.substring((int) offset, (int) offset + length).copyTo(buffer, bufferOffset);
    }

    @Override
    public void writeBytes(long offset, byte[] buffer, int bufferOffset, int length) {
        UnsafeByteOperations.unsafeWrap(buffer, bufferOffset, length).copyTo(array, (int) offset);
    }
}
