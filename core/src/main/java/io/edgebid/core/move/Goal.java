package io.edgebid.core.move;

import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.TaskSpec;
import org.jspecify.annotations.Nullable;

/**
 * The constraints on the allocation that a move creates. They are all that tells one kind of move from another.
 *
 * @param spec the version to start, whose failure history begins anew; null keeps the task's
 * @param avoidedSite the site that the task must leave
 */
public record Goal(
        MoveCause cause,
        @Nullable TaskSpec spec,
        @Nullable String avoidedSite,
        @Nullable Target target) {

    /**
     * The only site, and optionally its only machine, that may take the task.
     *
     * @param recall a later update without a target keeps this one, whereas it lifts the target of an update
     */
    public record Target(String site, @Nullable Integer machine, boolean recall) {}

    /** Returns the goal of a move off {@code source}: to {@code origin} for a recall or a return, and else to any site. */
    public static Goal ofMoveAway(MoveCause cause, @Nullable String source, String origin) {
        boolean homeward = cause == MoveCause.MOVE_CAUSE_RECALL || cause == MoveCause.MOVE_CAUSE_RETURN;
        return new Goal(cause, null, source, homeward ? new Target(origin, null, true) : null);
    }

    boolean isMetBy(Allocation allocation) {
        return (spec == null || spec.equals(allocation.spec()))
                && (target == null
                        ? !allocation.getSite().equals(avoidedSite)
                        : allocation.getSite().equals(target.site())
                                && (target.machine() == null || target.machine() == allocation.machine()));
    }

    /** Returns whether an update's request has named the target. */
    boolean isPinned() {
        return target != null && !target.recall();
    }

    /** Returns the goal for a task that is at {@code source} now. One that has left the avoided site may return to it. */
    Goal fromSource(@Nullable Allocation source) {
        return source != null && source.getSite().equals(avoidedSite) ? this : new Goal(cause, spec, null, target);
    }
}
