package io.edgebid.lab.state;

import io.edgebid.core.state.StateFile;
import io.edgebid.core.state.StateFileException;
import java.util.Arrays;

/** A task's state file in memory. */
final class ArrayStateFile implements StateFile {
    byte[] content;
    long writtenBytes;

    ArrayStateFile(byte[] content) {
        this.content = content;
    }

    ArrayStateFile() {
        this(new byte[0]);
    }

    @Override
    public long getSizeBytes() {
        return content.length;
    }

    @Override
    public void setSizeBytes(long sizeBytes) {
        content = Arrays.copyOf(content, (int) sizeBytes);
    }

    @Override
    public void readBytes(long offset, byte[] buffer, int bufferOffset, int length) {
        if (offset + length > content.length) {
            throw new StateFileException("the file has " + content.length + " bytes");
        }
        System.arraycopy(content, (int) offset, buffer, bufferOffset, length);
    }

    @Override
    public void writeBytes(long offset, byte[] buffer, int bufferOffset, int length) {
        System.arraycopy(buffer, bufferOffset, content, (int) offset, length);
        writtenBytes += length;
    }
}
