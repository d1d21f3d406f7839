package io.edgebid.core.move;

import static io.edgebid.core.proto.MoveCause.MOVE_CAUSE_DRAIN;
import static io.edgebid.core.proto.MoveCause.MOVE_CAUSE_OFFLOAD;
import static io.edgebid.core.proto.MoveCause.MOVE_CAUSE_RECALL;
import static io.edgebid.core.proto.MoveCause.MOVE_CAUSE_SUBMISSION;
import static io.edgebid.core.proto.MoveCause.MOVE_CAUSE_UPDATE;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_CAPACITY;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Readiness;
import io.edgebid.core.model.SavedState;
import io.edgebid.core.model.Timing;
import io.edgebid.core.move.Allocation.Contact;
import io.edgebid.core.move.Allocation.Phase;
import io.edgebid.core.move.Input.Service;
import io.edgebid.core.move.Task.Lifecycle;
import io.edgebid.core.move.Task.Request;
import io.edgebid.core.move.Task.Stage;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Gives the reconciler every input in every state that it can reach, under each single fault, and checks each step.
 * No host is modelled, so the inputs include every lost, repeated, late and reordered message.
 */
class TaskReconcilerTest {
    private static final String ORIGIN = "origin";
    private static final String HOST = "host";
    private static final TaskSpec FIRST_SPEC = TaskSpec.newBuilder()
            .setId("task")
            .setModel("first")
            .setLatencyLimitMs(20)
            .setDurationMs(100_000)
            .build();
    private static final TaskSpec SECOND_SPEC =
            FIRST_SPEC.toBuilder().setModel("second").setDurationMs(200_000).build();

    /** Each holds for one step. */
    private enum Fault {
        NONE,
        START_BLOCKED,
        LARGE_STATE,
        STORED_STATE,
        OVERSIZED_STATE,
        FETCHING_STATE,
        NO_UPLINK,
        MACHINE_ABSENT,
        ORIGIN_SHUTDOWN,
        HOST_REVOKED,
        HOST_SILENT,
        HOST_TOO_FAR
    }

    private record State(Task task, Progress progress, long nowNanos, long dueNanos) {
        /** Omits the times, epochs and counters, which would make the states endless. */
        Object createKey() {
            Precopy precopy = progress.precopy();
            return Arrays.asList(
                    task.lifecycle(),
                    task.versionCompleted(),
                    task.pendingMove(),
                    describe(task.current()),
                    task.previous() != null,
                    task.handover() == null
                            ? null
                            : List.of(
                                    describe(task.handover().winner()),
                                    task.handover().stage()),
                    task.request() != null,
                    progress.search() == null
                            ? null
                            : List.of(
                                    progress.search().goal(), progress.search().request() != null),
                    progress.step() == null ? null : progress.step().getClass(),
                    precopy == null ? null : precopy.checkpointRequestId() != 0,
                    progress.requestAge() == null ? null : getRequestAgeNanos() / Timing.PREPARATION_DEADLINE,
                    task.isPreparing() && nowNanos >= task.cutoverNanos());
        }

        long getRequestAgeNanos() {
            return nowNanos - progress.requestAge().firstSentNanos();
        }

        private static Object describe(Allocation allocation) {
            return allocation == null ? null : List.of(allocation.getSite(), allocation.spec(), allocation.phase());
        }
    }

    private record Step(State before, Input input, Fault fault, Decision decision) {}

    private final Set<Object> seenKinds = new HashSet<>();

