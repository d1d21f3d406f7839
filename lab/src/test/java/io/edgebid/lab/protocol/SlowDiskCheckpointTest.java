package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BlobReport;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.StoreBlobResult;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.SimulationListener;
import io.edgebid.lab.simulation.StateRecorder.RecordedExecution;
import io.edgebid.lab.simulation.Transmission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One stalled or slow disk delays no large checkpoint, not even those of its own machine's tasks. */
class SlowDiskCheckpointTest extends AbstractCheckpointTest {
    private static final long STALL_NANOS = Timing.fromMillis(120_000);

    @BeforeEach
    void useSmallBlobs() {
        stateSize = 8192;
    }

    @Test
    void resetOfAMachineWithAStalledDiskLosesAtMostTenSeconds() {
        startCity(CityFixture.builder().addSite(ORIGIN, 4, 1));
        city.submitPinnedTask(ORIGIN, createTask(TASK), WORKER);
        city.advanceMillis(6000);
        city.getNode(ORIGIN, WORKER).stallDisk(STALL_NANOS);
        city.advanceMillis(40_000);

        awaitNextExecution(city.getNode(ORIGIN, WORKER)::cutPower, 4000);

        assertAtMostTenSecondsLost(TASK);
    }

    @Test
    void taskMovesOffAMachineWithAStalledDiskAndBack() {
        startTaskAtOrigin();
        city.getNode(ORIGIN, WORKER).stallDisk(STALL_NANOS);
        city.advanceMillis(20_000);

        awaitNextExecution(() -> city.offloadTask(ORIGIN, TASK), 2000);
        city.advanceMillis(1000);
        awaitNextExecution(() -> city.recallTask(ORIGIN, TASK), 2000);

        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        assertNoStateLost(TASK);
    }

    /** An origin without requests writes nothing to its log, so its leader does not hand over. */
    @Test
    @BlobRoute
    void idleOriginWhoseLeaderHasAStalledDiskKeepsCopyingCheckpoints() {
        startTaskAtOrigin();
        awaitNextExecution(() -> city.offloadTask(ORIGIN, TASK), 2000);
        city.advanceMillis(10_000);
        stallBlobWrites(city.getLeader(ORIGIN));
        city.advanceMillis(30_000);

        awaitNextExecution(() -> city.listNodes(HOST).forEach(SimulatedNode::cutPower), 15_000);

        assertAtMostTenSecondsLost(TASK);
    }

    @Test
    void slowVoterDoesNotDelayTheCheckpointsOfOtherMachines() {
        startCity(CityFixture.builder().addSite(ORIGIN, 5, 100));
        SimulatedNode slow = findFollower();
        List<String> taskIds = submitTasks(240, slow);
        city.delaySyncs(slow, 300);
        city.advanceMillis(40_000);

        assertRestartsWithinFourSeconds(taskIds, city.getNode(ORIGIN, 4)).forEach(this::assertAtMostTenSecondsLost);
    }

    @Test
    void tasksRestartOnASlowVoterWithinFourSeconds() {
        startCity(CityFixture.builder().addSite(ORIGIN, 5, 25));
        SimulatedNode slow = findFollower();
        List<String> taskIds = submitTasks(100, slow);
        city.delaySyncs(slow, 300);
        city.advanceMillis(30_000);

        assertThat(assertRestartsWithinFourSeconds(taskIds, city.getNode(ORIGIN, 4)))
                .hasSize(25);
    }

