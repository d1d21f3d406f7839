package io.edgebid.core.model;

import io.edgebid.core.proto.LedgerPosition;
import java.util.Comparator;

/** The order of one site's ledger positions. It spans groups of voters, since a new group continues above the old one's term. */
public final class LedgerPositions {
    private static final Comparator<LedgerPosition> ORDER =
            Comparator.comparingLong(LedgerPosition::getTerm).thenComparingLong(LedgerPosition::getRecordCount);

    private LedgerPositions() {}

    public static boolean isAfter(LedgerPosition position, LedgerPosition other) {
        return ORDER.compare(position, other) > 0;
    }

    public static LedgerPosition selectLater(LedgerPosition first, LedgerPosition second) {
        return isAfter(second, first) ? second : first;
    }
}
