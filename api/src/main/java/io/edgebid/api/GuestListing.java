package io.edgebid.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that a site hosts for other origins, by origin and id.
 *
 * @param nextAfter the {@code after} of the next page, or null on the last
 */
public record GuestListing(List<Guest> guests, @Nullable String nextAfter) {
    /**
     * A task with capacity at this site.
     *
     * @param running false while it is being prepared, waits to restart, or has stopped for a move
     */
    public record Guest(
            String origin,
            String task,
            String model,
            int priority,
            int machine,
            int acceleratorSlots,
            int memoryMib,
            int uplinkMbps,
            boolean running) {}
}
