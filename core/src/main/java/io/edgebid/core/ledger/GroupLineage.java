package io.edgebid.core.ledger;

import io.edgebid.core.model.LedgerPositions;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.LedgerPosition;
import io.edgebid.core.proto.LedgerSnapshot;
import java.util.ArrayList;
import java.util.List;

/**
 * Where the earlier groups of voters of this ledger ended. A rollback starts a branch whose positions may be below or above the
 * lost ones, so only a group's nonce shows whether a position is part of this ledger.
 */
final class GroupLineage {
    private static final LedgerPosition ABOVE_ALL =
            LedgerPosition.newBuilder().setTerm(Long.MAX_VALUE).build();

    private final List<LedgerPosition> ends;
    /** No position up to this one is checked. */
    private LedgerPosition start;

    GroupLineage(LedgerSnapshot counters) {
        this.ends = new ArrayList<>(counters.getGroupEndsList());
        this.start = counters.getGroupStart();
    }

    void endGroup(LedgerPosition end) {
        if (start.equals(ABOVE_ALL)) {
            start = end;
        } else if (end.getGroupNonce() != 0) {
            ends.add(end);
        }
        if (ends.stream().mapToInt(LedgerPosition::getSerializedSize).sum() > WorkLimits.CHUNK_BYTES) {
            start = ends.removeFirst();
        }
    }

    /** One reconciliation covers whatever the current group lacks, and its term is above the lost ones. */
    void markReconciled() {
        ends.clear();
        start = ABOVE_ALL;
    }

    /** Returns whether a position that an earlier group has committed is missing. */
    boolean lacksPosition(LedgerPosition position) {
        return LedgerPositions.isAfter(position, start)
                && ends.reversed().stream()
                        .noneMatch(end -> end.getGroupNonce() == position.getGroupNonce()
                                && !LedgerPositions.isAfter(position, end));
    }

    LedgerSnapshot.Builder describeCounters() {
        LedgerSnapshot.Builder counters = LedgerSnapshot.newBuilder().addAllGroupEnds(ends);
        return start.getTerm() == 0 ? counters : counters.setGroupStart(start);
    }
}
