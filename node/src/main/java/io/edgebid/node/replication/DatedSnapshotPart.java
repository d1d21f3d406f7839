package io.edgebid.node.replication;

import com.google.protobuf.ByteString;

/**
 * The operation of every snapshot chunk.
 *
 * @param takenNanos on this node's clock; the snapshot was taken then or earlier
 */
record DatedSnapshotPart(SnapshotPart part, long takenNanos) implements SnapshotPart {
    @Override
    public ByteString encodeBytes() {
        return part.encodeBytes();
    }
}
