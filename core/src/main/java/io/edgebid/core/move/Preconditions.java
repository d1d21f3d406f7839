package io.edgebid.core.move;

import io.edgebid.core.model.TableIds;
import io.edgebid.core.model.Timing;
import io.edgebid.core.move.Allocation.Contact;
import io.edgebid.core.move.Allocation.Phase;
import io.edgebid.core.move.Effect.Start;
import io.edgebid.core.move.Facts.MachineState;
import io.edgebid.core.move.Goal.Target;
import io.edgebid.core.move.Task.Request;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.TaskSpec;

/** Whether a task may begin a move, for a client or for a policy. */
public record Preconditions(Task task, Progress progress, Facts facts, long nowNanos) {
    /** What a request does. */
    sealed interface Verdict {}

    record Refuse(RefusalReason reason) implements Verdict {}

    /** The task runs where and as it should, so any other move is given up. */
    record AnswerInPlace(Allocation current) implements Verdict {}

    /** The request repeats the declared version, which is at {@code allocation}. */
    record AnswerUnchanged(Allocation allocation, Start start) implements Verdict {}

    record StartSearch() implements Verdict {}

    private static final Refuse BUSY = new Refuse(RefusalReason.REFUSAL_REASON_TASK_BUSY);

    /** Returns whether a policy may move the task, if it is placed, or negotiate for it, if it is pending. */
    public boolean mayMove(MoveCause cause) {
        Allocation source = task.current();
        if (source == null) {
            return !task.hasEnded() && progress.search() == null && !facts.isFetchingState();
        }
        // A slow link never advances an update, which may not work. The running version leaves first.
        boolean leavesDuringUpdate = cause == MoveCause.MOVE_CAUSE_LATENCY
                && isPreparingUpdate()
                && exceedsLatencyLimit(source.getSite(), task.getDeclaredSpec());
        return canHandOver(leavesDuringUpdate)
                && (cause == MoveCause.MOVE_CAUSE_FAILURE
                        || !progress.retries().isBackingOff(task, cause, facts, nowNanos));
    }

    /** Returns whether the task could be handed over now, in place of a preparation if {@code replacing}. */
    public boolean canHandOver(boolean replacing) {
        return task.current() != null
                && progress.search() == null
                && isStable(replacing)
                && task.current().contact() != Contact.UNREACHABLE
                && facts.getMachineState(task.current()) == MachineState.LIVE
                && !facts.isStateOversized();
    }

    /** Returns whether an eviction may bring the cutover forward. Freeing capacity never does so for an update. */
    public boolean canAdvanceCutover(MoveCause cause) {
        return task.isPreparing()
                && !(task.isUpdating()
                        && (cause == MoveCause.MOVE_CAUSE_WATERMARK || cause == MoveCause.MOVE_CAUSE_MAKE_ROOM));
    }

    /** Returns whether the task is active at a host with no outstanding reply about it, during a preparation if {@code preparing}. */
    boolean isStable(boolean preparing) {
        return task.current() != null
                && task.current().hasReached(Phase.CONFIRMED)
                && task.request() == null
                && (task.handover() == null || (preparing && task.isPreparing()))
                && !task.hasEnded()
                && !task.versionCompleted()
                && !facts.isRevoked(task.current().getSite());
    }

    boolean isPreparingUpdate() {
        return task.handover() != null && !task.handover().winner().spec().equals(task.getSpec());
    }

    /** Uses the bound by which a placed task is moved away, so that jitter drops no winner. */
    boolean exceedsLatencyLimit(String site, TaskSpec spec) {
        return Timing.toMillis(facts.getMinRttNanos(site)) > spec.getLatencyLimitMs();
    }

    /** Returns the goal of a request for this task. An update without a target takes over where a pending move leads. */
    Goal resolveGoal(Goal requested) {
        if (requested.spec() == null || requested.target() != null || task.pendingMove() == null) {
            return requested;
        }
        Goal pending = task.pendingMove().goal();
        Target target = pending.isPinned() ? null : pending.target();
        return new Goal(requested.cause(), requested.spec(), target == null ? pending.avoidedSite() : null, target)
                .fromSource(task.current());
    }

