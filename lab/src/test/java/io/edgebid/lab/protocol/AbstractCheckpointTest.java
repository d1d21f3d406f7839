package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.EventKind;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.StateRecorder;
import io.edgebid.lab.simulation.StateRecorder.RecordedExecution;
import io.edgebid.lab.simulation.Transmission;
import io.edgebid.node.executor.SimulatedStates;
import io.edgebid.node.platform.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;

/** A city whose tasks report their state periodically, and assertions on the state that they continue from. */
abstract class AbstractCheckpointTest extends AbstractLongStopTest {
    StateRecorder states;
    int stateSize = Checkpoints.MAX_STATE_BYTES;

    private boolean usesBlobs;

    @BeforeEach
    void chooseRoute(TestInfo test) {
        usesBlobs = test.getTags().contains(BlobRoute.TAG);
    }

    void startCity(CityFixture.Builder builder) {
        city = (usesBlobs ? builder.setStateStores(_ -> false) : builder).startCity();
        states = new StateRecorder(city.getSimulation(), (_, _) -> stateSize);
    }

    /** Starts an origin and a host that run their tasks on machine {@link #WORKER}, and runs a task at the origin. */
    void startTaskAtOrigin() {
        startCity(CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 4))
                .addSite(createSiteWithOneWorker(HOST, 4)));
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
        city.advanceMillis(6000);
    }

    /** Advances time until the task has started once more than it has now, and returns that execution. */
    RecordedExecution awaitNextExecution(Runnable cause, double timeoutMillis) {
        int count = states.listExecutions(TASK).size();
        cause.run();
        city.runUntil(() -> states.listExecutions(TASK).size() > count, timeoutMillis);
        return states.listExecutions(TASK).getLast();
    }

    /** Asserts that each execution of the task started from the very bytes with which the previous one ended. */
    void assertNoStateLost(String taskId) {
        List<RecordedExecution> executions = states.listExecutions(taskId);
        for (int index = 1; index < executions.size(); index++) {
            ByteString expected = executions.get(index - 1).getLastState();
            ByteString actual = executions.get(index).getInitialState();
            assertThat(readResultCount(actual)).isPositive().isEqualTo(readResultCount(expected));
            assertThat(actual.equals(expected)).as("equal bytes").isTrue();
        }
    }

    /** Asserts that the last execution started from a state that the one before it had at most 10 s before its end. */
    void assertAtMostTenSecondsLost(String taskId) {
        List<RecordedExecution> executions = states.listExecutions(taskId);
        RecordedExecution lost = executions.get(executions.size() - 2);
        long oldestCount = readResultCount(lost.getStateAt(lost.getLastWorkNanos() - Timing.fromMillis(10_000)));
        assertThat(oldestCount).isGreaterThan(readResultCount(lost.getInitialState()));
        assertThat(readResultCount(executions.getLast().getInitialState())).isGreaterThanOrEqualTo(oldestCount);
        assertThat(executions.getLast().getInitialState().size()).isEqualTo(stateSize);
    }

    /** Makes the task keep its current state, and advances time until no disk has an earlier one. */
    void freezeState() {
        stateSize = 0;
        city.advanceMillis(12_000);
    }

    SimulatedNode findFollower() {
        return city.listNodes(ORIGIN).stream()
                .filter(node -> node.getStatus().voter() && !node.getStatus().leader())
                .findFirst()
                .orElseThrow();
    }

    static boolean isChunk(Transmission sent) {
        return sent.frame().getBlobTransfer().hasChunk()
                || sent.frame().getStateTransfer().hasChunks();
    }

    static long readResultCount(ByteString state) {
        return SimulatedStates.readResultCount(state).orElse(0);
    }

    static List<String> listBlobFiles(SimulatedNode node) {
        return node.getDisk().listFiles().stream()
                .filter(name -> name.startsWith("blob-"))
                .toList();
    }

    /** Returns the size of the file in which the node's state store has its chunks. */
    static int measureStoreBytes(SimulatedNode node) {
        try (Disk.File file = node.getDisk().openFile("states")) {
            return file.readAll().length;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Changes one byte of each chunk in the node's state store. */
    static void corruptStore(SimulatedNode node) throws IOException {
        try (Disk.File file = node.getDisk().openFile("states")) {
            byte[] content = file.readAll();
            for (int offset = 0; offset < content.length; offset += 4096) {
                content[offset] ^= 1;
            }
            file.write(0, content);
        }
    }

    static void corruptBlobs(SimulatedNode node) throws IOException {
        for (String name : listBlobFiles(node)) {
            try (Disk.File file = node.getDisk().openFile(name)) {
                file.write(1000, new byte[] {(byte) ~file.readAll()[1000]});
            }
        }
    }

    /** Returns whether the task has ever had a checkpoint error, which its next checkpoint may have cleared. */
    boolean hasReportedLoss(String taskId) {
        return listEventKinds(taskId).contains(EventKind.EVENT_KIND_CHECKPOINT_DROPPED);
    }

    void shutDown(SimulatedNode node) {
        node.shutDown();
        city.runUntil(() -> !node.isAlive(), 60_000);
    }
}
