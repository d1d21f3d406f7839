package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import java.util.List;

/** A consecutive part of a snapshot, which is serialized only when it is written or sent. It is immutable. */
@FunctionalInterface
public interface SnapshotPart {
    int MAX_BYTES = 512 * 1024;

    /** Returns at most {@link #MAX_BYTES}. Callable from any thread. */
    ByteString encodeBytes();

    static SnapshotPart wrapBytes(ByteString bytes) {
        return () -> bytes;
    }

    static ByteString joinParts(List<SnapshotPart> parts) {
        return ByteString.copyFrom(parts.stream().map(SnapshotPart::encodeBytes).toList());
    }
}
