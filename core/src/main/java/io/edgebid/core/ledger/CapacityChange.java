package io.edgebid.core.ledger;

import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.DeviceClaim;
import io.edgebid.core.proto.MoveCause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change to a site's held or committed capacity.
 *
 * @param index counts the site's changes from 1, identically on every replica and across restarts
 * @param machine null for forwarding uplink
 * @param weightsMib of the task's model server, which are not part of {@code resources}
 */
public record CapacityChange(
        long index,
        Kind kind,
        long reservationId,
        String origin,
        String taskId,
        @Nullable Integer machine,
        Resources resources,
        MoveCause cause,
        List<String> deviceIds,
        String model,
        int weightsMib,
        DeviceClaim deviceClaim) {
    /** {@code COMMIT} replaces the hold of the same reservation, if there is one. */
    public enum Kind {
        HOLD,
        COMMIT,
        RELEASE
    }
}
