package io.edgebid.core.move;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Replies;
import io.edgebid.core.model.SavedState;
import io.edgebid.core.model.Timing;
import io.edgebid.core.move.Allocation.Contact;
import io.edgebid.core.move.Allocation.Phase;
import io.edgebid.core.move.Effect.Start;
import io.edgebid.core.move.Facts.MachineState;
import io.edgebid.core.move.Input.Active;
import io.edgebid.core.move.Input.Completed;
import io.edgebid.core.move.Input.Gone;
import io.edgebid.core.move.Input.Returned;
import io.edgebid.core.move.Input.Service;
import io.edgebid.core.move.Input.Suspended;
import io.edgebid.core.move.Preconditions.AnswerInPlace;
import io.edgebid.core.move.Preconditions.AnswerUnchanged;
import io.edgebid.core.move.Preconditions.Refuse;
import io.edgebid.core.move.Preconditions.StartSearch;
import io.edgebid.core.move.Progress.Queued;
import io.edgebid.core.move.Progress.Report;
import io.edgebid.core.move.Progress.RequestAge;
import io.edgebid.core.move.Progress.SearchStep;
import io.edgebid.core.move.Progress.Sent;
import io.edgebid.core.move.Progress.Stopping;
import io.edgebid.core.move.Retries.Option;
import io.edgebid.core.move.Search.Overrun;
import io.edgebid.core.move.Search.Restriction;
import io.edgebid.core.move.Task.Handover;
import io.edgebid.core.move.Task.Lifecycle;
import io.edgebid.core.move.Task.PendingMove;
import io.edgebid.core.move.Task.Request;
import io.edgebid.core.move.Task.Stage;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides every move of a task. A submission, offload, recall, update, eviction and recovery differ only in their {@link Goal}.
 *
 * <pre>
 * search --award--+-- the task runs nowhere ---------------------+--&gt; new epoch: confirm --&gt; started
 *                 +--&gt; QUICK_STOP ------- the source has stopped -+
 *                 |      | slow stop                              |
 *                 |      v                                        |
 *                 |    CUTOVER ---------- the source has stopped -+
 *                 |      ^ prepared, or the deadline              |
 *                 +--&gt; PREPARING -------- the source is lost -----+
 * </pre>
 *
 * <p>A call has three parts. The input changes the task. Rules that read only the task and the time then advance it. Last,
 * each allocation gets the command that leads from its observed phase to its desired one, unless that was sent recently.
 * So a lost message or a new leader needs no rule of its own.
 *
 * <p>Once a request has a winner, only the end of its task refuses it.
 */
public final class TaskReconciler {
    /** A stop that began late gets this long first, so that a busy origin's ordinary moves stay quick stops. */
    private static final long MIN_STOP_TIMEOUT = Timing.fromMillis(300);

    /** The source forgets a move after {@link Timing#READINESS_TIMEOUT}, so it tolerates two lost notices. */
    private static final long NOTICE_INTERVAL = Timing.READINESS_TIMEOUT / 4;

    /** Covers the age of the running time in a status, and the suspend's way to the worker. */
    private static final long COMPLETION_MARGIN = Timing.fromMillis(1000);

    private final Facts facts;
    private final long nowNanos;
    private final List<Effect> effects = new ArrayList<>();
    private final List<Command> commands = new ArrayList<>();
    private final List<Sent> outstanding = new ArrayList<>();
    private long dueNanos = Long.MAX_VALUE;

    // The working copy of the Task.
    private Lifecycle lifecycle;
    private TaskSpec stableSpec;
    private long epoch;
    private boolean versionCompleted;
    private @Nullable PendingMove pendingMove;
    private @Nullable Allocation current;
    private @Nullable Allocation previous;
    private @Nullable Handover handover;
    private @Nullable Request request;
    private long cutoverNanos;
    private int failedMoveCount;

    // The working copy of the Progress.
    private @Nullable Search search;
    private @Nullable SearchStep step;
    private RequestAge requestAge;
    private @Nullable Precopy precopy;
    private long minCutoverNanos;
    private @Nullable Report report;
    private Retries retries;
    private List<Sent> sent;

    private TaskReconciler(Task task, Progress progress, Facts facts, long nowNanos) {
        this.facts = facts;
        this.nowNanos = nowNanos;
        lifecycle = task.lifecycle();
        stableSpec = task.stableSpec();
        epoch = task.epoch();
        versionCompleted = task.versionCompleted();
        pendingMove = task.pendingMove();
        current = task.current();
        previous = task.previous();
        handover = task.handover();
        request = task.request();
        cutoverNanos = task.cutoverNanos();
        failedMoveCount = task.failedMoveCount();
        search = progress.search();
        step = progress.step();
        requestAge = requireNonNullElse(progress.requestAge(), new RequestAge(nowNanos, Timing.NEVER));
        precopy = progress.precopy();
        minCutoverNanos = progress.minCutoverNanos();
        report = progress.report();
        retries = progress.retries();
        sent = progress.sent();
    }

    /** Changes none of its arguments, and gives the same result for the same arguments. */
    public static Decision reconcileTask(Task task, Progress progress, Input input, Facts facts, long nowNanos) {
        return new TaskReconciler(task, progress, facts, nowNanos).reconcile(input);
    }

