package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_REFUSED;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_CAPACITY;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.BlockedTaskView;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.DrainView;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Draining a machine or a site. */
class DrainTest extends AbstractProtocolTest {
    @BeforeEach
    void startCity() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 1).addSite(HOST, 3, 1).startCity();
    }

    @Test
    void machineDrainPrefersAnotherMachineOfTheSite() {
        city.submitPinnedTask(ORIGIN, createTask(TASK), 1);

        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setMachine(1).setDraining(true));
        city.advanceMillis(2000);

        assertExecutionSites(TASK, ORIGIN, ORIGIN);
        assertThat(city.getTask(ORIGIN, TASK).getMachine()).isNotEqualTo(1);
        assertThat(city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setMachine(1)))
                .isEqualTo(DrainView.newBuilder().setDraining(true).build());
        assertThat(city.submitPinnedTask(ORIGIN, createTask("pinned"), 1).getOutcome())
                .isEqualTo(OUTCOME_REFUSED);

        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setMachine(1).setDraining(false));

        assertPlaced(city.submitPinnedTask(ORIGIN, createTask("pinned"), 1), ORIGIN);
    }

    @Test
    void removedMachineIsNotListedAsDraining() {
        city = CityFixture.builder().addSite(ORIGIN, 5, 1).startCity();
        for (int machine : List.of(3, 4)) {
            city.sendDrainRequest(
                    ORIGIN, DrainRequest.newBuilder().setMachine(machine).setDraining(true));
        }
        city.getNode(ORIGIN, 4).cutPower();
        Site site = city.getSimulation().getDirectory().getSite(ORIGIN);
        Directory smaller = new Directory(List.of(new Site(
                ORIGIN, site.district(), site.uplinkMbps(), site.machines().subList(0, 4))));

        city.listNodes(ORIGIN).stream().limit(4).forEach(node -> node.replaceDirectory(smaller));
        city.advanceMillis(2000);

        assertThat(city.getSite(ORIGIN).getDrainState().getMachinesList()).containsExactly(3);
    }

    @Test
    void siteDrainMovesOwnAndHostedTasksAndSurvivesARestart() {
        city.submitTask(HOST, createTask("own"));
        city.submitTask(ORIGIN, createTask(TASK));
        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);

        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(true));
        restartSite(HOST);
        city.advanceMillis(15_000);

        assertCommittedTaskCount(HOST, 0);
        assertRunningAt(TASK, ORIGIN);
        assertThat(city.listRunningSites("own")).containsExactly(ORIGIN);
        assertPlaced(city.submitTask(HOST, createTask("new")), ORIGIN);
    }

    @Test
    void drainWithEveryNeighborFullInterruptsNothingAndListsWhatCannotMove() {
        placeTasks(ORIGIN, TASK, 3, ORIGIN);
        placeTasks(HOST, "own", 3, HOST);

        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(20_000);

        for (String id : createIds(TASK, 3)) {
            assertThat(city.listExecutions(id))
                    .extracting(Execution::site, Execution::stopReason)
                    .containsExactly(tuple(ORIGIN, null));
        }
        assertThat(city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder()).getBlockedTasksList())
                .allMatch(task -> task.getReason() == REFUSAL_REASON_NO_CAPACITY)
                .extracting(BlockedTaskView::getTaskId)
                .containsExactlyInAnyOrderElementsOf(createIds(TASK, 3));

        city.cancelTask(HOST, "own-0");
        city.advanceMillis(10_000);

        assertThat(city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder()))
                .extracting(DrainView::getRemainingTaskCount, DrainView::getBlockedTaskCount)
                .containsExactly(2, 2);
    }
}
