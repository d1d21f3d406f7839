package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.RefusalReason;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site of ten returns from a power cut without two of its voters, and with one stale disk. No other site can take a task. */
class PowerCutTest extends AbstractProtocolTest {
    private static final int TASK_COUNT = 12;

    private List<SimulatedNode> returningNodes;

    @BeforeEach
    void cutPower() {
        city = CityFixture.builder().addSite(ORIGIN, 10, 4).startCity();
        List<SimulatedNode> nodes = city.listNodes(ORIGIN);
        nodes.get(2).backUpDisk();
        placeTasks(ORIGIN, "earlier", TASK_COUNT, ORIGIN);
        nodes.forEach(SimulatedNode::cutPower);
        city.advanceMillis(10_000);
        returningNodes = nodes.subList(2, nodes.size());
    }

    private void restartNodes(List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.restart(node.getId().index() == 2 ? DiskState.STALE : DiskState.INTACT));
    }

    @Test
    void earlierLeasesCountFromTheStartOfTheProcesses() {
        restartNodes(returningNodes);
        city.advanceMillis(3300);
        double startMillis = city.getTimeMillis();

        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);

        assertThat(city.getTimeMillis() - startMillis).isLessThan(100);
        city.advanceMillis(3000);
        createIds("earlier", TASK_COUNT).forEach(id -> assertRunningAt(id, ORIGIN));
    }

    @Test
    void submissionWaitsForTheEarlierLeasesToEnd() {
        restartNodes(returningNodes);
        city.advanceMillis(2400);

        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
    }

    @Test
    void submissionThatCannotWaitIsNotToldThatTheSiteIsFull() {
        restartNodes(returningNodes);
        city.runUntil(() -> city.getSimulation().findLeader(ORIGIN).isPresent(), 3000);

        assertRefused(city.submitTask(ORIGIN, createTask(TASK)), RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED);
    }
}
