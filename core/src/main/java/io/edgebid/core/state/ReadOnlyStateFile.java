package io.edgebid.core.state;

/** A state that is only saved. */
public interface ReadOnlyStateFile extends StateFile {
    @Override
    default void setSizeBytes(long sizeBytes) {
        throw new UnsupportedOperationException("the file is read-only");
    }

    @Override
    default void writeBytes(long offset, byte[] buffer, int bufferOffset, int length) {
        throw new UnsupportedOperationException("the file is read-only");
    }
}
