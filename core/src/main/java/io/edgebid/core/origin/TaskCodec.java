package io.edgebid.core.origin;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.NotReadyReasons;
import io.edgebid.core.model.Timing;
import io.edgebid.core.move.Allocation;
import io.edgebid.core.move.Allocation.Contact;
import io.edgebid.core.move.Allocation.Phase;
import io.edgebid.core.move.Goal;
import io.edgebid.core.move.Goal.Target;
import io.edgebid.core.move.Progress;
import io.edgebid.core.move.Progress.Stopping;
import io.edgebid.core.move.Task;
import io.edgebid.core.move.Task.Handover;
import io.edgebid.core.move.Task.Lifecycle;
import io.edgebid.core.move.Task.PendingMove;
import io.edgebid.core.move.Task.Request;
import io.edgebid.core.move.Task.Stage;
import io.edgebid.core.proto.CutoverDeadline;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.MoveTarget;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.PendingMoveRecord;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.Preparation;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import org.jspecify.annotations.Nullable;

/** Translates between a task's row and its {@link Task}. A field that {@link Task} does not model keeps its value. */
record TaskCodec(LeaderContext context, SiteLeaseGrantor leases) {
    Task decodeTask(TaskRecord row, Progress progress) {
        TaskSpec stableSpec = row.hasPreviousSpec() ? row.getPreviousSpec() : row.getSpec();
        Allocation current =
                row.hasPlacement() ? decodeAllocation(row.getPlacement(), row.getSpec(), row.getEpoch()) : null;
        Handover handover = null;
        Request request = current != null && row.hasRequest() ? decodeRequest(row.getRequest(), current) : null;
        if (row.hasPreparation() || row.hasUndecidedMove()) {
            Preparation move = row.hasPreparation() ? row.getPreparation() : row.getUndecidedMove();
            Stage cutover = move.getForced() ? Stage.FORCED_CUTOVER : Stage.CUTOVER;
            handover = new Handover(
                    decodeAllocation(move.getWinner(), row.getSpec(), 0),
                    move.getSourceRunning() ? Stage.PREPARING : row.hasPreparation() ? cutover : Stage.QUICK_STOP);
            request = move.hasRequest() ? decodeRequest(move.getRequest(), handover.winner()) : null;
        } else if (progress.step() instanceof Stopping stopping) {
            // A quick stop is stored only with a request. Without one, a new leader resumes the task at its source.
            handover = new Handover(stopping.winner(), Stage.QUICK_STOP);
        }
        Lifecycle lifecycle = switch (row.getState()) {
            case TASK_STATE_CANCELLED -> Lifecycle.CANCELLED;
            case TASK_STATE_COMPLETED ->
                row.getCompletedElsewhere() ? Lifecycle.COMPLETED_ELSEWHERE : Lifecycle.COMPLETED;
            default -> Lifecycle.ACTIVE;
        };
        return new Task(
                lifecycle,
                stableSpec,
                row.getEpoch(),
                row.getVersionCompleted(),
                row.hasPendingMove() ? decodePendingMove(row.getPendingMove()) : null,
                current,
                row.hasSource() ? decodeAllocation(row.getSource(), stableSpec, 0) : null,
                handover,
                request,
                context.getLedger().getTasks().getCutoverNanos(row),
                row.getFailedMoveCount());
    }

    /** Also opens the site lease that must cover each remote allocation before its host commits the capacity. */
    TaskRecord.Builder encodeTask(Task task, TaskRecord row) {
        TaskRecord.Builder encoded = row.toBuilder()
                .setSpec(task.getSpec())
                .setEpoch(task.epoch())
                .setVersionCompleted(task.versionCompleted())
                .setFailedMoveCount(task.failedMoveCount())
                .setCompletedElsewhere(task.lifecycle() == Lifecycle.COMPLETED_ELSEWHERE)
                .setState(
                        switch (task.lifecycle()) {
                            case ACTIVE ->
                                task.current() == null ? TaskState.TASK_STATE_PENDING : TaskState.TASK_STATE_RUNNING;
                            case CANCELLED -> TaskState.TASK_STATE_CANCELLED;
                            case COMPLETED, COMPLETED_ELSEWHERE -> TaskState.TASK_STATE_COMPLETED;
                        })
                .clearPreviousSpec()
                .clearPendingMove()
                .clearPlacement()
                .clearSource()
                .clearPreparation()
                .clearUndecidedMove()
                .clearRequest();
        if (task.hasEnded()) {
            encoded.clearCheckpoint().clearFallbackCheckpoint();
        }
        if (!task.stableSpec().equals(task.getSpec())) {
            encoded.setPreviousSpec(task.stableSpec());
        }
        if (task.pendingMove() != null) {
            encoded.setPendingMove(encodePendingMove(task.pendingMove()));
        }
        if (task.previous() != null) {
            encoded.setSource(encodeAllocation(task.previous(), row));
        }
        if (task.current() != null) {
            encoded.setPlacement(
                    task.epoch() == row.getEpoch()
                            ? encodeAllocation(task.current(), row)
                            : startEpoch(task.current(), row, encoded));
        }
        if (task.handover() != null) {
            encodeHandover(task.handover(), task.request(), row, encoded);
        } else if (task.request() != null) {
            encoded.setRequest(encodeRequest(task.request()));
        }
        if (task.cutoverNanos() == Timing.NEVER) {
            encoded.clearCutoverDeadline();
        } else if (task.cutoverNanos() != context.getLedger().getTasks().getCutoverNanos(row)
                || isDeadlineOutdated(row)) {
            encoded.setCutoverDeadline(CutoverDeadline.newBuilder()
                    .setId(context.generateId())
                    .setTimeoutNanos(Math.max(0, task.cutoverNanos() - context.getNowNanos())));
        }
        return encoded;
    }

