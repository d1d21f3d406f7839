package io.edgebid.lab.replay;

import static io.edgebid.lab.scenario.MachineSelector.Role.ALL;
import static io.edgebid.lab.scenario.MachineSelector.Role.LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.ShedAnswer;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.json.Json;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.scenario.WorkloadEvent.Heal;
import io.edgebid.lab.scenario.WorkloadEvent.Isolate;
import io.edgebid.lab.scenario.WorkloadEvent.Kill;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.scenario.WorkloadEvent.Pause;
import io.edgebid.lab.scenario.WorkloadEvent.Request;
import io.edgebid.lab.scenario.WorkloadEvent.Restart;
import io.edgebid.lab.scenario.WorkloadEvent.Resume;
import io.edgebid.lab.scenario.WorkloadEvent.Shed;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import io.edgebid.node.http.ApiConversions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioReplayTest {
    private static final City CITY = new City(
            null,
            List.of(City.CitySite.of(
                    "a",
                    null,
                    100,
                    List.of(
                            new City.MachineGroup(2, 1, 100),
                            new City.MachineGroup(2, 1, 100, null, "upper", null),
                            new City.MachineGroup(2, 1, 100)))),
            List.of());

    private final FakeTarget target = new FakeTarget();
    private ReplayTiming timing = new ReplayTiming(0, 60);

    @Test
    void pinsThePreloadAndEndsTenSecondsAfterTheLastEvent() {
        List<HistoryLine> history = replayEvents(createPreload("x"), createPreload("y"), new Offload(250.0, "x", "a"));

        assertThat(target.requests.subList(0, 2))
                .extracting(request -> ((Submit) request).toSubmission().machine())
                .containsExactly(0, 1);
        assertThat(target.keys).hasSize(3).doesNotHaveDuplicates();
        assertThat(history).allMatch(line -> line.answer().isPlaced());
        assertThat(target.timeUs).isEqualTo(history.getLast().scheduledUs() + 10_000_000);
    }

    @Test
    void spreadsThePreloadOverItsDuration() {
        timing = new ReplayTiming(/* preloadS= */ 30, /* idleS= */ 0, /* readyTimeoutS= */ 0);

        List<HistoryLine> history = replayEvents(createPreload("x"), createPreload("y"), createPreload("z"));

        assertThat(history)
                .extracting(line -> line.scheduledUs() - history.getFirst().scheduledUs())
                .containsExactly(0L, 10_000_000L, 20_000_000L);
    }

    @Test
    void idlesBetweenThePreloadAndTheTimedEvents() {
        timing = new ReplayTiming(120, 0);

        List<HistoryLine> history = replayEvents(createPreload("x"), new Offload(0.0, "x", "a"));

        assertThat(history.getLast().scheduledUs() - history.getFirst().answer().answeredUs())
                .isBetween(120_000_000L, 121_000_000L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        3    | 13 | state: TASK_STATE_RUNNING site: "a"
        3    | 13 | state: TASK_STATE_RUNNING site: "a" ready: true delayed_move: MOVE_CAUSE_OFFLOAD preparing: true
        1000 | 70 | state: TASK_STATE_RUNNING site: "a"
        3    | 10 | state: TASK_STATE_RUNNING site: "a" ready: true
        3    | 10 | state: TASK_STATE_RUNNING site: "a" unreachable_since_unix_millis: 1
        3    | 10 | state: TASK_STATE_PENDING
        3    | 10 | state: TASK_STATE_COMPLETED site: "a"
        """)
    void lastsWhileATaskLoadsOrPrepares(int listingCount, long expectedEndS, String view) throws IOException {
        target.listedTasks.addAll(
                Collections.nCopies(listingCount, ApiConversions.toTaskStatus(TextFormat.parse(view, TaskView.class))));

        List<HistoryLine> history = replayEvents(createPreload("x"), new Offload(0.0, "x", "a"));

        assertThat(target.timeUs).isEqualTo(history.getLast().scheduledUs() + expectedEndS * 1_000_000);
    }

    @Test
    void retriesThePreloadWithTheSameKeyOnlyAfterAnUnknownOutcome() {
        target.replies.add(new SiteReply.Placement(PlacementAnswer.createUnknown("x", "timeout")));
        target.replies.add(createRefusal());

        assertThat(replayEvents(createPreload("x")))
                .singleElement()
                .matches(line -> line.answer().isPlaced());
        assertThat(target.keys.get(1)).isEqualTo(target.keys.get(0)).isNotEqualTo(target.keys.get(2));
    }

    @Test
    void failsIfThePreloadStaysRefused() {
        target.replies.addAll(Collections.nCopies(100, createRefusal()));

        assertThatThrownBy(() -> replayEvents(createPreload("x")))
                .hasMessageContainingAll("preload task x", "no_capacity");
    }

    @Test
    void hitsEveryProcessOfARackAndNamesItsVoters() {
        List<HistoryLine> history =
                replayEvents(new Kill(0.0, "a", null, "upper"), new Restart(900.0, "a", null, "upper", null));

        List<NodeId> nodes = List.of(new NodeId("a", 2), new NodeId("a", 3));
        assertThat(target.processFaults).containsExactly("KILL " + nodes, "RESTART_INTACT " + nodes);
        assertThat(history.getFirst().appliedFault().machines()).containsExactly(2, 3);
        assertThat(history.getFirst().appliedFault().voters()).containsExactly(2);
    }

    @Test
    void endsEachSlowdownAfterItsOwnDuration() {
        replayEvents(
                new WorkloadEvent.SlowDisk(0.0, "a", LEADER, 80, 1000),
                new WorkloadEvent.SlowDisk(100.0, "a", LEADER, 80, 2000),
                new WorkloadEvent.SlowProcessor(200.0, "a", new MachineSelector.Index(4), 0.25, 100),
                new Heal(400.0));

        assertThat(target.linkFaults)
                .extracting(faults -> faults.getSlowdown(new NodeId("a", 0)))
                .extracting(slowdown -> slowdown.syncMs() + " " + slowdown.processorFraction())
                .containsExactly("80.0 1.0", "80.0 1.0", "80.0 0.25", "80.0 1.0", "80.0 1.0", "80.0 1.0", "0.0 1.0");
    }

    @Test
    void followsAShedWithAnOffloadLinePerTask() {
        target.replies.add(new SiteReply.Shed(
                new ShedAnswer(List.of(createPlacement("x"), createRefusal().answer()))));

        List<HistoryLine> history = replayEvents(new Shed(5.0, "a", 3));

        assertThat(history)
                .extracting(line -> line.answer().outcome())
                .containsExactly(RequestOutcome.OK, RequestOutcome.PLACED, RequestOutcome.REFUSED);
        assertThat(history.get(1).event()).isEqualTo(new Offload(5.0, "x", "a"));
        assertThat(history)
                .extracting(HistoryLine::scheduledUs)
                .containsOnly(history.getFirst().scheduledUs());
    }

    @ParameterizedTest
    @CsvSource({
        "TASK_STATE_CANCELLING, CANCELLING",
        "TASK_STATE_CANCELLED, CANCELLED",
        "TASK_STATE_COMPLETED, COMPLETED"
    })
    void recordsTheStateThatACancelReports(TaskState state, RequestOutcome expectedOutcome) {
        SiteReply reply = new SiteReply.Cancellation(ApiConversions.toTaskStatus(
                TaskView.newBuilder().setState(state).build()));

        assertThat(reply.toHistoryAnswer(1).outcome()).isEqualTo(expectedOutcome);
    }

    @Test
    void sendsRequestsOnTimeWhileAFaultIsBeingApplied() {
        List<HistoryLine> history = replayEvents(
                createPreload("x"), new Kill(0.0, "a", new MachineSelector.Index(5)), new Offload(1.0, "x", "a"));

        HistoryLine kill = history.get(1);
        assertThat(kill.appliedFault())
                .isEqualTo(new HistoryLine.AppliedFault(
                        kill.scheduledUs() + FakeTarget.FAULT_DELAY_US, List.of(1, 5), true));
        assertThat(history.get(2).answer().answeredUs())
                .isEqualTo(history.get(2).scheduledUs());
    }

    @Test
    void restartsTheLeaderThatWasKilledAndResumesTheOneThatWasPaused() {
        target.leaders.addAll(Arrays.asList(2, null, null, 1));

        replayEvents(
                new Kill(0.0, "a", LEADER),
                new Pause(1.0, "a", LEADER),
                new Restart(2.0, "a", LEADER, DiskState.STALE),
                new Resume(3.0, "a", LEADER));

        assertThat(target.processFaults)
                .containsExactly("KILL [a/2]", "PAUSE [a/1]", "RESTART_STALE [a/2]", "RESUME [a/1]");
        assertThat(target.savedDisks).hasSize(4);
    }

    @Test
    void appliesFaultsOnlyToProcessesInASuitableState() {
        MachineSelector worker = new MachineSelector.Index(3);

        List<HistoryLine> history = replayEvents(
                new Kill(0.0, "a", worker),
                new Pause(1.0, "a", ALL),
                new Restart(2.0, "a", ALL, null),
                new Restart(3.0, "a", worker, DiskState.EMPTY));

        assertThat(target.processFaults)
                .containsExactly(
                        "KILL [a/3]",
                        "PAUSE [a/0, a/1, a/2]",
                        "RESTART_INTACT [a/3]",
                        "KILL [a/3]",
                        "RESTART_EMPTY [a/3]");
        assertThat(history.getFirst().appliedFault().wasVoter()).isFalse();
    }

    @Test
    void healsAfterAnIsolationThatWaitedForAnElection() {
        target.leaders.addAll(Arrays.asList(null, 1));

        List<HistoryLine> history = replayEvents(new Isolate(0.0, "a", LEADER), new Heal(1.0));

        assertThat(Json.toText(history.getLast())).contains("\"machines\":[]", "\"was_voter\":false");
        assertThat(target.linkFaults)
                .containsExactly(LinkFaults.NONE.withIsolation(List.of(new NodeId("a", 1))), LinkFaults.NONE);
    }

    private List<HistoryLine> replayEvents(WorkloadEvent... events) {
        List<HistoryLine> history = new ArrayList<>();
        new ScenarioReplay(Scenario.of(CITY, List.of(events)), timing, CITY.toDirectory(4), target)
                .start(history::addAll);
        while (!target.tasksByTime.isEmpty()) {
            var due = target.tasksByTime.pollFirstEntry();
            target.timeUs = due.getKey();
            due.getValue().forEach(Runnable::run);
        }
        return history;
    }

    private static Submit createPreload(String task) {
        return new Submit(null, task, "a", TaskKind.CHAT, "model", 1, 1, 1, 50, 60, null, null, null, null, null);
    }

    private static PlacementAnswer createPlacement(String task) {
        return PlacementAnswer.createStarted(task, "a", 0, 1, null, 0, 0, null);
    }

    private static SiteReply.Placement createRefusal() {
        return new SiteReply.Placement(PlacementAnswer.createRefused("y", 1, "no_capacity", null, List.of()));
    }

    /** Uses up {@code replies} and {@code leaders}, then places every task and reports node 0 as the leader. */
    private static final class FakeTarget implements ReplayTarget {
        static final long FAULT_DELAY_US = 300_000;

        final TreeMap<Long, List<Runnable>> tasksByTime = new TreeMap<>();
        final List<SiteReply> replies = new ArrayList<>();
        final List<TaskStatus> listedTasks = new ArrayList<>();
        final List<Integer> leaders = new ArrayList<>();
        final List<Request> requests = new ArrayList<>();
        final List<String> keys = new ArrayList<>();
        final List<String> processFaults = new ArrayList<>();
        final List<LinkFaults> linkFaults = new ArrayList<>();
        final List<NodeId> savedDisks = new ArrayList<>();
        long timeUs;

        @Override
        public long getTimeUs() {
            return timeUs;
        }

        @Override
        public void scheduleAt(long dueUs, Runnable task) {
            tasksByTime.computeIfAbsent(dueUs, _ -> new ArrayList<>()).add(task);
        }

        @Override
        public void sendRequest(Request request, String idempotencyKey, ObjLongConsumer<SiteReply> onReply) {
            requests.add(request);
            keys.add(idempotencyKey);
            SiteReply reply = replies.isEmpty() ? new SiteReply.Placement(createPlacement("x")) : replies.removeFirst();
            scheduleAt(timeUs, () -> onReply.accept(reply, timeUs));
        }

        @Override
        public void listTasks(String site, Consumer<List<TaskStatus>> onTasks) {
            onTasks.accept(listedTasks.isEmpty() ? List.of() : List.of(listedTasks.removeFirst()));
        }

        @Override
        public void findRoles(String site, Consumer<Roles> onRoles) {
            onRoles.accept(new Roles(leaders.isEmpty() ? Integer.valueOf(0) : leaders.removeFirst(), List.of(0, 1, 2)));
        }

        @Override
        public void saveDisks(List<NodeId> nodes, Runnable onSaved) {
            savedDisks.addAll(nodes);
            onSaved.run();
        }

        @Override
        public void applyProcessFault(ProcessFault fault, List<NodeId> nodes, Runnable onApplied) {
            processFaults.add(fault + " " + nodes);
            scheduleAt(timeUs + FAULT_DELAY_US, onApplied);
        }

        @Override
        public void applyLinkFaults(LinkFaults faults, Runnable onApplied) {
            linkFaults.add(faults);
            onApplied.run();
        }
    }
}