    @Test
    void everyStepFromEveryReachableStateKeepsTheInvariants() {
        Task draft = new Task(Lifecycle.ACTIVE, FIRST_SPEC, 0, false, null, null, null, null, null, Timing.NEVER, 0);
        State empty = new State(draft, Progress.NONE, 0, Long.MAX_VALUE);
        List<State> states = new ArrayList<>(List.of(applyInput(
                empty,
                createRequest(empty, new Goal(MOVE_CAUSE_SUBMISSION, null, null, null)),
                new FaultFacts(Fault.NONE, Progress.NONE))));
        Set<Object> keys = new HashSet<>();

        for (int index = 0; index < states.size(); index++) {
            for (State next : listSuccessors(states.get(index))) {
                if (keys.add(next.createKey())) {
                    states.add(next);
                }
            }
        }

        assertThat(seenKinds)
                .contains((Object[]) Stage.values())
                .contains((Object[]) Lifecycle.values())
                .containsAll(Arrays.stream(DropCause.values())
                        .map(DropCause::getDetail)
                        .toList())
                .contains((Object[]) Effect.Start.values())
                .contains((Object[]) Input.class.getPermittedSubclasses())
                .contains((Object[]) Input.Observation.class.getPermittedSubclasses())
                .contains((Object[]) Effect.class.getPermittedSubclasses())
                .contains((Object[]) Command.class.getPermittedSubclasses());
    }

    private List<State> listSuccessors(State state) {
        List<State> successors = new ArrayList<>();
        Task task = state.task();
        // A submission that has no allocation is not stored, so nothing else can happen to it.
        boolean stored = task.epoch() > 0;
        for (Input input : stored ? listInputs(state) : listSearchResults(state)) {
            applyUnderEachFault(observePhase(state, input), input, successors);
        }
        for (long timeNanos : List.of(
                state.dueNanos(),
                state.nowNanos() + Timing.PREPARATION_DEADLINE,
                state.nowNanos() + 2 * Cutovers.MAX_PREPARATION)) {
            if (timeNanos != Long.MAX_VALUE) {
                applyUnderEachFault(new State(task, state.progress(), timeNanos, 0), new Input.Tick(), successors);
            }
        }
        if (stored && state.dueNanos() == Long.MAX_VALUE) {
            // Every backoff is over.
            State later = new State(task, state.progress(), state.nowNanos() + Cutovers.MAX_PREPARATION, 0);
            applyUnderEachFault(later, new Input.Scheduled(false), successors);
            applyUnderEachFault(later, new Input.Scheduled(true), successors);
        }
        if (stored) {
            // A new leader.
            applyUnderEachFault(new State(task, Progress.NONE, state.nowNanos(), 0), new Input.Tick(), successors);
        }
        return successors;
    }

    /** Skips each fault that the step does not ask about, since it would change nothing. */
    private void applyUnderEachFault(State state, Input input, List<State> successors) {
        FaultFacts faultless = new FaultFacts(Fault.NONE, state.progress());
        successors.add(applyInput(state, input, faultless));
        for (Fault fault : faultless.queriedFaults) {
            successors.add(applyInput(state, input, new FaultFacts(fault, state.progress())));
        }
    }

    private static List<Input> listSearchResults(State state) {
        List<Input> inputs = new ArrayList<>(List.of(new Input.NotAwarded(REFUSAL_REASON_NO_CAPACITY)));
        long attemptId = 1
                + listIds(state.task()).stream()
                        .mapToLong(Allocation.Id::attemptId)
                        .max()
                        .orElse(0);
        Search search = state.progress().search();
        for (String site : List.of(ORIGIN, HOST)) {
            Allocation.Id id = new Allocation.Id(site, attemptId, attemptId);
            if (search == null
                    || search.goal()
                            .isMetBy(new Allocation(
                                    id, 0, 0, search.goal().cause(), search.spec(), Phase.AWARDED, Contact.CURRENT))) {
                inputs.add(new Input.Awarded(id, 0, 0, new Readiness(false, 0, 0, 0), 1));
                inputs.add(new Input.Awarded(id, 0, 0, new Readiness(true, 1, 0, 0), 1));
            }
        }
        return inputs;
    }

