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
        long cutoverNanos) {

    /** How the other version of a task with a pending update restricts the search. */
    public enum Restriction {
        NONE,
        /** The districts of an acknowledged update bind the old version too. */
        DISTRICTS_OF_UPDATE,
        /** A version that has failed to prepare takes only room that the stable one cannot use. */
        YIELD_TO_STABLE
    }
}
