package io.edgebid.node.replication;

/**
 * When a node takes a snapshot.
 *
 * @param entryCount at each log index that is a multiple of this
 * @param minBytes and earlier, once the entries since the last snapshot exceed both this and its size
 */
public record SnapshotInterval(int entryCount, long minBytes) {
    public static final SnapshotInterval DEFAULT = new SnapshotInterval(2048, 4 << 20);
}
