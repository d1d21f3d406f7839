package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host frees the capacity that only an absent origin could use, and no other. */
class IdleReservationTest extends AbstractUpdateTest {
    IdleReservationTest() {
        stateSize = 100;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void preparedCapacityIsFreedAndTheMoveStaysPending(boolean paused) {
        startReadyTaskAt(ORIGIN, createTask(TASK));
        stallPreparations(60_000);
        String winner = city.awaitAnswer(startOffload(TASK, 600_000)).getSite();
        city.advanceMillis(20_000);
        assertCommittedTaskCount(winner, 1);

        if (paused) {
            city.listNodes(ORIGIN).forEach(SimulatedNode::pause);
        } else {
            city.partitionSites(ORIGIN);
        }
        city.advanceMillis(4500);
        assertCommittedTaskCount(winner, 0);

        stallPreparations(0);
        if (paused) {
            city.listNodes(ORIGIN).forEach(SimulatedNode::resume);
        }
        city.healCuts();
        city.advanceMillis(15_000);
        assertThat(city.listRunningSites(TASK)).singleElement().isNotEqualTo(ORIGIN);
    }

    @Test
    void suspendedSourceIsFreedAndKeepsItsState() {
        startReadyTaskAt(HOST, createTask(TASK));
        city.advanceMillis(3000);
        FrameCapture stops = city.interceptFrames(isFrom(HOST)
                .and(hasMessage(
                        message -> message.getStatus().getPhase() == PlacementPhase.PLACEMENT_PHASE_SUSPENDED)));
        var _ = startOffload(TASK, 0);
        stops.awaitFrame();
        city.listNodes(ORIGIN).forEach(SimulatedNode::kill);
        stops.stopCapture();

        city.advanceMillis(10_500);
        assertCommittedTaskCount(HOST, 0);

        restartSite(ORIGIN);
        awaitReady(TASK);
        assertNoStateLost(TASK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void guestIsFreedOnlyIfItsLeaseIsOver(boolean originLeaseRequired) {
        startReadyTaskAt(HOST, createTask(TASK).setOriginLeaseRequired(originLeaseRequired));
        city.listNodes(ORIGIN).forEach(SimulatedNode::kill);

        city.advanceMillis(10_500);
        assertCommittedTaskCount(HOST, originLeaseRequired ? 0 : 1);

        restartSite(ORIGIN);
        awaitReady(TASK);
        assertThat(city.listExecutions(TASK)).hasSize(originLeaseRequired ? 2 : 1);
    }

    /** The checker would get no fault history, and so take a task that waits for its origin for lost. */
    @Override
    @AfterEach
    void checkPromises() {
        city.assertSafety();
    }
}