    Verdict judgeRequest(Input.Requested input, Goal goal) {
        Allocation source = task.current();
        if (goal.cause() == MoveCause.MOVE_CAUSE_SUBMISSION) {
            return new StartSearch();
        }
        // Its client has given up, so it must not replace a move that a later request has been promised.
        if (nowNanos - input.firstSentNanos() >= Timing.REQUEST_TIMEOUT) {
            return new Refuse(RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED);
        }
        if (task.hasEnded()) {
            return new Refuse(RefusalReason.REFUSAL_REASON_TASK_ENDED);
        }
        if (isRepeatedUpdate(input.request().goal())) {
            return judgeRepeatedUpdate(input.request().goal());
        }
        if (isExcluded(input, goal)) {
            return BUSY;
        }
        // A search that no client waits for gives way.
        boolean requested = progress.search() != null && progress.search().request() != null;
        if (source == null) {
            // An update may be what lets a pending task fit.
            return goal.spec() == null || requested ? BUSY : new StartSearch();
        }
        boolean inPlace = goal.isMetBy(source) && (goal.spec() == null || isRunning(source));
        if (source.contact() == Contact.UNREACHABLE) {
            return new Refuse(RefusalReason.REFUSAL_REASON_SITE_UNREACHABLE);
        }
        if (facts.isStateOversized() && !inPlace) {
            return new Refuse(RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE);
        }
        boolean replacing = goal.spec() != null
                || advancesCutover(input, goal)
                || task.pendingMove() == null
                || task.pendingMove().goal().cause() != goal.cause();
        if (requested || !isStable(replacing) || (goal.spec() == null && task.findPendingSpec() != null)) {
            return BUSY;
        }
        if (inPlace) {
            return isRunning(source) ? new AnswerInPlace(source) : BUSY;
        }
        return new StartSearch();
    }

    /** Returns whether an offload sets an earlier deadline than that of the offload which is being prepared. */
    private boolean advancesCutover(Input.Requested input, Goal goal) {
        return goal.cause() == MoveCause.MOVE_CAUSE_OFFLOAD
                && input.overrun() == Search.Overrun.FORCE
                && input.cutoverNanos() < task.cutoverNanos();
    }

    private boolean isExcluded(Input.Requested input, Goal goal) {
        Allocation source = task.current();
        // A shed must not bring back a task that has left since it was planned.
        if (input.request().requestClass() == RequestClass.REQUEST_CLASS_SHED
                && (source == null || !source.getSite().equals(TableIds.getSiteId(facts.getOrigin())))) {
            return true;
        }
        if (task.pendingMove() == null) {
            return false;
        }
        Goal pending = task.pendingMove().goal();
        if (goal.spec() != null) {
            // An update takes over an acknowledged offload or recall only after a failure, which the update may repair.
            return task.pendingMove().onSchedule()
                    && (pending.cause() == MoveCause.MOVE_CAUSE_OFFLOAD
                            || pending.cause() == MoveCause.MOVE_CAUSE_RECALL);
        }
        // Until the winner reports a start, the site that another offload must avoid is unknown.
        return goal.target() == null
                && pending.avoidedSite() != null
                && source != null
                && !source.hasReached(Phase.RESTARTING)
                && !source.getSite().equals(pending.avoidedSite());
    }

    private boolean isRepeatedUpdate(Goal requested) {
        if (!task.getDeclaredSpec().equals(requested.spec())) {
            return false;
        }
        Goal pending = task.pendingMove() == null ? null : task.pendingMove().goal();
        if (requested.target() == null) {
            // It lifts the target of an update that a fault delays.
            return pending == null || !pending.isPinned() || isOnSchedule();
        }
        if (pending != null && pending.spec() != null) {
            Target target = pending.target();
            return target != null && requested.target().equals(new Target(target.site(), target.machine(), false));
        }
        return task.current() != null && requested.isMetBy(task.current());
    }

    private Verdict judgeRepeatedUpdate(Goal requested) {
        Allocation source = task.current();
        Request open = progress.search() == null || progress.search().request() == null
                ? task.request()
                : progress.search().request();
        // An update whose request is still open may yet change the spec, or change it back.
        if (source == null || (open != null && open.goal().spec() != null)) {
            return BUSY;
        }
        if (task.findPendingSpec() == null) {
            return isRunning(source) && (task.handover() == null || task.isPreparing())
                    ? new AnswerUnchanged(source, Start.STARTED)
                    : BUSY;
        }
        // A pending update has no site between two winners. The old version's site has recorded no award for it.
        Allocation named = task.handover() != null && task.handover().winner().cause() == MoveCause.MOVE_CAUSE_UPDATE
                ? task.handover().winner()
                : source;
        return requested.isMetBy(named)
                ? new AnswerUnchanged(named, isOnSchedule() ? Start.PREPARING : Start.FAULT)
                : BUSY;
    }

    private boolean isOnSchedule() {
        return task.pendingMove() != null
                && task.pendingMove().onSchedule()
                && (task.current() == null || task.current().contact() != Contact.UNREACHABLE);
    }

    /** Between two executions, or without a recent report from its machine, a task's fencing token may be stale. */
    private boolean isRunning(Allocation source) {
        return source.hasReached(Phase.STARTED)
                && source.contact() == Contact.CURRENT
                && facts.getMachineState(source) == MachineState.LIVE;
    }
}
