package io.edgebid.core.peer;

import io.edgebid.core.model.LedgerPositions;
import io.edgebid.core.proto.LedgerPosition;

/** What another site has said that it has committed. After a restart, that site checks its ledger against this. */
final class HeardPositions {
    private LedgerPosition current = LedgerPosition.getDefaultInstance();
    private LedgerPosition earlier = LedgerPosition.getDefaultInstance();

    /** Takes the position of any envelope, since a site that was rolled back may have a lower term than before. */
    void recordPosition(LedgerPosition position) {
        if (position.getGroupNonce() == current.getGroupNonce()) {
            current = LedgerPositions.selectLater(current, position);
        } else {
            earlier = LedgerPositions.selectLater(earlier, current);
            current = position;
        }
    }

    /** Returns the highest position of the group of voters that was heard last. */
    LedgerPosition getCurrent() {
        return current;
    }

    /** Returns the highest position of the groups that were heard before it; the default instance if there is none. */
    LedgerPosition getEarlier() {
        return earlier;
    }
}
