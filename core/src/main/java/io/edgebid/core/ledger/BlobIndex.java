package io.edgebid.core.ledger;

import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.Checkpoint;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Counts the rows of a ledger that name each blob. */
final class BlobIndex {
    private final Map<BlobReference, Integer> rowCounts = new LinkedHashMap<>();
    private final Set<BlobReference> blobs = Collections.unmodifiableSet(rowCounts.keySet());

    /** {@code sign} is 1 for a row that is added, and -1 for one that is removed. */
    void account(Checkpoint checkpoint, int sign) {
        if (checkpoint.hasBlob()) {
            rowCounts.merge(checkpoint.getBlob(), sign, (count, change) -> count + change == 0 ? null : count + change);
        }
    }

    Set<BlobReference> viewBlobs() {
        return blobs;
    }
}
