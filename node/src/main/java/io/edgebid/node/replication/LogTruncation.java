package io.edgebid.node.replication;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.util.ArrayRingbuffer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Corrects how MicroRaft drops the entries that a snapshot covers from its ring buffer, which no setting or public
 * method reaches. See journal/snapshot-positions.md.
 */
final class LogTruncation {
    private static final VarHandle RING_BUFFER = findRingBufferField();

    /** Of the entries before a snapshot, which spare a follower that is a little behind the whole snapshot. */
    private static final int MAX_RETAINED_BYTES = 4 << 20;

    /** The sequence of an entry is its index minus 1. */
    private long previousHeadSequence;

    private static VarHandle findRingBufferField() {
        try {
            return MethodHandles.privateLookupIn(RaftLog.class, MethodHandles.lookup())
                    .findVarHandle(RaftLog.class, "log", ArrayRingbuffer.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of MicroRaft has no field RaftLog.log", e);
        }
    }

    /** Called before MicroRaft drops the entries up to and including {@code index}. */
    void prepareTruncation(RaftLog log, long index) {
        ArrayRingbuffer<?> entries = (ArrayRingbuffer<?>) RING_BUFFER.get(log);
        previousHeadSequence = entries.headSequence();
        // To install a snapshot it would clear one slot per missing entry, which in an old group takes seconds.
        if (index > entries.tailSequence()) {
            entries.clear();
            entries.setHeadSequence(index);
            entries.setTailSequence(index - 1);
        }
    }

    /** It keeps a tenth of the snapshot interval by moving the head there, even back onto entries that it has freed. */
    void finishTruncation(RaftLog log) {
        ArrayRingbuffer<?> entries = (ArrayRingbuffer<?>) RING_BUFFER.get(log);
        entries.setHeadSequence(Math.max(entries.headSequence(), previousHeadSequence));
        long firstSequence = log.snapshotIndex();
        for (long byteCount = 0;
                firstSequence > entries.headSequence() && byteCount < MAX_RETAINED_BYTES;
                firstSequence--) {
            if (log.getLogEntry(firstSequence).getOperation() instanceof Operation.Data data) {
                byteCount += data.bytes().size();
            }
        }
        for (long sequence = entries.headSequence(); sequence < firstSequence; sequence++) {
            entries.set(sequence, null);
        }
        entries.setHeadSequence(Math.max(entries.headSequence(), firstSequence));
    }
}
