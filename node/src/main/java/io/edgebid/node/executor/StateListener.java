package io.edgebid.node.executor;

import io.edgebid.core.proto.Assignment;

/** Observes the states of simulated tasks that declare one. A version is the task's work in milliseconds. */
public interface StateListener {
    StateListener NONE = new StateListener() {};

    /**
     * An execution is about to start.
     *
     * @param version 0 if it got no state, or one that is not valid
     * @param valid whether it got no state, or exactly the bytes that its task had at {@code version}
     */
    default void onStateRestored(Assignment assignment, long version, boolean valid) {}

    /** An execution is ending, and returns this state. */
    default void onFinalState(Assignment assignment, long version) {}
}