    /** A replica that restarts counts a stored timeout from then, so the timeout is stored again every two seconds. */
    boolean isDeadlineOutdated(TaskRecord row) {
        return row.getPreparation().getSourceRunning()
                && row.getCutoverDeadline().getTimeoutNanos()
                        >= Math.max(
                                        0,
                                        -context.getAge(
                                                context.getLedger().getTasks().getCutoverNanos(row)))
                                + Timing.READINESS_TIMEOUT;
    }

    private Placement startEpoch(Allocation current, TaskRecord row, TaskRecord.Builder encoded) {
        Placement.Builder placement = encodeAllocation(current, row).toBuilder();
        boolean resumed = isSame(current.id(), row.getPlacement()) || isSame(current.id(), row.getSource());
        if (!resumed && changesSpec(placement.getCause(), encoded.getSpec(), row.getSpec())) {
            // The failures may have been those of the previous model or parameters.
            encoded.clearFailures();
        }
        encoded.clearFailedPreemption();
        if (!context.isLocal(placement.getSite())) {
            leases.openGeneration(placement.getSite());
            placement.setOriginLeaseId(leases.openLease(placement.getSite(), encoded.getSpec()));
        }
        return placement
                .setConfirmed(false)
                .clearEndpoint()
                .clearReady()
                .clearNotReadyReason()
                .build();
    }

    private void encodeHandover(
            Handover handover, @Nullable Request request, TaskRecord row, TaskRecord.Builder encoded) {
        Allocation winner = handover.winner();
        Preparation.Builder move = Preparation.newBuilder().setWinner(encodeAllocation(winner, row));
        if (changesSpec(winner.cause(), winner.spec(), encoded.getSpec())) {
            move.getWinnerBuilder().setSpec(winner.spec());
        }
        if (request != null) {
            move.setRequest(encodeRequest(request));
        }
        if (handover.stage() != Stage.QUICK_STOP) {
            if (!context.isLocal(winner.getSite())
                    && !isSame(winner.id(), row.getPreparation().getWinner())) {
                leases.openGeneration(winner.getSite());
            }
            encoded.setPreparation(move.setSourceRunning(handover.stage() == Stage.PREPARING)
                    .setForced(handover.stage() == Stage.FORCED_CUTOVER));
        } else if (request != null) {
            encoded.setUndecidedMove(move);
        }
    }

    private static boolean changesSpec(MoveCause cause, TaskSpec next, TaskSpec earlier) {
        return cause == MoveCause.MOVE_CAUSE_UPDATE || !next.equals(earlier);
    }

    static Allocation.Id decodeId(Placement placement) {
        return new Allocation.Id(placement.getSite(), placement.getAttemptId(), placement.getHoldId());
    }

    private static Allocation decodeAllocation(Placement placement, TaskSpec spec, long epoch) {
        Phase phase;
        if (!placement.getConfirmed()) {
            phase = placement.getCommitted() ? Phase.COMMITTED : Phase.AWARDED;
        } else if (FencingToken.getEpoch(placement.getFencingToken()) != epoch) {
            phase = Phase.CONFIRMED;
        } else {
            phase = placement.getAwaitingExecution()
                    ? Phase.RESTARTING
                    : placement.getReady() ? Phase.READY : Phase.STARTED;
        }
        Contact contact =
                placement.getNotReadyReason().equals(NotReadyReasons.UNOBSERVED) ? Contact.UNOBSERVED : Contact.CURRENT;
        return new Allocation(
                decodeId(placement),
                placement.getMachine(),
                placement.getRttMs(),
                placement.getCause(),
                placement.hasSpec() ? placement.getSpec() : spec,
                phase,
                placement.getUnreachableSinceUnixMillis() == 0 ? contact : Contact.UNREACHABLE);
    }