    private static List<Input> listInputs(State state) {
        Task task = state.task();
        String source = task.current() == null ? null : task.current().getSite();
        List<Input> inputs = listSearchResults(state);
        inputs.addAll(List.of(
                createRequest(state, Goal.ofMoveAway(MOVE_CAUSE_OFFLOAD, source, ORIGIN)),
                createRequest(state, Goal.ofMoveAway(MOVE_CAUSE_RECALL, source, ORIGIN)),
                createRequest(state, new Goal(MOVE_CAUSE_UPDATE, FIRST_SPEC, null, null)),
                createRequest(state, new Goal(MOVE_CAUSE_UPDATE, SECOND_SPEC, null, null)),
                new Input.RequestRepeated("another", Timing.NEVER),
                new Input.Cancelled(),
                new Input.Evicted(MOVE_CAUSE_DRAIN, state.nowNanos() + Cutovers.MAX_PREPARATION),
                new Input.Scheduled(false),
                new Input.CompletedElsewhere(0),
                new Input.LeaseEnded(task.epoch()),
                new Input.LeaseEnded(task.epoch() - 1),
                new Input.WinnerUnreachable(),
                new Input.LeaderChanged(HOST),
                new Input.Unlisted()));
        Precopy precopy = state.progress().precopy();
        long revision = precopy == null ? 0 : precopy.revision();
        long requestId = precopy == null ? 0 : precopy.checkpointRequestId();
        List<Input.Observation> observations = List.of(
                new Input.Gone(),
                new Input.Returned(),
                new Input.Completed(0),
                new Input.Suspended(false, 0, 0, false, null),
                new Input.Suspended(true, revision, revision, true, null),
                new Input.Suspended(false, revision, revision, false, null),
                new Input.Suspended(
                        false,
                        0,
                        0,
                        false,
                        new Input.PreparationFailure(false, DropCause.PREPARATION_FAILED.getDetail())),
                new Input.Active(Service.POSSIBLE, 0, requestId, false),
                new Input.Active(Service.DOWN, 0, 0, true));
        for (Allocation.Id id : listIds(task)) {
            for (Input.Observation observation : observations) {
                inputs.add(new Input.Status(id, task.epoch(), false, observation));
                if (observation instanceof Input.Suspended
                        && task.current() != null
                        && id.equals(task.current().id())) {
                    inputs.add(new Input.Status(id, task.epoch() - 1, false, observation));
                }
            }
        }
        return inputs;
    }

    private static Input createRequest(State state, Goal goal) {
        String key = listOpenKeys(state.task(), state.progress()).contains("a") ? "b" : "a";
        return new Input.Requested(
                new Request(key, 0, RequestClass.REQUEST_CLASS_MOVE, goal, 0),
                state.nowNanos(),
                state.nowNanos() + Cutovers.getDefaultMaxPreparation(goal.cause()),
                goal.cause() == MOVE_CAUSE_OFFLOAD ? Search.Overrun.WAIT : Search.Overrun.FORCE);
    }

    /** The caller stores the phase that the current allocation's host reports, before the reconciler gets that status. */
    private static State observePhase(State state, Input input) {
        Task task = state.task();
        if (task.current() == null
                || task.hasEnded()
                || !(input instanceof Input.Status(Allocation.Id id, long _, boolean _, Input.Active active))
                || !id.equals(task.current().id())) {
            return state;
        }
        Phase down = task.current().hasReached(Phase.RESTARTING) ? Phase.RESTARTING : Phase.CONFIRMED;
        Task observed = new Task(
                task.lifecycle(),
                task.stableSpec(),
                task.epoch(),
                task.versionCompleted(),
                task.pendingMove(),
                task.current().withPhase(active.service() == Service.POSSIBLE ? Phase.READY : down),
                task.previous(),
                task.handover(),
                task.request(),
                task.cutoverNanos(),
                task.failedMoveCount());
        return new State(observed, state.progress(), state.nowNanos(), state.dueNanos());
    }

