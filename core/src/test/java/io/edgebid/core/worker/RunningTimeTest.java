package io.edgebid.core.worker;

import static io.edgebid.core.model.Timing.fromMillis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.Checkpoint;
import org.junit.jupiter.api.Test;

class RunningTimeTest {
    @Test
    void laterStateIsNewerAlthoughNoRunningTimeHasPassed() {
        RunningTime time =
                new RunningTime(Checkpoint.newBuilder().setElapsedMs(100).build(), /* fencingToken= */ 10_001);
        time.addTime(fromMillis(200));
        Checkpoint periodic = time.createCheckpoint(ByteString.copyFromUtf8("1"));

        Checkpoint last = time.createCheckpoint(ByteString.copyFromUtf8("2"));

        assertThat(periodic.getElapsedMs()).isEqualTo(300);
        assertThat(time.getElapsedMs()).isEqualTo(300);
        assertThat(Checkpoints.hasNewerState(last, periodic)).isTrue();
    }
}
