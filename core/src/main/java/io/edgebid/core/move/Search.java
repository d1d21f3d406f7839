package io.edgebid.core.move;

import io.edgebid.core.move.Task.Request;
import io.edgebid.core.proto.TaskSpec;
import org.jspecify.annotations.Nullable;

/**
 * The part of a move before its winner is stored. It exists only in a leader's memory, so it can be refused without
 * hearing from anyone.
 *
 * @param spec the version for which capacity is asked
 * @param request null if no client waits for it
 * @param cutoverNanos when the source stops even if the winner is not prepared
 */
public record Search(
        Goal goal,
        TaskSpec spec,
        Restriction restriction,
        @Nullable Request request,
        long startNanos,
        long cutoverNanos,
        Overrun overrun) {

    /** What the move does with a winner that does not expect to be prepared by {@code cutoverNanos}. */
    public enum Overrun {
        /** The task stops at the deadline, and then has no results until the winner is ready. */
        FORCE,
        /** The bid sets a later deadline, once. */
        WAIT,
        /** The task stays. */
        REFUSE
    }

    /** How the other version of a task with a pending update restricts the search. */
    public enum Restriction {
        NONE,
        /** The districts of an acknowledged update bind the old version too. */
        DISTRICTS_OF_UPDATE,
        /** A version that has failed to prepare takes only room that the stable one cannot use. */
        YIELD_TO_STABLE
    }
}
