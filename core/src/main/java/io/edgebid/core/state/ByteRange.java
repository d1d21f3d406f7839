package io.edgebid.core.state;

/** A part of a state. */
public record ByteRange(long offset, long length) {
    public ByteRange {
        if (offset < 0 || length < 0 || length > StateStore.MAX_STATE_BYTES - offset) {
            throw new IllegalArgumentException("a range must lie within %d bytes, got offset %d and length %d"
                    .formatted(StateStore.MAX_STATE_BYTES, offset, length));
        }
    }

    public long getEndOffset() {
        return offset + length;
    }
}
