package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.lab.emulation.Slowdown;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A machine that is short of processor time gets tasks only as a last resort. */
class StarvedWorkerTest extends AbstractProtocolTest {
    private static final int SLOT_COUNT = 4;

    /** The best fit, since it has the only task. */
    private SimulatedNode worker;

    private int machine;

    @BeforeEach
    void startCity() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 1)
                .addSite(HOST, 4, SLOT_COUNT)
                .startCity();
        machine = 3;
        worker = city.getNode(HOST, machine);
        assertPlaced(city.submitPinnedTask(HOST, createTask("first"), machine), HOST);
    }

    @Test
    void placesTasksOnOtherMachinesUntilItRecovers() {
        slowDown(0.2, List.of(worker));
        assertThat(submitTask("second").getMachine()).isNotEqualTo(machine);
        city.cancelTask(HOST, "second");

        slowDown(1, List.of(worker));
        assertThat(submitTask("third").getMachine()).isEqualTo(machine);
    }

    @Test
    void declinesAWorkingTaskButTakesOneThatRunsNowhere() {
        for (int index = 0; index < 3; index++) {
            assertPlaced(city.submitPinnedTask(ORIGIN, createTask(TASK + index), index), ORIGIN);
        }
        slowDown(0.2, List.of(worker));
        placeTasks(HOST, "filler", 3 * SLOT_COUNT, HOST);

        assertRefused(city.offloadTask(ORIGIN, TASK + 0), RefusalReason.REFUSAL_REASON_NO_CAPACITY);
        assertThat(submitTask("last").getMachine()).isEqualTo(machine);
    }

    @Test
    void restartsItsTaskElsewhereAfterALostLease() {
        slowDown(0.2, List.of(worker));
        var commands = city.interceptFrames(sent -> sent.receiver().equals(worker.getId())
                && (sent.frame().hasWorkerCommand() || sent.frame().hasExtension()));
        city.runUntil(() -> city.listRunningSites("first").isEmpty(), 5000);
        commands.stopCapture();
        city.runUntil(() -> !city.listRunningSites("first").isEmpty(), 5000);

        assertThat(city.getTask(HOST, "first").getMachine()).isNotEqualTo(machine);
    }

    @Test
    void usesEveryMachineIfAllAreStarved() {
        slowDown(0.2, city.listNodes(HOST));

        assertThat(submitTask("second").getMachine()).isEqualTo(machine);
    }

    @Test
    void ignoresASinglePause() {
        worker.pause();
        city.advanceMillis(600);
        worker.resume();
        city.advanceMillis(700);

        assertThat(submitTask("second").getMachine()).isEqualTo(machine);
    }

    private Answer submitTask(String id) {
        Answer answer = city.submitTask(HOST, createTask(id));
        assertPlaced(answer, HOST);
        return answer;
    }

    private void slowDown(double fraction, List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.setSlowdown(new Slowdown(node.getId(), 0, fraction)));
        city.advanceMillis(2000);
    }
}
