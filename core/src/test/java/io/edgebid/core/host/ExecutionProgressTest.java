package io.edgebid.core.host;

import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_READY;
import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_STARTED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.health.Uptime;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExecutionProgressTest {
    @Test
    void delayedStatusCannotMakeAnExecutionReadyAgain() {
        ExecutionProgress unhealthy = ExecutionProgress.of(createStatus(2, EXECUTION_PHASE_STARTED, 900));

        assertThat(unhealthy.advance(createStatus(1, EXECUTION_PHASE_READY, 900)))
                .isNull();
    }

    @Test
    void uptimeCountsFromFirstReadiness() {
        ExecutionProgress progress = ExecutionProgress.of(createStatus(0, EXECUTION_PHASE_STARTED, 100));
        for (long elapsedMs : List.of(1000L, 1500L)) {
            progress = requireNonNull(progress.advance(createStatus(1, EXECUTION_PHASE_READY, elapsedMs)));
        }

        assertThat(progress.getUptime()).isEqualTo(new Uptime(true, false, 500));
    }

    private static ExecutionStatus createStatus(long revision, ExecutionPhase phase, long elapsedMs) {
        return ExecutionStatus.newBuilder()
                .setRevision(revision)
                .setPhase(phase)
                .setCheckpoint(Checkpoint.newBuilder().setElapsedMs(elapsedMs))
                .build();
    }
}
