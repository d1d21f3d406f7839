package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A first placement starts the cooldown unless it is at the task's origin. */
class FirstPlacementTest extends AbstractProtocolTest {
    private static final int COOLDOWN_MS = 5000;
    private static final int WORKER_MACHINE = 3;
    private static final SitePolicy WATERMARKS = new SitePolicy(0.8, 0.5, null, null, null, COOLDOWN_MS / 1e3, 1.0);

    private final SubmitTask.Builder submission = SubmitTask.newBuilder().setSpec(createTask(TASK));

    @BeforeEach
    void startCity() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 10, WATERMARKS))
                .addSite(createSiteWithOneWorker(HOST, 10))
                .startCity();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void taskPinnedToAnotherSiteStaysForTheCooldown(boolean machinePinned) {
        if (machinePinned) {
            submission.setMachine(WORKER_MACHINE);
        }
        submitTask(submission.setHost(HOST), HOST);

        assertReturnsAfterCooldown();
    }

    @Test
    void negotiatedTaskStaysForTheCooldownThroughAFailover() {
        city.submitTask(ORIGIN, createTask("filler").setAcceleratorSlots(10).setLatencyLimitMs(1));
        submitTask(submission, HOST);
        city.cancelTask(ORIGIN, "filler");
        city.getLeader(ORIGIN).kill();

        assertReturnsAfterCooldown();
    }

    @Test
    void taskPinnedAtItsOriginIsShedAtOnce() {
        submission.getSpecBuilder().setAcceleratorSlots(9);
        submitTask(submission.setHost(ORIGIN).setMachine(WORKER_MACHINE), ORIGIN);

        city.advanceMillis(1000);

        assertExecutionSites(TASK, ORIGIN, HOST);
    }

    private void submitTask(SubmitTask.Builder task, String expectedSite) {
        assertPlaced(
                sendRequest(ORIGIN, ClientRequest.newBuilder().setSubmit(task)).getAnswer(), expectedSite);
    }

    private void assertReturnsAfterCooldown() {
        city.advanceMillis(COOLDOWN_MS - 200);
        assertExecutionSites(TASK, HOST);

        city.advanceMillis(3000);
        assertExecutionSites(TASK, HOST, ORIGIN);
    }
}
