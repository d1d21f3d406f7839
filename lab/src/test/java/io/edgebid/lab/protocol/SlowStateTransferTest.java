package io.edgebid.lab.protocol;

import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.Transmission;
import org.junit.jupiter.api.Test;

/** A task's large state changes faster than it travels from its origin to the winner of its move. */
class SlowStateTransferTest extends AbstractCutoverTest {
    private double nextChunkMillis;

    @Test
    void preparationEndsBeforeItsDeadline() {
        startCity(CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 0, NO_CACHE))
                .addSite(createColdSite(HOST))
                .addSite(createColdSite(SPARE)));
        assertPlaced(submitToHost(ORIGIN, createCamera(), HOST), HOST);
        awaitReady(TASK);
        city.advanceMillis(6000);
        city.interceptFrames(
                CityFixture.isTo(SPARE).and(CityFixture.isFrom(ORIGIN)).and(this::isOverRate));
        assertPreparing(city.awaitAnswer(startOffload(TASK, 600_000)), SPARE);

        // A new leader sends the state to a winner that would otherwise get it only at the cutover.
        awaitNextExecution(city.getLeader(ORIGIN)::kill, 90_000);

        assertNoStateLost(TASK);
    }

    /** A state then needs over 10 s, and the task reports one every 4 s. */
    private boolean isOverRate(Transmission sent) {
        if (!isChunk(sent) || city.getTimeMillis() < nextChunkMillis) {
            return isChunk(sent);
        }
        nextChunkMillis = city.getTimeMillis()
                + 1000.0 * sent.frame().getBlobTransfer().getChunk().getData().size() / 100_000;
        return false;
    }
}