    private Decision reconcile(Input input) {
        if (handover != null && handover.stage() == Stage.QUICK_STOP && search == null) {
            // An earlier leader has asked the source to stop, and the winner's hold is of unknown age.
            Allocation winner = handover.winner();
            search = restoreSearch(winner);
            // A remote task may have become ready since its last report, and then has not stopped.
            boolean readinessUnknown = current != null && current.phase() != Phase.READY && !isLocal(current);
            cutoverNanos = nowNanos + Cutovers.getDefaultMaxPreparation(winner.cause());
            startHandover(winner, readinessUnknown ? Stage.PREPARING : Stage.CUTOVER);
        }
        applyInput(input);
        advanceSearch();
        advanceHandover();
        advanceStart();
        answerIfDue();
        if (!getTask().isPreparing()) {
            precopy = null;
            minCutoverNanos = Long.MAX_VALUE;
            // It also ends the wait of a task with a stored state for its turn to stop.
            boolean kept = pendingMove != null
                    || (handover != null && facts.getSavedState().stored());
            cutoverNanos = kept ? cutoverNanos : Timing.NEVER;
        }
        versionCompleted &= getTask().isUpdating();
        instructHosts();
        return new Decision(getTask(), getProgress(), effects, commands, dueNanos);
    }

    /** Describes the search that has found a stored winner. */
    private Search restoreSearch(Allocation winner) {
        Goal goal = new Goal(winner.cause(), null, null, null);
        return new Search(
                goal, winner.spec(), Restriction.NONE, request, requestAge.firstSentNanos(), nowNanos, Overrun.FORCE);
    }

    private void applyInput(Input input) {
        switch (input) {
            case Input.Tick() -> {}
            case Input.Requested requested -> handleRequest(requested);
            case Input.RequestRepeated(String key, long firstSentNanos) -> {
                Request open = findOpenRequest();
                if (open != null && open.idempotencyKey().equals(key) && firstSentNanos < requestAge.firstSentNanos()) {
                    requestAge = new RequestAge(firstSentNanos, requestAge.receivedNanos());
                }
            }
            case Input.Cancelled() -> endTask(Lifecycle.CANCELLED);
            case Input.Evicted(MoveCause cause, long deadlineNanos) -> {
                Overrun overrun = cause == MoveCause.MOVE_CAUSE_WATERMARK ? Overrun.WAIT : Overrun.FORCE;
                if (getPreconditions().canAdvanceCutover(cause)) {
                    cutoverNanos = Math.min(
                            cutoverNanos,
                            overrun == Overrun.WAIT ? Math.max(deadlineNanos, minCutoverNanos) : deadlineNanos);
                    // The notice is the eviction's reply.
                    forgetSent(Command.NotifySource.class::isInstance);
                } else if (getPreconditions().mayMove(cause)) {
                    startSearch(Retries.createOption(getTask(), cause, facts.getOrigin()), deadlineNanos, overrun);
                }
            }
            case Input.Scheduled(boolean overLatencyLimit) -> startDueSearch(overLatencyLimit);
            case Input.Awarded award -> handleAward(award);
            case Input.NotAwarded(RefusalReason reason) -> {
                if (step == null) {
                    refuseSearch(reason);
                }
            }
            case Input.Status status -> handleStatus(status);
            case Input.CompletedElsewhere(long runningTimeMs) -> {
                if (completeVersion(runningTimeMs, Lifecycle.COMPLETED_ELSEWHERE) && current == null) {
                    recoverTask();
                }
            }
            case Input.LeaseEnded(long endedEpoch) -> {
                if (endedEpoch == epoch) {
                    loseAllocation();
                }
            }
            case Input.WinnerUnreachable() -> dropWinner(DropCause.WINNER_UNREACHABLE);
            case Input.LeaderChanged(String site) ->
                forgetSent(command -> command.id().site().equals(site));
            case Input.Unlisted() -> {
                if (current != null && getPreconditions().isStable(/* preparing= */ true) && mayStart()) {
                    commands.add(new Command.Confirm(current.id(), epoch));
                }
            }
        }
    }

    // From a request or a policy to a search.

    private void handleRequest(Input.Requested input) {
        Preconditions preconditions = getPreconditions();
        Goal goal = preconditions.resolveGoal(input.request().goal());
        Request received = input.request().resolve(goal, 0);
        TaskSpec spec = requireNonNullElse(goal.spec(), getTask().getSpec());
        Restriction restriction = goal.spec() == null ? Restriction.DISTRICTS_OF_UPDATE : Restriction.NONE;
        Search requested = new Search(
                goal, spec, restriction, received, input.firstSentNanos(), input.cutoverNanos(), input.overrun());
        switch (preconditions.judgeRequest(input, goal)) {
            case Refuse(RefusalReason reason) -> effects.add(new Effect.Refused(requested, reason));
            case AnswerUnchanged(Allocation allocation, Start start) -> {
                effects.add(new Effect.Answered(received, allocation, start, /* unchanged= */ true));
                if (pendingMove != null
                        && goal.target() == null
                        && preconditions.task().isUpdating()) {
                    // The update keeps its winner, but any site may replace that.
                    pendingMove = new PendingMove(goal, pendingMove.onSchedule(), pendingMove.specFailed());
                }
            }
            case AnswerInPlace(Allocation allocation) -> {
                refuseSearch(RefusalReason.REFUSAL_REASON_TASK_BUSY);
                dropWinner(DropCause.REPLACED);
                effects.add(new Effect.Answered(received, allocation, Start.STARTED, /* unchanged= */ false));
                pendingMove = null;
            }
            case StartSearch() -> {
                replaceSearch(requested);
                if (handover != null) {
                    delaySearch(requested, handover.winner());
                }
            }
        }
    }

    /** A preparation goes on until the request has another winner, since it may be refused. */
    private void delaySearch(Search requested, Allocation winner) {
        if (canAdopt(requested, winner)) {
            // The reply to a prepare measures the round trip.
            forgetSent(Command.Prepare.class::isInstance);
        } else if (requested.goal().spec() != null
                && getTask().findPendingSpec() == null
                && retries.hasFailedAtSite(winner, nowNanos)) {
            // Retries would keep the room from the update that repairs the task. An announcement would overtake the
            // release.
            dropWinner(DropCause.REPLACED);
        } else {
            return;
        }
        step = new Queued(nowNanos + facts.getResendDelayNanos(winner.getSite()));
    }

