package io.edgebid.node.executor.resource;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.node.executor.resource.LaunchQueue.Permit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class LaunchQueueTest {
    private final Queue<Runnable> dispatches = new ArrayDeque<>();
    private final List<String> grants = new ArrayList<>();
    private long nowNanos;
    private final LaunchQueue queue = new LaunchQueue(2, dispatches::add, () -> nowNanos);

    @Test
    void grantsByPriorityAndThenInOrder() {
        requestPermit("low", 0);
        Permit first = requestPermit("first", 5);
        Permit cancelled = requestPermit("cancelled", 5);
        requestPermit("second", 5);
        Permit high = requestPermit("high", 9);
        runDispatches();
        assertThat(grants).containsExactly("high", "first");

        cancelled.release();
        high.release();
        high.release();
        runDispatches();
        assertThat(grants).containsExactly("high", "first", "second");

        first.release();
        runDispatches();
        assertThat(grants).endsWith("low");
    }

    @Test
    void takesOnlyTheLaunchesThatItCanBeginInThirtySeconds() {
        Permit measured = requestPermit("measured", 5);
        runDispatches();
        nowNanos += Timing.fromMillis(6000);
        measured.release();
        assertThat(queue.countSpareLaunches()).isEqualTo(Integer.MAX_VALUE);

        for (int index = 0; index < 5; index++) {
            requestPermit("burst", 5);
        }
        runDispatches();

        assertThat(queue.countSpareLaunches()).isEqualTo(2 * 30 / 6 - 3);
    }

    private Permit requestPermit(String name, int priority) {
        Permit permit = queue.requestPermit(priority);
        var _ = permit.getGrant().thenRun(() -> grants.add(name));
        return permit;
    }

    private void runDispatches() {
        while (!dispatches.isEmpty()) {
            dispatches.remove().run();
        }
    }
}
