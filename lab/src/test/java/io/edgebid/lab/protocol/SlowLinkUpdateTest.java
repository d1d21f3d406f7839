package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.SubmitTask;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A link above the latency limit moves the running version, and never advances the cutover of an update. */
class SlowLinkUpdateTest extends AbstractUpdateTest {
    @BeforeEach
    void startGuest() {
        startReadyTaskAt(HOST, createTask(TASK).setLatencyLimitMs(50));
    }

    @Test
    void updateThatRaisesTheLimitIsPrepared() {
        List.of(ORIGIN, SPARE)
                .forEach(site ->
                        city.sendDrainRequest(site, DrainRequest.newBuilder().setDraining(true)));
        city.setRoundTrip(ORIGIN, HOST, 80);
        city.advanceMillis(20_000);
        stallPreparations(25_000);

        assertPreparing(putTask(createTask(TASK).setModel("other").setLatencyLimitMs(150)), HOST);
        city.advanceMillis(20_000);

        assertExecutionSites(TASK, HOST);
        assertThat(awaitGapMillis(1, 10_000)).isLessThan(MAX_TRANSFER_GAP_MILLIS);
    }

    @Test
    void runningVersionLeavesTheSlowLinkDuringAnUpdate() {
        stallPreparations(60_000);
        assertPreparing(
                putTask(SubmitTask.newBuilder()
                        .setSpec(createTask(TASK).setModel("other").setLatencyLimitMs(50))
                        .setHost(SPARE)),
                SPARE);
        stallPreparations(0);

        city.setRoundTrip(ORIGIN, HOST, 80);
        city.advanceMillis(40_000);

        assertExecutionSites(TASK, HOST, ORIGIN, SPARE);
        assertThat(getTask().getSpec().getModel()).isEqualTo("other");
        assertThat(describeMoveEvents()).noneMatch(event -> event.endsWith("forced"));
    }
}