    private static boolean canAdopt(Search requested, Allocation winner) {
        return requested.request() != null
                && requested.goal().spec() == null
                && requested.goal().isMetBy(winner);
    }

    /** Starts the next of the moves that the task needs although no client or policy asks. */
    private void startDueSearch(boolean overLatencyLimit) {
        Preconditions preconditions = getPreconditions();
        List<Option> options = Retries.listOptions(preconditions.task(), overLatencyLimit, facts.getOrigin());
        int index = retries.optionIndex() < options.size() ? retries.optionIndex() : 0;
        if (search != null || options.isEmpty() || (index == 0 && nowNanos < retries.dueNanos())) {
            return;
        }
        MoveCause cause = options.get(index).goal().cause();
        long defaultNanos = nowNanos + Cutovers.getDefaultMaxPreparation(cause);
        if (preconditions.mayMove(cause)) {
            // A pending move keeps its deadline when its winner is replaced. No site waits for an update's source.
            boolean kept =
                    cutoverNanos != Timing.NEVER && isPendingCause(cause) && cause != MoveCause.MOVE_CAUSE_UPDATE;
            startSearch(options.get(index), kept ? cutoverNanos : defaultNanos, Overrun.FORCE);
            // Aligned, so that waiting tasks compete for new room in priority order.
            retries = retries.withSchedule(
                    index + 1, (nowNanos / Timing.MOVE_RETRY_INTERVAL + 1) * Timing.MOVE_RETRY_INTERVAL);
            return;
        }
        retries = retries.withSchedule(0, retries.dueNanos());
        if (cause == MoveCause.MOVE_CAUSE_LATENCY && getTask().isPreparing() && !preconditions.isPreparingUpdate()) {
            // A return or a drain that is being prepared could otherwise keep it over its limit for minutes.
            cutoverNanos = Math.min(cutoverNanos, defaultNanos);
        }
    }

    private void startSearch(Option option, long deadlineNanos, Overrun overrun) {
        Goal goal = option.goal();
        String answeredSite = retries.findAnsweredSite(getTask(), goal.cause(), facts, nowNanos);
        if (answeredSite != null && goal.target() == null) {
            goal = new Goal(goal.cause(), goal.spec(), goal.avoidedSite(), new Goal.Target(answeredSite, null, false));
        }
        TaskSpec spec = requireNonNullElse(goal.spec(), getTask().getSpec());
        replaceSearch(new Search(goal, spec, option.restriction(), null, nowNanos, deadlineNanos, overrun));
    }

    private void replaceSearch(Search next) {
        refuseSearch(RefusalReason.REFUSAL_REASON_TASK_BUSY);
        search = next;
        step = new Queued(Timing.NEVER);
        requestAge = new RequestAge(next.startNanos(), nowNanos);
    }

    private void advanceSearch() {
        if (search == null || step instanceof Stopping) {
            return;
        }
        long startNanos = search.request() == null ? search.startNanos() : requestAge.firstSentNanos();
        if (lifecycle != Lifecycle.ACTIVE) {
            refuseSearch(RefusalReason.REFUSAL_REASON_TASK_ENDED);
        } else if (hasReached(startNanos + Timing.SUSPENSION_DEADLINE)) {
            refuseSearch(RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED);
        } else if (step != null
                && handover != null
                && handover.stage() == Stage.PREPARING
                && canAdopt(search, handover.winner())
                && facts.isVerifiedWithinLimit(handover.winner(), requestAge.receivedNanos())) {
            Allocation winner = handover.winner().withCause(search.goal().cause());
            request = search.request();
            // No new bid says when an adopted winner is ready, so its earlier one counts.
            long waitNanos = search.overrun() == Overrun.WAIT ? Math.min(cutoverNanos, minCutoverNanos) : Timing.NEVER;
            cutoverNanos = findPreparationDeadline(search, winner, 0, 0);
            cutoverNanos = cutoverNanos == Timing.NEVER ? cutoverNanos : Math.max(cutoverNanos, waitNanos);
            Stage cutover = nowNanos < search.cutoverNanos() ? Stage.CUTOVER : Stage.FORCED_CUTOVER;
            startHandover(winner, cutoverNanos == Timing.NEVER ? cutover : Stage.PREPARING);
        } else if (step instanceof Queued queued && hasReached(queued.startNanos())) {
            step = null;
            effects.add(new Effect.SearchStarted(search, retries.listFailedWinners(search.spec(), nowNanos)));
        }
    }

    private void refuseSearch(RefusalReason reason) {
        if (search == null) {
            return;
        }
        // The next option is tried only if this one lacks room, except that any version is better than none.
        boolean triesUpdateFirst = search.goal().cause() == MoveCause.MOVE_CAUSE_RECOVERY
                && search.goal().spec() != null;
        if (Replies.isTransient(reason) && !triesUpdateFirst) {
            retries = retries.withSchedule(0, retries.dueNanos());
        }
        effects.add(new Effect.Refused(search, reason));
        search = null;
        step = null;
    }

    // From an award to the stop of the source.

