package io.edgebid.node.blob;

import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.BlobTransfer;
import io.edgebid.core.proto.Frame;

/** How a blob is divided for its transfer. A set of chunks is a bit mask. */
public final class Chunks {
    /** Encrypting one takes the event loop about 0.1 ms. */
    public static final int CHUNK_BYTES = 64 << 10;

    private Chunks() {}

    static int maskAll(BlobReference blob) {
        return (1 << Math.ceilDiv(blob.getSize(), CHUNK_BYTES)) - 1;
    }

    static int getSize(BlobReference blob, int index) {
        return Math.min(CHUNK_BYTES, blob.getSize() - index * CHUNK_BYTES);
    }

    static Frame toFrame(BlobReference blob, BlobTransfer.Builder transfer) {
        return Frame.newBuilder().setBlobTransfer(transfer.setBlob(blob)).build();
    }
}
