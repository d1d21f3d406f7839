package io.edgebid.node.record;

import org.jspecify.annotations.Nullable;

/**
 * One line of an execution file. A step has only its time; a start has every field but {@code reason}; a stop has
 * {@code task}, {@code origin} and {@code reason}.
 */
public record ExecutionLine(
        long timeUs,
        Event event,
        @Nullable String task,
        @Nullable String origin,
        @Nullable String site,
        @Nullable Integer machine,
        @Nullable Long fencingToken,
        @Nullable Reason reason) {
    /** {@code STEP} means that every task started and not stopped in this file did work. */
    public enum Event {
        START,
        STEP,
        STOP
    }

    /** Why an execution stopped. */
    public enum Reason {
        SUSPENDED,
        COMPLETED,
        CANCELLED,
        SHUTDOWN,
        LEASE_EXPIRED
    }
}
