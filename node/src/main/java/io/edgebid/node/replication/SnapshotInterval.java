package io.edgebid.node.replication;

/**
 * When a node takes a snapshot.
 *
 * @param entryCount at each log index that is a multiple of this
 * @param minBytes and earlier, once the entries since the last snapshot exceed both this and its size, or twice that in a burst
 */
public record SnapshotInterval(int entryCount, long minBytes) {
    /** The count is for the smallest entries. A snapshot that it causes cannot wait for the end of a burst. */
    public static final SnapshotInterval DEFAULT = new SnapshotInterval(16_384, 4 << 20);
}
