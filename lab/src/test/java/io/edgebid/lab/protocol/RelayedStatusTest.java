package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.Transmission;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A host is lost while its origin is down, so that the origin learns only what the witnesses have kept. */
class RelayedStatusTest extends AbstractCheckpointTest {
    private static final List<String> WITNESSES = List.of("first", "second", "third");

    @ParameterizedTest
    @FieldSource("WITNESSES")
    void completionWithALargeStateSurvivesTheLossOfAnyWitness(String lostWitness) {
        stateSize = 20_000;
        startTaskAndStopOrigin(createTask(TASK).setDurationMs(15_000));
        // The host then learns of the completion only with its state, as from a process that exits by itself.
        city.interceptFrames(sent -> sent.frame().getWorkerReport().getExecutionsList().stream()
                .anyMatch(status ->
                        status.getCompleted() && status.getPhase() != ExecutionPhase.EXECUTION_PHASE_COMPLETED));
        city.runUntil(states.listExecutions(TASK).getFirst()::wasStopped, 15_000);
        city.advanceMillis(500);
        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        city.listNodes(lostWitness).forEach(SimulatedNode::cutPower);

        restartSite(ORIGIN);
        city.advanceMillis(30_000);

        assertExecutionSites(TASK, HOST);
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_COMPLETED);
    }

    @Test
    void witnessKeepsANewerStateWithTheSameRunningTime() {
        stateSize = 100;
        startTaskAndStopOrigin(createTask(TASK));
        city.interceptFrames(
                isFrom(HOST).and(hasMessage(SiteMessage::hasRelayedStatus)).and(sent -> {
                    deliverWithRunningTime(sent, 7000);
                    return true;
                }));
        city.advanceMillis(30_000);
        city.listNodes(HOST).forEach(SimulatedNode::cutPower);

        awaitNextExecution(() -> restartSite(ORIGIN), 30_000);

        assertAtMostTenSecondsLost(TASK);
    }

    private void startTaskAndStopOrigin(TaskSpec.Builder task) {
        CityFixture.Builder builder = CityFixture.builder().addSites(ORIGIN).addSite(createSiteWithOneWorker(HOST, 2));
        WITNESSES.forEach(witness -> builder.addSite(witness, 3, 0));
        startCity(builder);
        assertPlaced(submitToHost(ORIGIN, task, HOST), HOST);
        city.advanceMillis(6000);
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
    }

    /** A task's running time stands still while it is not ready, but its state may change. */
    private void deliverWithRunningTime(Transmission sent, long elapsedMs) {
        Frame.Builder frame = sent.frame().toBuilder();
        for (SiteMessage.Builder message : frame.getEnvelopeBuilder().getMessagesBuilderList()) {
            if (message.getRelayedStatus().hasStatus()) {
                message.getRelayedStatusBuilder()
                        .getStatusBuilder()
                        .getCheckpointBuilder()
                        .setElapsedMs(elapsedMs);
            }
        }
        Transmission changed = new Transmission(sent.sender(), sent.receiver(), frame.build());
        SimulatedCity simulation = city.getSimulation();
        simulation
                .getEvents()
                .schedule(Timing.fromMillis(5), () -> simulation.getNetwork().deliverFrame(changed));
    }
}
