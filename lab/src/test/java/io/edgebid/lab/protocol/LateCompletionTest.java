package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.LOAD_MILLIS;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.Transmission;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A task completes on a worker that stays isolated until its lease is over. */
class LateCompletionTest {
    private static final Predicate<Transmission> IS_COMPLETION =
            hasMessage(message -> message.getStatus().getPhase() == PlacementPhase.PLACEMENT_PHASE_COMPLETED);

    private final CityFixture city = CityFixture.builder()
            .addSite("origin", 3, 0)
            .addSite(AbstractProtocolTest.createSiteWithOneWorker("host", 1))
            .startCity();
    private final SimulatedNode worker = city.getNode("host", 3);

    @BeforeEach
    void isolateWorkerOfTask() {
        city.submitTask("origin", createTask("chat").setDurationMs(1000));
        city.advanceMillis(LOAD_MILLIS + 100);
        city.isolateNode(worker);
    }

    @Test
    void lostCompletionIsRepeated() {
        FrameCapture completions = healAndIntercept(IS_COMPLETION);
        city.advanceMillis(3000);
        completions.stopCapture();

        assertCompletedOnce();
    }

    @Test
    void lostAcknowledgementIsRepeated() {
        FrameCapture releases = healAndIntercept(hasMessage(SiteMessage::hasRelease));
        city.advanceMillis(3000);
        releases.stopCapture();

        assertCompletedOnce();
    }

    @Test
    void completionSurvivesAFailoverAtTheHost() {
        FrameCapture completions = healAndIntercept(IS_COMPLETION);
        city.getLeader("host").kill();
        completions.stopCapture();

        assertCompletedOnce();
    }

    @Test
    void completionSurvivesACrashOfItsWorker() {
        FrameCapture completions = healAndIntercept(IS_COMPLETION);
        worker.kill();
        completions.stopCapture();

        assertCompletedOnce();
    }

    @Test
    void completionSurvivesACrashOfTheHostThatStillHasItsReservation() {
        city.listNodes("origin").forEach(SimulatedNode::kill);
        healAndIntercept(IS_COMPLETION).stopCapture();
        city.listNodes("host").forEach(SimulatedNode::kill);

        city.listNodes("host").forEach(node -> node.restart(DiskState.INTACT));
        city.listNodes("origin").forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(6000);

        assertCompletedOnce();
    }

    @Test
    void completionOfAReservationThatIsBeingReleasedIsRelayed() {
        // The site lease ends during the outage, but the next leader counts the worker's lease from its own start.
        List<SimulatedNode> voters = city.listNodes("host").subList(0, 3);
        voters.forEach(SimulatedNode::kill);
        city.advanceMillis(12_000);
        FrameCapture releases = city.recordFrames(hasMessage(SiteMessage::hasRelease));
        voters.forEach(node -> node.restart(DiskState.INTACT));
        releases.awaitFrame();
        city.advanceMillis(50);

        city.healCuts();

        assertCompletedOnce();
    }

    @Test
    void removalOfTheOriginEndsTheRepetition() {
        city.advanceMillis(6000);
        city.listNodes("origin").forEach(SimulatedNode::kill);
        healAndIntercept(IS_COMPLETION).stopCapture();
        city.advanceMillis(30_000);

        city.callSite("host", ClientRequest.newBuilder().setRemoveSiteId("origin"));
        city.advanceMillis(1000);

        assertNoRepetition();
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a machine that is cut off looks the same before and after its task's completion",
            withExceptions = AssertionError.class)
    void taskIsNotRepeatedOnAFreeMachine() {
        CityFixture spacious = CityFixture.builder().addSite("origin", 4, 1).startCity();
        spacious.submitPinnedTask("origin", createTask("chat").setDurationMs(1000), 3);
        spacious.advanceMillis(LOAD_MILLIS + 100);

        spacious.isolateNode(spacious.getNode("origin", 3));
        spacious.advanceMillis(10_000);

        assertThat(spacious.listExecutions("chat")).hasSize(1);
    }

    private FrameCapture healAndIntercept(Predicate<Transmission> condition) {
        city.advanceMillis(6000);
        FrameCapture capture = city.interceptFrames(condition);
        city.healCuts();
        capture.awaitFrame();
        city.advanceMillis(50);
        return capture;
    }

    private void assertCompletedOnce() {
        city.advanceMillis(2000);
        assertThat(city.getTask("origin", "chat").getState()).isEqualTo(TaskState.TASK_STATE_COMPLETED);
        assertThat(city.listExecutions("chat")).hasSize(1);
        assertNoRepetition();
        city.assertSafety();
    }

    private void assertNoRepetition() {
        FrameCapture repetitions = city.recordFrames(IS_COMPLETION.or(sent ->
                sent.frame().getWorkerReport().getExecutionsList().stream().anyMatch(ExecutionStatus::hasAssignment)));
        city.advanceMillis(3000);
        assertThat(repetitions.listFrames()).isEmpty();
    }
}