    private void handleAward(Input.Awarded award) {
        Search won = search;
        if (won == null || step != null) {
            commands.add(new Command.Release(award.id(), false));
            return;
        }
        Allocation winner = new Allocation(
                award.id(),
                award.machine(),
                award.rttMs(),
                won.goal().cause(),
                won.spec(),
                Phase.AWARDED,
                Contact.CURRENT);
        long readyNanos = award.readiness().getReadyNanos();
        long maxReadyNanos = award.readiness().getMaxReadyNanos();
        long deadlineNanos = findPreparationDeadline(won, winner, readyNanos, maxReadyNanos);
        boolean preparable = deadlineNanos != Timing.NEVER;
        RefusalReason reason = preparable && won.overrun() == Overrun.REFUSE && isOverrun(readyNanos, deadlineNanos)
                ? RefusalReason.REFUSAL_REASON_PREPARATION_TOO_SLOW
                : findAwardRefusal(won, winner, preparable);
        if (reason != null) {
            commands.add(new Command.Release(winner.id(), false));
            refuseSearch(reason);
            return;
        }
        dropWinner(DropCause.REPLACED);
        request = won.request() == null ? null : won.request().resolve(won.goal(), award.roundCount());
        retries = retries.withSchedule(0, retries.dueNanos());
        if (current == null) {
            endSearch(winner, /* preparing= */ false);
            startEpoch(winner);
        } else if (preparable
                && (award.readiness().preparationRequired()
                        || facts.getSavedState().stored()
                        || facts.isFirstStatePending()
                        || mustPrepare(won, winner))) {
            startPreparation(winner, deadlineNanos, maxReadyNanos);
        } else {
            // Another site reports a task's first readiness only with its next lease renewal.
            boolean unlessReady = award.readiness().preparationRequired()
                    && current.phase() != Phase.READY
                    && !isLocal(current)
                    && nowNanos < won.cutoverNanos();
            handover = new Handover(winner, Stage.QUICK_STOP);
            step = new Stopping(winner, nowNanos, award.readiness(), unlessReady);
        }
    }

    private @Nullable RefusalReason findAwardRefusal(Search won, Allocation winner, boolean preparable) {
        DropCause cause = findDropCause(winner);
        if (cause != null) {
            return cause.getRefusalReason();
        }
        // An update that was decided earlier can change the spec, and the winner holds capacity for the other one.
        boolean busy = (won.goal().spec() == null
                        && !won.spec().equals(getTask().getSpec()))
                || (mustPrepare(won, winner) && !preparable)
                || (current != null && !getPreconditions().isStable(/* preparing= */ true))
                || (current != null && won.request() == null && facts.getMachineState(current) != MachineState.LIVE);
        // During a delay on every path, a search finds a site only once that delay has ended.
        boolean recovered = won.goal().cause() == MoveCause.MOVE_CAUSE_LATENCY
                && current != null
                && (facts.hasLinkJustRecovered(winner.getSite())
                        || !getPreconditions().exceedsLatencyLimit(current.getSite(), won.spec()));
        return busy || recovered ? RefusalReason.REFUSAL_REASON_TASK_BUSY : null;
    }

    /** A version that has failed to prepare starts unprepared only if a client asks, or the stable one lacks room. */
    private boolean mustPrepare(Search won, Allocation winner) {
        return won.request() == null
                && isFailedUpdate(winner)
                && (current != null || won.restriction() != Restriction.YIELD_TO_STABLE);
    }

    /** Returns {@link Timing#NEVER} if a preparation would spare the task nothing. */
    private long findPreparationDeadline(Search won, Allocation winner, long readyNanos, long maxReadyNanos) {
        MoveCause cause = winner.cause();
        // A pending move may be overdue, but its task is not stopped unprepared for a site that has failed to prepare
        // it.
        long deadlineNanos = won.request() == null && isPendingCause(cause) && retries.hasFailedAtSite(winner, nowNanos)
                ? Math.max(won.cutoverNanos(), nowNanos + Cutovers.getDefaultMaxPreparation(cause))
                : won.cutoverNanos();
        if (won.overrun() == Overrun.WAIT && isOverrun(maxReadyNanos, deadlineNanos)) {
            deadlineNanos = Math.max(deadlineNanos, won.startNanos() + Cutovers.computeMaxPreparation(maxReadyNanos));
        }
        // Another task waits for the room, which it should not do for a cutover that is forced anyway.
        long minDurationNanos = cause == MoveCause.MOVE_CAUSE_MAKE_ROOM ? readyNanos : 0;
        return current != null
                        && nowNanos + minDurationNanos < deadlineNanos
                        && (mayProduceResults(current, won) || isFailedUpdate(winner))
                ? deadlineNanos
                : Timing.NEVER;
    }

    private boolean isOverrun(long readyNanos, long deadlineNanos) {
        return !Cutovers.isPreparedWithin(readyNanos, deadlineNanos - nowNanos);
    }

    private boolean mayProduceResults(Allocation source, Search won) {
        Service service = report == null ? Service.POSSIBLE : report.service();
        // An offload or recall waits for the start, which without a fault only a ready task may delay.
        boolean startExpected = won.request() != null && won.goal().spec() == null;
        return source.phase() == Phase.READY
                || source.contact() == Contact.UNOBSERVED
                || service == Service.INTERRUPTED
                || (service == Service.POSSIBLE && !startExpected);
    }

    /** Ends the search with a winner that commits the capacity before the source has stopped. */
    private void startPreparation(Allocation winner, long deadlineNanos, long maxReadyNanos) {
        cutoverNanos = deadlineNanos;
        minCutoverNanos = Cutovers.isSlow(maxReadyNanos)
                ? nowNanos + Cutovers.computeMaxPreparation(maxReadyNanos)
                : Timing.NEVER;
        startHandover(winner, Stage.PREPARING);
    }

    private void startHandover(Allocation winner, Stage stage) {
        endSearch(winner, /* preparing= */ true);
        handover = new Handover(winner, stage);
        if (report != null) {
            // The task may have become ready since, so only a later report can end a preparation.
            report = new Report(report.service(), Long.MAX_VALUE, report.runningTimeMs(), report.receivedNanos());
        }
    }

    private void endSearch(Allocation winner, boolean preparing) {
        effects.add(new Effect.Placed(requireNonNull(search), winner, preparing));
        search = null;
        step = null;
    }

