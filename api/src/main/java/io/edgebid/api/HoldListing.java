package io.edgebid.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The live holds of one site.
 *
 * @param truncated true if only the oldest are listed, and otherwise null
 */
public record HoldListing(List<Hold> holds, @Nullable Boolean truncated) {
    /**
     * Capacity reserved for a bid.
     *
     * @param id a string because it has 64 bits, which a JSON number may not preserve
     */
    public record Hold(
            String id,
            String origin,
            String task,
            int machine,
            int acceleratorSlots,
            int memoryMib,
            int uplinkMbps,
            boolean awarded,
            long expiresInMs) {}
}