    /** As a voter does whose queue of fetches is full. */
    @Test
    @BlobRoute
    void oneVoterThatFailsEveryCopyStopsNoCheckpoint() {
        startCity(CityFixture.builder().addSite(ORIGIN, 4, 1));
        SimulatedNode failing = findFollower();
        city.interceptFrames(sent -> {
            if (!sent.receiver().equals(failing.getId())
                    || !sent.frame().getBlobCommand().hasStore()) {
                return false;
            }
            StoreBlobResult.Builder failure = StoreBlobResult.newBuilder()
                    .setCopyId(sent.frame().getBlobCommand().getStore().getCopyId());
            Frame reply = Frame.newBuilder()
                    .setBlobReport(BlobReport.newBuilder().setStoreResult(failure))
                    .build();
            city.getSimulation()
                    .getEvents()
                    .schedule(
                            0,
                            () -> city.getSimulation()
                                    .getNetwork()
                                    .deliverFrame(new Transmission(sent.receiver(), sent.sender(), reply)));
            return true;
        });
        city.submitPinnedTask(ORIGIN, createTask(TASK), WORKER);
        city.advanceMillis(30_000);

        awaitNextExecution(city.getNode(ORIGIN, WORKER)::cutPower, 4000);

        assertAtMostTenSecondsLost(TASK);
    }

    @Test
    void statesThatNoVoterCanFetchShowACheckpointErrorUntilOneIsStored() {
        startTaskAtOrigin();
        city.getNode(ORIGIN, WORKER).stallDisk(STALL_NANOS);
        city.advanceMillis(30_000);
        assertThat(listEventKinds(TASK)).doesNotContain(EventKind.EVENT_KIND_CHECKPOINT_DROPPED);

        CityFixture.FrameCapture chunks = city.interceptFrames(AbstractCheckpointTest::isChunk);
        chunks.awaitFrame();
        city.advanceMillis(7500);
        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).contains("has not stored");