    private void advanceHandover() {
        if (handover == null || current == null) {
            return;
        }
        DropCause cause = findDropCause(handover.winner());
        if (cause != null) {
            dropWinner(cause);
            return;
        }
        if (search != null && step instanceof Stopping stopping) {
            advanceQuickStop(current, search, stopping);
        }
        if (handover.stage() == Stage.PREPARING) {
            advancePreparation(current, handover.winner());
        }
    }

    /** The winner must commit the capacity if the stop might outlast the hold or the request. */
    private void advanceQuickStop(Allocation source, Search won, Stopping stopping) {
        Allocation winner = stopping.winner();
        if (stopping.unlessReady() && source.phase() == Phase.READY) {
            step = new Stopping(winner, stopping.awardNanos(), stopping.readiness(), false);
            long deadlineNanos = findPreparationDeadline(
                    won,
                    winner,
                    stopping.readiness().getReadyNanos(),
                    stopping.readiness().getMaxReadyNanos());
            if (deadlineNanos != Timing.NEVER) {
                startPreparation(winner, deadlineNanos, stopping.readiness().getMaxReadyNanos());
                return;
            }
        }
        long timeoutNanos = Math.clamp(
                stopping.awardNanos() + MIN_STOP_TIMEOUT,
                won.startNanos() + Timing.PREPARATION_DEADLINE,
                won.startNanos() + Timing.SUSPENSION_DEADLINE);
        // Only a stored winner commits the forwarding uplink, which another move could otherwise take during the stop.
        boolean needsUplink = source.spec().getForwardingMbps() > source.spec().getUplinkMbps()
                && isLocal(source)
                && !isLocal(winner);
        // A site limits each origin's holds, so these would keep the rest of a burst out for a whole second.
        boolean obstructs = hasReached(stopping.awardNanos() + Timing.REPLY_TIMEOUT)
                && poll(facts.getHeldDeclineNanos(winner.getSite()) >= won.startNanos());
        if (!hasReached(timeoutNanos)
                && !needsUplink
                && !obstructs
                && facts.getMachineState(source) != MachineState.ABSENT) {
            return;
        }
        if (stopping.unlessReady() && facts.isSilent(source.getSite())) {
            // The task may have become ready. If it has stopped instead, that status ends the preparation.
            startPreparation(winner, won.cutoverNanos(), stopping.readiness().getMaxReadyNanos());
        } else {
            startHandover(winner, Stage.CUTOVER);
        }
    }

    private void advancePreparation(Allocation source, Allocation winner) {
        SavedState state = facts.getSavedState();
        // A task's first large state may be stored only during the preparation.
        if (precopy == null || (state.stored() && !precopy.sentState().stored())) {
            // A revision waits for a large state, so the one that starts the model's load has none.
            precopy = Precopy.start(
                    facts.getFreshId(), state.large() && !winner.hasReached(Phase.COMMITTED) ? SavedState.NONE : state);
        }
        if (precopy.finished() && poll(!facts.isFirstStatePending())) {
            startCutover(winner, Stage.CUTOVER);
        } else if (hasReached(cutoverNanos + Timing.computeTickDelay(cutoverNanos))
                && poll(!facts.isSilent(winner.getSite()))) {
            // A source that stopped for a silent winner would only restart in place.
            if (isFailedUpdate(winner)) {
                dropWinner(DropCause.UPDATE_UNPREPARED);
            } else {
                startCutover(winner, Stage.FORCED_CUTOVER);
            }
        } else if (report != null && hasReached(findCompletionNanos(source, winner, report) - COMPLETION_MARGIN)) {
            startCutover(winner, Stage.FORCED_CUTOVER);
        } else if (report != null && !isFailedUpdate(winner) && hasReached(report.outageNanos())) {
            startCutover(winner, Stage.CUTOVER);
        }
    }

    /** Returns when the source reaches a duration that the winner's spec extends. */
    private static long findCompletionNanos(Allocation source, Allocation winner, Report latest) {
        long durationMs = source.spec().getDurationMs();
        return winner.spec().getDurationMs() > durationMs
                ? latest.receivedNanos()
                        + Math.min(Timing.fromMillis((double) durationMs - latest.runningTimeMs()), -Timing.NEVER)
                : Long.MAX_VALUE;
    }

    private void startCutover(Allocation winner, Stage stage) {
        if (facts.isStateOversized()) {
            dropWinner(DropCause.STATE_OVERSIZED);
        } else {
            handover = new Handover(winner, stage);
        }
    }

    /** Returns why the winner cannot take the task, or null if it can. */
    private @Nullable DropCause findDropCause(Allocation winner) {
        if (facts.isRevoked(winner.getSite())) {
            return DropCause.WINNER_UNREACHABLE;
        }
        if (getPreconditions().exceedsLatencyLimit(winner.getSite(), winner.spec())) {
            return DropCause.LATENCY_LIMIT;
        }
        if (!isLocal(winner) && facts.isShutdownEndingRemoteLease(winner.spec())) {
            return DropCause.ORIGIN_SHUTDOWN;
        }
        if (facts.lacksStateStore(winner.getSite()) && facts.getSavedState().stored()) {
            return DropCause.NO_STATE_STORE;
        }
        return facts.canForward(winner, current) ? null : DropCause.NO_FORWARDING_UPLINK;
    }

    private void dropWinner(DropCause cause) {
        dropWinner(cause, cause.getDetail());
    }

