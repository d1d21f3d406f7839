package io.edgebid.core.state;

/**
 * The bytes that a task shares with its node. Only the store's thread calls these methods, which may block. A failure,
 * such as a file that is shorter than a read, is a {@link StateFileException}.
 */
public interface StateFile {
    long getSizeBytes();

    /** Truncates the file, or extends it with zeros. */
    void setSizeBytes(long sizeBytes);

    void readBytes(long offset, byte[] buffer, int bufferOffset, int length);

    void writeBytes(long offset, byte[] buffer, int bufferOffset, int length);
}