    private State applyInput(State state, Input input, FaultFacts facts) {

        Decision decision =
                TaskReconciler.reconcileTask(state.task(), state.progress(), input, facts, state.nowNanos());
        Step step = new Step(state, input, facts.fault, decision);
        checkSingleOwner(step);
        checkCapacityIsReleased(step);
        checkAnswers(step);
        checkPendingMoveIsKept(step);
        checkTimer(step);
        Decision repeated = TaskReconciler.reconcileTask(
                decision.task(), decision.progress(), new Input.Tick(), facts, state.nowNanos());
        check(
                repeated.task().equals(decision.task())
                        && repeated.effects().isEmpty()
                        && repeated.commands().isEmpty(),
                "a decision leaves no rule that still applies",
                step);
        recordKinds(step);
        return new State(decision.task(), decision.progress(), state.nowNanos(), decision.dueNanos());
    }

    private static void checkSingleOwner(Step step) {
        Task before = step.before().task();
        Task after = step.decision().task();
        Allocation.Id owner = before.current() == null ? null : before.current().id();
        boolean stopped = switch (step.input()) {
            case Input.LeaseEnded(long epoch) -> epoch == before.epoch();
            case Input.Status(Allocation.Id id, long epoch, boolean _, Input.Observation observation) ->
                id.equals(owner)
                        && switch (observation) {
                            case Input.Gone _, Input.Returned _, Input.Completed _ -> true;
                            case Input.Suspended _ -> epoch == before.epoch();
                            case Input.Active _ -> false;
                        };
            default -> false;
        };
        boolean kept = after.current() != null && after.current().id().equals(owner) && after.epoch() == before.epoch();
        check(owner == null || stopped || kept, "the owner changes only once it has stopped", step);
        check(!stopped || !kept || after.hasEnded(), "an owner that has stopped loses its epoch", step);
        check(
                kept || after.current() == null || (after.epoch() > before.epoch() && !after.hasEnded()),
                "each start has a new epoch",
                step);
        check(!before.hasEnded() || after.lifecycle() == before.lifecycle(), "an ended task stays so", step);
        for (Command command : step.decision().commands()) {
            check(
                    !(command instanceof Command.Confirm(Allocation.Id id, long epoch))
                            || (id.equals(after.current().id())
                                    && epoch == after.epoch()
                                    && !after.hasEnded()
                                    && !after.versionCompleted()
                                    && step.fault() != Fault.START_BLOCKED
                                    && step.fault() != Fault.FETCHING_STATE),
                    "only the current allocation is confirmed, and only if it may start",
                    step);
        }
    }

    private static void checkCapacityIsReleased(Step step) {
        Task before = step.before().task();
        Task after = step.decision().task();
        Set<Allocation.Id> dropped = listIds(before);
        if (step.input() instanceof Input.Awarded award) {
            dropped.add(award.id());
        } else if (before.current() != null
                && (step.input() instanceof Input.LeaseEnded
                        || (step.input() instanceof Input.Status status
                                && status.observation() instanceof Input.Gone))) {
            dropped.remove(before.current().id());
        }
        dropped.removeAll(listIds(after));
        for (Command command : step.decision().commands()) {
            if (command instanceof Command.Release) {
                dropped.remove(command.id());
                check(
                        after.hasEnded() || !listIds(after).contains(command.id()),
                        "no allocation in use is released",
                        step);
            }
        }
        check(dropped.isEmpty(), "each dropped allocation is released", step);
        check(
                !after.hasEnded() || (after.handover() == null && after.previous() == null),
                "an ended task has one allocation at most",
                step);
    }