    /** The release needs no reply: a winner lists its capacity in each lease renewal, and is then released again. */
    private void dropWinner(DropCause cause, String detail) {
        if (handover == null) {
            return;
        }
        Allocation winner = handover.winner();
        commands.add(new Command.Release(winner.id(), false));
        if (current != null && handover.stage() == Stage.PREPARING && cause != DropCause.REPLACED) {
            commands.add(new Command.WithdrawNotice(current.id()));
        }
        boolean refused = request == null || cause == DropCause.TASK_ENDED;
        if (handover.stage() == Stage.QUICK_STOP && refused) {
            refuseSearch(cause.getRefusalReason());
        } else {
            if (handover.stage() == Stage.QUICK_STOP) {
                endSearch(winner, /* preparing= */ true);
            }
            boolean cut = cause == DropCause.WINNER_UNREACHABLE || cause == DropCause.CAPACITY_LOST;
            retries = retries.withLostWinner(
                    cut && pendingMove != null && pendingMove.onSchedule() ? winner : null, nowNanos);
            effects.add(new Effect.WinnerDropped(winner, detail));
            if (!refused) {
                answerRequest(winner, Start.FAULT);
            } else if (request != null) {
                effects.add(new Effect.Refused(restoreSearch(winner), cause.getRefusalReason()));
            }
            markFault();
        }
        handover = null;
        request = null;
        precopy = null;
    }

    // What the hosts report.

    private void handleStatus(Input.Status status) {
        if (handover != null && handover.winner().id().equals(status.id())) {
            handleWinnerStatus(handover, status);
        } else if (current != null && current.id().equals(status.id())) {
            handleSourceStatus(current, status);
        }
    }

    private void handleWinnerStatus(Handover open, Input.Status status) {
        Allocation winner = open.winner();
        switch (status.observation()) {
            case Gone _, Returned _, Completed _ -> dropWinner(DropCause.CAPACITY_LOST);
            case Suspended failed
            when failed.failure() != null && open.stage() != Stage.QUICK_STOP -> {
                retries = retries.withFailure(getTask(), winner, nowNanos);
                // The winner did commit the capacity, so the request is placed.
                answerRequest(winner, Start.PREPARING);
                if (pendingMove != null
                        && !failed.failure().machineLost()
                        && getTask().isUpdating()
                        && winner.spec().equals(pendingMove.goal().spec())) {
                    pendingMove = new PendingMove(pendingMove.goal(), false, true);
                }
                dropWinner(DropCause.PREPARATION_FAILED, failed.failure().detail());
            }
            case Suspended prepared -> {
                handover = new Handover(winner.withPhase(Phase.COMMITTED), open.stage());
                if (precopy == null
                        || current == null
                        || status.stale()
                        || prepared.acceptedRevision() < precopy.revision()) {
                    return;
                }
                // Each lease renewal acknowledges the revision, so it is not sent again.
                Sent prepare = new Sent(createPrepare(winner, precopy), nowNanos);
                sent = sent.stream()
                        .map(each -> each.command().equals(prepare.command()) ? prepare : each)
                        .toList();
                if (prepared.preparedRevision() >= precopy.revision()) {
                    long rttNanos = facts.getRttNanos(current.getSite()) + facts.getRttNanos(winner.getSite());
                    precopy = precopy.handleRestore(prepared.catchUpRequired(), rttNanos, facts::getFreshId, nowNanos);
                }
            }
            case Active _ -> {}
        }
    }

    private void handleSourceStatus(Allocation source, Input.Status status) {
        boolean ofCurrentEpoch = status.epoch() == epoch && lifecycle == Lifecycle.ACTIVE;
        switch (status.observation()) {
            case Gone() -> loseAllocation();
            case Returned() -> revokeAllocation(source);
            case Completed(long runningTimeMs) -> {
                if (completeVersion(runningTimeMs, Lifecycle.COMPLETED)) {
                    revokeAllocation(source);
                }
            }
            case Suspended _ when ofCurrentEpoch && mustStop(source) -> revokeAllocation(source);
            case Suspended suspended
            when ofCurrentEpoch -> {
                if (!tryCutOver()) {
                    // No move is waiting for this stop any more.
                    answerRequest(source, Start.FAULT);
                    resumeTask(source, /* moveFailed= */ !suspended.epochObsolete());
                }
            }
            case Suspended suspended
            when suspended.epochObsolete() && !status.stale() && source.hasReached(Phase.CONFIRMED) ->
                // The host was rolled back to an earlier epoch. It takes the current one as suspended, and reports
                // that.
                commands.add(new Command.Suspend(source.id(), epoch, false, false));
            case Suspended _ -> {
                if (source.phase() == Phase.AWARDED) {
                    current = source.withPhase(Phase.COMMITTED);
                }
            }
            case Active active
            when ofCurrentEpoch -> {
                report = Report.merge(report, active, status.stale(), nowNanos);
                if (precopy != null
                        && active.checkpointRequestId() != 0
                        && active.checkpointRequestId() == precopy.checkpointRequestId()) {
                    precopy = precopy.handleCheckpoint(facts.getSavedState(), facts::getFreshId);
                }
                if (active.commitRequired() && step instanceof Stopping stopping) {
                    startHandover(stopping.winner(), Stage.CUTOVER);
                }
            }
            case Active _ -> {}
        }
    }

    // From a stop to the next start. Every caller of startEpoch knows that the task does not run.

    private void revokeAllocation(Allocation source) {
        commands.add(new Command.Release(source.id(), false));
        loseAllocation();
    }

    private void loseAllocation() {
        if (current == null) {
            return;
        }
        if (handover == null) {
            answerRequest(current, Start.FAULT);
        }
        effects.add(new Effect.AllocationLost(report == null ? 0 : report.runningTimeMs()));
        current = null;
        report = null;
        recoverTask();
    }

