package io.edgebid.lab.recorder;

import org.jspecify.annotations.Nullable;

/**
 * One line of an execution file. A step has only its time. The other events of an execution have {@code task} and
 * {@code origin}; a start adds its location and token, and a stop its {@code reason}. The events of a model have {@code
 * site}, {@code machine}, {@code model} and {@code memoryMib}.
 *
 * <p>If its task declares a state, a start has the {@code stateVersion} that it restored and whether that was {@code
 * stateValid}, and a stop has the last {@code stateVersion}. See {@link io.edgebid.node.executor.StateListener}.
 *
 * <p>A step is written at least every 200 ms in which all started tasks worked. A preparation is not an execution, and
 * a one-task command has no model events. A process that fails stops with the reason {@code shutdown}, and what it does
 * while its node is paused is not recorded.
 */
public record ExecutionLine(
        long timeUs,
        Event event,
        @Nullable String task,
        @Nullable String origin,
        @Nullable String site,
        @Nullable Integer machine,
        @Nullable Long fencingToken,
        @Nullable Reason reason,
        @Nullable String model,
        @Nullable Long memoryMib,
        @Nullable Long stateVersion,
        @Nullable Boolean stateValid) {
    /** Creates a line that concerns no model and no state. */
    public ExecutionLine(
            long timeUs,
            Event event,
            @Nullable String task,
            @Nullable String origin,
            @Nullable String site,
            @Nullable Integer machine,
            @Nullable Long fencingToken,
            @Nullable Reason reason) {
        this(timeUs, event, task, origin, site, machine, fencingToken, reason, null, null, null, null);
    }

    public static ExecutionLine ofModel(
            long timeUs, Event event, String site, int machine, String model, long memoryMib) {
        return new ExecutionLine(timeUs, event, null, null, site, machine, null, null, model, memoryMib, null, null);
    }

    public ExecutionLine withState(long version, @Nullable Boolean valid) {
        return new ExecutionLine(
                timeUs, event, task, origin, site, machine, fencingToken, reason, model, memoryMib, version, valid);
    }

    /** {@code STEP} means that every task started and not stopped in this file did work. */
    public enum Event {
        START,
        READY,
        /** The worker knows of the completion, and the execution has yet to exit. */
        COMPLETED,
        STEP,
        STOP,
        MODEL_LOADING,
        MODEL_LOADED,
        MODEL_UNLOADED;

        public boolean isModelEvent() {
            return this == MODEL_LOADING || this == MODEL_LOADED || this == MODEL_UNLOADED;
        }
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