    private static void checkAnswers(Step step) {
        Task before = step.before().task();
        Task after = step.decision().task();
        Set<String> expectedKeys = listOpenKeys(before, step.before().progress());
        if (step.input() instanceof Input.Requested requested) {
            expectedKeys.add(requested.request().idempotencyKey());
        }
        for (Effect effect : step.decision().effects()) {
            Request answered = switch (effect) {
                case Effect.Answered placed -> placed.request();
                case Effect.Refused refused -> refused.search().request();
                default -> null;
            };
            if (answered == null) {
                continue;
            }
            check(expectedKeys.remove(answered.idempotencyKey()), "a request has one answer", step);
            if (effect instanceof Effect.Answered(Request _, Allocation allocation, Effect.Start start, boolean _)) {
                check(
                        start != Effect.Start.STARTED || after.hasEnded() || allocation.hasReached(Phase.RESTARTING),
                        "started is true",
                        step);
                check(
                        start == Effect.Start.STARTED
                                || after.hasEnded()
                                || after.pendingMove() != null
                                || hasStarted(after, answered.goal()),
                        "a move that has not started is pending",
                        step);
            } else if (before.request() != null
                    && before.request().idempotencyKey().equals(answered.idempotencyKey())) {
                check(after.hasEnded(), "only the end of its task refuses a request that has a winner", step);
            }
        }
        check(expectedKeys.equals(listOpenKeys(after, step.decision().progress())), "no request is forgotten", step);
        check(expectedKeys.size() <= 1, "a task has one open request at most", step);
    }

    private static void checkPendingMoveIsKept(Step step) {
        Task.PendingMove pending = step.before().task().pendingMove();
        Task after = step.decision().task();
        check(
                pending == null
                        || after.hasEnded()
                        || (after.pendingMove() != null
                                && after.pendingMove().goal().equals(pending.goal()))
                        || hasStarted(after, pending.goal())
                        || step.decision().effects().stream().anyMatch(Effect.Answered.class::isInstance),
                "only its start or a later answer ends a pending move",
                step);
    }

    private static void checkTimer(Step step) {
        Decision decision = step.decision();
        Task after = decision.task();
        check(decision.dueNanos() > step.before().nowNanos(), "the next tick is in the future", step);
        boolean waiting = after.handover() != null
                || decision.progress().search() != null
                || (after.current() != null
                        && (after.hasEnded()
                                || after.versionCompleted()
                                || !after.current().hasReached(Phase.CONFIRMED)));
        check(
                !waiting || decision.dueNanos() - step.before().nowNanos() <= Timing.READINESS_TIMEOUT,
                "whatever waits for a message has a timer",
                step);
        Progress.RequestAge age = decision.progress().requestAge();
        check(
                listOpenKeys(after, decision.progress()).isEmpty()
                        || decision.dueNanos() <= age.firstSentNanos() + Timing.START_DEADLINE,
                "an open request is reviewed by its deadline",
                step);
    }

    private static boolean hasStarted(Task task, Goal goal) {
        return task.current() != null && task.current().hasReached(Phase.RESTARTING) && goal.isMetBy(task.current());
    }

    private static Set<Allocation.Id> listIds(Task task) {
        Set<Allocation.Id> ids = new LinkedHashSet<>();
        Stream.of(
                        task.current(),
                        task.previous(),
                        task.handover() == null ? null : task.handover().winner())
                .filter(Objects::nonNull)
                .forEach(allocation -> ids.add(allocation.id()));
        return ids;
    }

    private static Set<String> listOpenKeys(Task task, Progress progress) {
        Set<String> keys = new HashSet<>();
        Stream.of(
                        task.request(),
                        progress.search() == null ? null : progress.search().request())
                .filter(Objects::nonNull)
                .forEach(request -> keys.add(request.idempotencyKey()));
        return keys;
    }