    /** A task without an allocation goes to its winner or resumes at its source, if it has either, or else is pending. */
    private void recoverTask() {
        TaskSpec pendingSpec = getTask().findPendingSpec();
        if (versionCompleted && pendingMove != null && pendingSpec != null) {
            // No recovery may fall back to the version that has completed.
            pendingMove = new PendingMove(pendingMove.goal(), pendingMove.onSchedule(), false);
            if (handover != null && handover.winner().spec().equals(stableSpec)) {
                dropWinner(DropCause.VERSION_COMPLETED);
            }
            releasePrevious();
            stableSpec = pendingSpec;
        }
        if (facts.isFetchingState()) {
            dropWinner(DropCause.STATE_AWAITED);
        }
        if (tryCutOver()) {
            return;
        }
        markFault();
        Allocation fallback = previous;
        if (fallback != null && !facts.isFetchingState() && !facts.isRevoked(fallback.getSite())) {
            previous = null;
            resumeTask(fallback, /* moveFailed= */ true);
        } else {
            releasePrevious();
        }
    }

    /** Returns whether the task had a winner that could take it. */
    private boolean tryCutOver() {
        if (handover == null) {
            return false;
        }
        Allocation winner = handover.winner();
        DropCause cause = handover.stage() == Stage.PREPARING && isFailedUpdate(winner)
                ? DropCause.UPDATE_UNPREPARED
                : findDropCause(winner);
        if (cause != null) {
            dropWinner(cause);
            return false;
        }
        if (handover.stage() == Stage.QUICK_STOP) {
            endSearch(winner, /* preparing= */ false);
        } else {
            effects.add(new Effect.HandedOver(winner));
        }
        stableSpec = getTask().getSpec();
        previous = current;
        handover = null;
        startEpoch(winner);
        return true;
    }

    private void resumeTask(Allocation source, boolean moveFailed) {
        effects.add(new Effect.Resumed(source));
        failedMoveCount += moveFailed ? 1 : 0;
        startEpoch(source.withPhase(Phase.COMMITTED));
    }

    private void startEpoch(Allocation allocation) {
        current = allocation;
        epoch = Math.max(epoch, facts.getMinimumEpoch()) + 1;
        report = null;
        retries = retries.withSchedule(0, Timing.NEVER);
    }

    private void advanceStart() {
        if (current == null || lifecycle != Lifecycle.ACTIVE || !current.hasReached(Phase.CONFIRMED)) {
            return;
        }
        if (previous != null) {
            releasePrevious();
            failedMoveCount = 0;
        }
        if (current.hasReached(Phase.RESTARTING)) {
            stableSpec = current.spec();
            if (handover == null) {
                answerRequest(current, Start.STARTED);
            }
            if (pendingMove != null
                    && pendingMove.goal().isMetBy(current)
                    && (handover == null || !isPendingCause(handover.winner().cause()))) {
                pendingMove = null;
            }
        }
    }

    private void releasePrevious() {
        if (previous != null) {
            commands.add(new Command.Release(previous.id(), false));
            previous = null;
        }
    }

    /** Ends the task as {@code end}, unless its pending update continues from the completion. Returns whether one does. */
    private boolean completeVersion(long runningTimeMs, Lifecycle end) {
        boolean continues = getTask().continuesAfterCompletion(runningTimeMs);
        if (continues) {
            versionCompleted = true;
        } else {
            endTask(end);
        }
        return continues;
    }

    private void endTask(Lifecycle end) {
        if (lifecycle != Lifecycle.ACTIVE) {
            return;
        }
        // The answer to an open request replaces the pending move.
        boolean starting = request != null && handover == null;
        stableSpec = end == Lifecycle.CANCELLED || starting
                ? getTask().getSpec()
                : getTask().getDeclaredSpec();
        lifecycle = end;
        dropWinner(DropCause.TASK_ENDED);
        if (current != null) {
            answerRequest(current, end == Lifecycle.COMPLETED ? Start.STARTED : Start.FAULT);
        }
        releasePrevious();
        pendingMove = null;
    }

    // Answers.

    /** Answers the request of a task that has not started, once waiting for that is of no more use. */
    private void answerIfDue() {
        if (request == null || current == null || step instanceof Stopping) {
            return;
        }
        Allocation winner = handover == null ? current : handover.winner();
        boolean committed = winner.hasReached(Phase.COMMITTED);
        boolean slow = handover != null
                || facts.getSavedState().large()
                || facts.getSavedState().stored();
        boolean longWait =
                getTask().isPreparing() || (handover != null && facts.getMachineState(current) == MachineState.ABSENT);
        long sentNanos = requestAge.firstSentNanos();
        // Lets the task of a request that arrives late, as after a failover, start too.
        long faultNanos = Math.clamp(
                requestAge.receivedNanos() + Timing.REPLY_TIMEOUT,
                sentNanos + Timing.FAULTY_START_DEADLINE,
                sentNanos + Timing.START_DEADLINE);
        // A failover during the move is itself evidence of a fault.
        boolean faultAssumed = requestAge.receivedNanos() == Timing.NEVER || !facts.isSaturated();
        if (committed && slow && (longWait || hasReached(sentNanos + Timing.PREPARATION_DEADLINE))) {
            answerRequest(winner, Start.PREPARING);
        } else if (hasReached(faultNanos) && faultAssumed) {
            answerRequest(winner, Start.FAULT);
        } else if (hasReached(sentNanos + Timing.START_DEADLINE)) {
            answerRequest(winner, committed ? Start.PREPARING : Start.FAULT);
        }
    }

    /** Each answer replaces the pending move. */
    private void answerRequest(Allocation winner, Start start) {
        if (request == null) {
            return;
        }
        Goal goal = request.goal();
        effects.add(new Effect.Answered(request, winner, start, /* unchanged= */ false));
        // A request that only changes the target has not repaired the version.
        boolean specFailed = goal.spec() != null && getTask().isFailedUpdate(goal.spec());
        pendingMove = start == Start.STARTED ? null : new PendingMove(goal, start == Start.PREPARING, specFailed);
        request = null;
    }