    /** What its host has reported stays with an allocation, whichever field of the row has it. */
    static Placement encodeAllocation(Allocation allocation, TaskRecord row) {
        Allocation.Id id = allocation.id();
        boolean committed = allocation.hasReached(Phase.COMMITTED);
        Placement stored = isSame(id, row.getPlacement()) ? row.getPlacement() : row.getSource();
        if (isSame(id, stored)) {
            return stored.getCommitted() == committed
                    ? stored
                    : stored.toBuilder().setCommitted(committed).build();
        }
        return Placement.newBuilder()
                .setSite(id.site())
                .setAttemptId(id.attemptId())
                .setHoldId(id.holdId())
                .setMachine(allocation.machine())
                .setRttMs(allocation.rttMs())
                .setCause(allocation.cause())
                .setCommitted(committed)
                .build();
    }

    private static boolean isSame(Allocation.Id id, Placement placement) {
        return id.holdId() == placement.getHoldId()
                && id.attemptId() == placement.getAttemptId()
                && id.site().equals(placement.getSite());
    }

    private PendingMove decodePendingMove(PendingMoveRecord stored) {
        Goal goal = decodeGoal(
                stored.getCause(),
                stored.hasSpec() ? stored.getSpec() : null,
                stored.getSourceSite(),
                stored.hasTarget() ? stored.getTarget() : null);
        return new PendingMove(goal, stored.getPreparing(), stored.getPreparationFailed());
    }

    private static PendingMoveRecord.Builder encodePendingMove(PendingMove pending) {
        Goal goal = pending.goal();
        PendingMoveRecord.Builder stored = PendingMoveRecord.newBuilder()
                .setCause(goal.cause())
                .setSourceSite(requireNonNullElse(goal.avoidedSite(), ""))
                .setPreparing(pending.onSchedule())
                .setPreparationFailed(pending.specFailed());
        if (goal.spec() == null) {
            return stored;
        }
        return goal.target() == null
                ? stored.setSpec(goal.spec())
                : stored.setSpec(goal.spec()).setTarget(encodeTarget(goal.target()));
    }

    private Request decodeRequest(OpenRequest open, Allocation winner) {
        TaskSpec spec = winner.cause() == MoveCause.MOVE_CAUSE_UPDATE ? winner.spec() : null;
        return decodeRequest(
                open,
                decodeGoal(winner.cause(), spec, open.getSourceSite(), open.hasTarget() ? open.getTarget() : null));
    }

    static Request decodeRequest(OpenRequest open, Goal goal) {
        return new Request(
                open.getIdempotencyKey(), open.getFingerprint(), open.getRequestClass(), goal, open.getRoundCount());
    }

    static OpenRequest encodeRequest(Request request) {
        Goal goal = request.goal();
        OpenRequest.Builder open = OpenRequest.newBuilder()
                .setIdempotencyKey(request.idempotencyKey())
                .setFingerprint(request.fingerprint())
                .setRequestClass(request.requestClass())
                .setSubmission(goal.cause() == MoveCause.MOVE_CAUSE_SUBMISSION)
                .setRoundCount(request.roundCount())
                .setSourceSite(requireNonNullElse(goal.avoidedSite(), ""));
        return (goal.spec() == null || goal.target() == null ? open : open.setTarget(encodeTarget(goal.target())))
                .build();
    }

    /** {@code sourceSite} is empty if the task may stay. The target of a recall is implied by its cause. */
    Goal decodeGoal(MoveCause cause, @Nullable TaskSpec spec, String sourceSite, @Nullable MoveTarget target) {
        String avoidedSite = sourceSite.isEmpty() ? null : sourceSite;
        if (target == null) {
            return spec == null
                    ? Goal.ofMoveAway(cause, avoidedSite, context.getHomeSiteId())
                    : new Goal(cause, spec, avoidedSite, null);
        }
        return new Goal(
                cause,
                spec,
                avoidedSite,
                new Target(target.getSite(), target.hasMachine() ? target.getMachine() : null, target.getRecall()));
    }

    private static MoveTarget.Builder encodeTarget(Target target) {
        MoveTarget.Builder encoded =
                MoveTarget.newBuilder().setSite(target.site()).setRecall(target.recall());
        return target.machine() == null ? encoded : encoded.setMachine(target.machine());
    }
}