    private void recordKinds(Step step) {
        Task after = step.decision().task();
        seenKinds.add(step.input().getClass());
        seenKinds.add(after.lifecycle());
        if (step.input() instanceof Input.Status status) {
            seenKinds.add(status.observation().getClass());
        }
        if (after.handover() != null) {
            seenKinds.add(after.handover().stage());
        }
        step.decision().commands().forEach(command -> seenKinds.add(command.getClass()));
        for (Effect effect : step.decision().effects()) {
            seenKinds.add(effect.getClass());
            if (effect instanceof Effect.WinnerDropped dropped) {
                seenKinds.add(dropped.detail());
            } else if (effect instanceof Effect.Answered answered) {
                seenKinds.add(answered.start());
            }
        }
    }

    private static void check(boolean holds, String invariant, Step step) {
        if (!holds) {
            throw new AssertionError(
                    "violated: " + invariant + "\n" + step.toString().replaceAll("\\s+", " "));
        }
    }

    private static final class FaultFacts implements Facts {
        private final Fault fault;
        private final Set<Fault> queriedFaults = EnumSet.noneOf(Fault.class);
        private long lastId;

        FaultFacts(Fault fault, Progress progress) {
            this.fault = fault;
            Precopy precopy = progress.precopy();
            this.lastId = precopy == null ? 0 : Math.max(precopy.revision(), precopy.checkpointRequestId());
        }

        private boolean hasFault(Fault queried) {
            queriedFaults.add(queried);
            return fault == queried;
        }

        @Override
        public String getOrigin() {
            return ORIGIN;
        }

        @Override
        public long getFreshId() {
            return ++lastId;
        }

        @Override
        public long getMinimumEpoch() {
            return 0;
        }

        @Override
        public boolean isStartBlocked() {
            return hasFault(Fault.START_BLOCKED);
        }

        @Override
        public boolean isSaturated() {
            return hasFault(Fault.HOST_SILENT);
        }

        @Override
        public boolean isShutdownEndingRemoteLease(TaskSpec spec) {
            return hasFault(Fault.ORIGIN_SHUTDOWN);
        }

        @Override
        public SavedState getSavedState() {
            boolean large = hasFault(Fault.LARGE_STATE);
            return large || hasFault(Fault.STORED_STATE) ? new SavedState(1, 1, large, !large) : SavedState.NONE;
        }

        @Override
        public boolean isFirstStatePending() {
            return false;
        }

        @Override
        public boolean lacksStateStore(String site) {
            return !site.equals(ORIGIN);
        }

        @Override
        public boolean isFetchingState() {
            return hasFault(Fault.FETCHING_STATE);
        }

        @Override
        public boolean isStateOversized() {
            return hasFault(Fault.OVERSIZED_STATE);
        }

        @Override
        public long getMoveNanos() {
            return Timing.NEVER;
        }

        @Override
        public boolean canForward(Allocation winner, Allocation source) {
            return !hasFault(Fault.NO_UPLINK);
        }

        @Override
        public MachineState getMachineState(Allocation allocation) {
            return allocation.getSite().equals(ORIGIN) && hasFault(Fault.MACHINE_ABSENT)
                    ? MachineState.ABSENT
                    : MachineState.LIVE;
        }

        @Override
        public boolean isRevoked(String site) {
            return site.equals(HOST) && hasFault(Fault.HOST_REVOKED);
        }

        @Override
        public boolean isSilent(String site) {
            return site.equals(HOST) && hasFault(Fault.HOST_SILENT);
        }

        @Override
        public long getHeldDeclineNanos(String site) {
            return Timing.NEVER;
        }

        @Override
        public long getRttNanos(String site) {
            return 0;
        }

        @Override
        public boolean hasLinkJustRecovered(String site) {
            return false;
        }

        @Override
        public long getMinRttNanos(String site) {
            return site.equals(HOST) && hasFault(Fault.HOST_TOO_FAR) ? Timing.REQUEST_TIMEOUT : 0;
        }

        @Override
        public boolean isVerifiedWithinLimit(Allocation winner, long sinceNanos) {
            return !isSilent(winner.getSite());
        }

        @Override
        public long getResendDelayNanos(String site) {
            return Timing.REPLY_TIMEOUT;
        }
    }
}