        chunks.stopCapture();
        city.advanceMillis(6000);
        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).isEmpty();
    }

    @Test
    void backupOfAStoppedVoterWithASlowDiskHasEveryState() throws IOException {
        assertCompleteBackup(slow -> {
            slow.shutDown();
            city.runUntil(() -> !slow.isAlive(), 60_000);
        });
    }

    @Test
    void snapshotOfARunningVoterWithASlowDiskHasStatesFromAfterItBecameSlow() throws IOException {
        for (String id : assertCompleteBackup(_ -> city.advanceMillis(270_000))) {
            List<RecordedExecution> executions = states.listExecutions(id);
            assertThat(readResultCount(executions.getLast().getInitialState()))
                    .isGreaterThan(readResultCount(executions.getFirst().getLastState()) / 2);
        }
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a large state is committed before the third voter has written its file",
            withExceptions = AssertionError.class)
    @BlobRoute
    void snapshotOfAVoterThatWasSlowBeforeTheFirstStatesHasEveryState() throws IOException {
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 12));
        SimulatedNode slow = findFollower();
        city.delaySyncs(slow, 3000);
        List<String> taskIds = submitTasks(12, slow);
        city.advanceMillis(6000);

        assertCompleteRestore(slow, taskIds);
    }

    /** The removal, an optional step of a restore, makes the host drop its own copies. */
    @Test
    void backupOfARunningVoterWithASlowDiskHasTheStatesOfTasksAtAnotherSite() throws IOException {
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 12).addSite(HOST, 3, 12));
        SimulatedNode slow = findFollower();
        List<String> taskIds = submitTasks(12, slow);
        taskIds.forEach(id -> city.offloadTask(ORIGIN, id));
        city.advanceMillis(12_000);
        taskIds.forEach(id -> assertThat(city.listRunningSites(id)).containsExactly(HOST));
        city.delaySyncs(slow, 1500);
        city.advanceMillis(30_000);
        long oldestNanos = city.getSimulation().getEvents().getNowNanos() - Timing.fromMillis(10_000);
        List<Long> missingCounts = new ArrayList<>();
        slow.backUpRunningNode(missingCounts::add);
        city.runUntil(() -> !missingCounts.isEmpty(), 30_000);
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.advanceMillis(8000);
        city.callSite(HOST, ClientRequest.newBuilder().setRemoveSiteId(ORIGIN));
        city.advanceMillis(10_000);

        assertRestoredStates(slow, taskIds, 3);

        assertThat(missingCounts).containsExactly(0L);
        for (String id : taskIds) {
            List<RecordedExecution> executions = states.listExecutions(id);
            assertThat(readResultCount(executions.get(2).getInitialState()))
                    .isGreaterThanOrEqualTo(readResultCount(executions.get(1).getStateAt(oldestNanos)));
        }
    }

    private List<String> assertCompleteBackup(Consumer<SimulatedNode> prepareBackup) throws IOException {
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 12));
        SimulatedNode slow = findFollower();
        List<String> taskIds = submitTasks(12, slow);
        city.delaySyncs(slow, 1500);
        city.advanceMillis(30_000);
        prepareBackup.accept(slow);
        assertCompleteRestore(slow, taskIds);
        return taskIds;
    }

    private void assertCompleteRestore(SimulatedNode slow, List<String> taskIds) throws IOException {
        slow.backUpDisk();
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);

        assertRestoredStates(slow, taskIds, 2);
    }

    private void assertRestoredStates(SimulatedNode slow, List<String> taskIds, int executionCount) throws IOException {
        city.delaySyncs(slow, 1);
        slow.restoreBackup();
        city.listNodes(ORIGIN).stream()
                .filter(node -> !node.equals(slow))
                .forEach(node -> node.restart(DiskState.EMPTY));

        city.runUntil(
                () -> taskIds.stream().allMatch(id -> states.listExecutions(id).size() >= executionCount), 90_000);
        assertThat(taskIds)
                .allSatisfy(id -> assertThat(states.listExecutions(id)
                                .getLast()
                                .getInitialState()
                                .size())
                        .isEqualTo(stateSize));
    }

    @Test
    @BlobRoute
    void guestShowsACheckpointErrorWhileTwoVotersOfItsHostCannotStoreItsStates() {
        startTaskAtOrigin();
        awaitNextExecution(() -> city.offloadTask(ORIGIN, TASK), 2000);
        city.advanceMillis(6000);
        assertThat(hasReportedLoss(TASK)).isFalse();

        city.listNodes(HOST).subList(0, 2).forEach(this::stallBlobWrites);
        city.advanceMillis(12_000);

        assertThat(city.getTask(ORIGIN, TASK).getCheckpointError()).contains("has not stored");
    }

    /** Spreads the tasks over the origin's other machines. */
    private List<String> submitTasks(int count, SimulatedNode excluded) {
        List<SimulatedNode> nodes = new ArrayList<>(city.listNodes(ORIGIN));
        nodes.remove(excluded);
        List<String> taskIds = createIds("camera", count);
        for (int index = 0; index < count; index++) {
            assertPlaced(
                    city.submitPinnedTask(
                            ORIGIN,
                            createTask(taskIds.get(index)).setMemoryMib(1).setUplinkMbps(1),
                            nodes.get(index % nodes.size()).getId().index()),
                    ORIGIN);
        }
        city.advanceMillis(6000);
        return taskIds;
    }

    /** Returns the ids of the tasks that ran on {@code node}. */
    private List<String> assertRestartsWithinFourSeconds(List<String> taskIds, SimulatedNode node) {
        List<String> lostIds = taskIds.stream()
                .filter(id ->
                        city.getTask(ORIGIN, id).getMachine() == node.getId().index())
                .toList();
        node.cutPower();
        city.advanceMillis(4000);
        assertThat(lostIds)
                .isNotEmpty()
                .allSatisfy(id -> assertThat(states.listExecutions(id)).hasSize(2));
        return lostIds;
    }

    /** Only a blob's write syncs the directory, so the node's log is not affected and it keeps its role. */
    private void stallBlobWrites(SimulatedNode node) {
        city.getSimulation().addListener(new SimulationListener() {
            @Override
            public void onDiskOperation(NodeId id, MemoryDisk.Operation operation, boolean completed) {
                if (id.equals(node.getId()) && operation == MemoryDisk.Operation.SYNC_DIRECTORY) {
                    node.stallDisk(completed ? 0 : STALL_NANOS);
                }
            }
        });
    }
}