    private void markFault() {
        if (pendingMove != null) {
            pendingMove = new PendingMove(pendingMove.goal(), false, pendingMove.specFailed());
        }
    }

    // Commands.

    private void instructHosts() {
        if (current == null) {
            return;
        }
        if (lifecycle != Lifecycle.ACTIVE) {
            repeatCommand(new Command.Release(current.id(), true));
        } else if (mustStop(current)) {
            // A revoked host that comes back can hand its tasks over without the wait, or the witnesses.
            repeatCommand(new Command.Suspend(current.id(), epoch, false, false));
        } else if (handover == null && (!current.hasReached(Phase.CONFIRMED) || request != null)) {
            if (current.phase() == Phase.AWARDED && facts.getSavedState().large() && !isLocal(current)) {
                // The confirm takes effect only once the state has arrived, which may outlast the hold.
                repeatCommand(new Command.Prepare(current.id(), 0, false));
            }
            if (poll(mayStart())) {
                repeatCommand(new Command.Confirm(current.id(), epoch));
            }
        } else if (handover != null && handover.stage() != Stage.PREPARING && poll(!facts.isStartBlocked())) {
            Command suspend = new Command.Suspend(
                    current.id(),
                    epoch,
                    !handover.winner().hasReached(Phase.COMMITTED),
                    step instanceof Stopping stopping && stopping.unlessReady());
            // A message to this site cannot be lost.
            repeatCommand(suspend, isLocal(current) ? Timing.READINESS_TIMEOUT : Timing.REPLY_TIMEOUT);
        }
        if (handover != null && precopy != null) {
            instructPreparation(current, handover.winner(), precopy);
        } else if (handover != null
                && handover.stage() != Stage.QUICK_STOP
                && handover.winner().phase() == Phase.AWARDED) {
            repeatCommand(new Command.Prepare(handover.winner().id(), 0, false));
        }
    }

    private void instructPreparation(Allocation source, Allocation winner, Precopy round) {
        Command prepare = createPrepare(winner, round);
        // Only a message shows whether the winner is silent at the deadline.
        long queryNanos = cutoverNanos - Timing.LEADER_CHANGE_TIMEOUT;
        if (findSentNanos(prepare) < queryNanos && hasReached(queryNanos)) {
            forgetSent(prepare::equals);
        }
        repeatCommand(
                prepare,
                winner.hasReached(Phase.COMMITTED)
                        ? Timing.READINESS_TIMEOUT
                        : facts.getResendDelayNanos(winner.getSite()));
        if (round.checkpointRequestId() != 0) {
            repeatCommand(new Command.RequestCheckpoint(source.id(), round.checkpointRequestId()));
        }
        repeatCommand(new Command.NotifySource(source.id(), cutoverNanos), NOTICE_INTERVAL);
    }

    private static Command createPrepare(Allocation winner, Precopy round) {
        return new Command.Prepare(
                winner.id(), round.revision(), round.sentState().large());
    }

    private void repeatCommand(Command command) {
        repeatCommand(command, facts.getResendDelayNanos(command.id().site()));
    }

    private void repeatCommand(Command command, long intervalNanos) {
        long timeNanos = findSentNanos(command);
        if (nowNanos >= timeNanos + intervalNanos) {
            commands.add(command);
            timeNanos = nowNanos;
        }
        outstanding.add(new Sent(command, timeNanos));
        dueNanos = Math.min(dueNanos, timeNanos + intervalNanos);
    }

    private long findSentNanos(Command command) {
        for (Sent each : sent) {
            if (each.command().equals(command)) {
                return each.timeNanos();
            }
        }
        return Timing.NEVER;
    }

    private void forgetSent(Predicate<Command> isForgotten) {
        sent = sent.stream().filter(each -> !isForgotten.test(each.command())).toList();
    }

    /** It would start beside a forgotten execution, or without its newest state. */
    private boolean mayStart() {
        return !facts.isStartBlocked() && !facts.isFetchingState();
    }

    /** Returns whether the origin takes the task back from {@code source}, whether or not it has a winner. */
    private boolean mustStop(Allocation source) {
        return versionCompleted || facts.isRevoked(source.getSite());
    }

    private boolean isFailedUpdate(Allocation winner) {
        return winner.cause() == MoveCause.MOVE_CAUSE_UPDATE && getTask().isFailedUpdate(winner.spec());
    }

    private boolean isPendingCause(MoveCause cause) {
        return pendingMove != null && pendingMove.goal().cause() == cause;
    }

    private boolean isLocal(Allocation allocation) {
        return allocation.getSite().equals(facts.getOrigin());
    }

    private @Nullable Request findOpenRequest() {
        return search != null && search.request() != null ? search.request() : request;
    }

    /** Returns whether that time has come, and otherwise asks for a tick at it. So no rule can forget its timer. */
    private boolean hasReached(long timeNanos) {
        if (nowNanos < timeNanos) {
            dueNanos = Math.min(dueNanos, timeNanos);
        }
        return nowNanos >= timeNanos;
    }

    /** Returns {@code condition}, a fact that changes without an input, and asks for a tick while it is false. */
    private boolean poll(boolean condition) {
        return condition || hasReached(nowNanos + Timing.computeTickDelay(nowNanos));
    }

    private Preconditions getPreconditions() {
        return new Preconditions(getTask(), getProgress(), facts, nowNanos);
    }

    private Task getTask() {
        return new Task(
                lifecycle,
                stableSpec,
                epoch,
                versionCompleted,
                pendingMove,
                current,
                previous,
                handover,
                request,
                cutoverNanos,
                failedMoveCount);
    }

    private Progress getProgress() {
        return new Progress(
                search,
                step,
                findOpenRequest() == null ? null : requestAge,
                precopy,
                minCutoverNanos,
                report,
                retries,
                outstanding.isEmpty() ? List.of() : outstanding);
    }
}
