package io.edgebid.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A forced recovery of a host stops the guests of its surviving machine. */
class RecoveredHostReadinessTest extends AbstractRepairTest {
    /** {@code uptimeMs} varies the phase of the lease renewals. */
    @ParameterizedTest
    @CsvSource({"2000, 0", "2250, 0", "2500, 0", "2750, 0", "2000, 6000", "2500, 6000"})
    void guestIsNotReadyOnceItIsBeingStopped(int uptimeMs, int stopMs) {
        startCity(WITNESS);
        city.listNodes(HOST).forEach(node -> node.getProcessModel().setStopNanos(Timing.fromMillis(stopMs)));
        submitToHost();
        city.advanceMillis(uptimeMs);
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
        int machine = city.listExecutions(TASK).getLast().machine();
        city.getNode(HOST, (machine + 1) % 3).cutPower();
        city.getNode(HOST, (machine + 2) % 3).cutPower();

        AtomicBoolean recovered = new AtomicBoolean();
        city.getNode(HOST, machine).forceRecovery(_ -> recovered.set(true));
        // The new leader stops the guest at once.
        city.runUntil(recovered::get, 5000);
        city.advanceMillis(1500);

        assertThat(city.getTask(ORIGIN, TASK).getReady()).isFalse();
        city.advanceMillis(15_000);
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
    }
}
