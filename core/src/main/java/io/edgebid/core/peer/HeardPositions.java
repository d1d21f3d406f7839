package io.edgebid.core.peer;

import io.edgebid.core.model.LedgerPositions;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.LedgerPosition;
import java.util.ArrayList;
import java.util.List;

/** What another site has said that it has committed. After a restart, that site checks its ledger against this. */
final class HeardPositions {
    /** One for each group. The highest is not enough, since it may belong to a start on rolled-back disks. */
    private final List<LedgerPosition> unchecked = new ArrayList<>();

    private LedgerPosition current = LedgerPosition.getDefaultInstance();
    private long groupChangeNanos = Timing.NEVER;

    /** Takes the position of any envelope, since a site that was rolled back may have a lower term than before. */
    void recordPosition(LedgerPosition position, long nowNanos) {
        if (position.getGroupNonce() != current.getGroupNonce()) {
            groupChangeNanos = nowNanos;
            if (current.getGroupNonce() != 0) {
                addUnchecked(current);
            }
            // A late envelope can return to an earlier group.
            current = unchecked.stream()
                    .filter(earlier -> earlier.getGroupNonce() == position.getGroupNonce())
                    .findFirst()
                    .orElse(position);
            unchecked.remove(current);
        }
        current = LedgerPositions.selectLater(current, position);
    }

    /** The positions of all candidates must fit in one notice. Beyond that, the oldest ones and the newest stay. */
    private void addUnchecked(LedgerPosition position) {
        int byteCount =
                unchecked.stream().mapToInt(LedgerPosition::getSerializedSize).sum();
        if (byteCount > WorkLimits.CHUNK_BYTES / PeerTable.MAX_CANDIDATE_COUNT) {
            unchecked.removeLast();
        }
        unchecked.add(position);
    }

    /**
     * Notes that the current group has echoed an envelope that left at {@code sentNanos}. A leader echoes none whose positions its
     * ledger lacks, unless a reconciliation already covers them.
     */
    void recordEcho(long sentNanos) {
        if (current.getGroupNonce() != 0 && sentNanos > groupChangeNanos) {
            unchecked.clear();
        }
    }

    /** Returns the highest position of the group of voters that was heard last. */
    LedgerPosition getCurrent() {
        return current;
    }

    /** Returns the highest position of each earlier group that the site has not yet checked its ledger against. */
    List<LedgerPosition> getUnchecked() {
        return unchecked;
    }
}
