package io.edgebid.core.worker;

import static io.edgebid.core.model.Timing.fromMillis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.worker.TaskExecutor.Activity;
import org.junit.jupiter.api.Test;

class RunningTimeTest {
    @Test
    void laterStateIsNewerAlthoughLoadingTimeWasTakenBack() {
        RunningTime time =
                new RunningTime(Checkpoint.newBuilder().setElapsedMs(100).build());
        time.addTime(Activity.UNKNOWN, fromMillis(5000));
        Checkpoint loading = time.createCheckpoint(ByteString.copyFromUtf8("1"));

        time.addTime(Activity.WORKING, fromMillis(200));
        time.addTime(Activity.IDLE, fromMillis(700));

        assertThat(loading.getElapsedMs()).isEqualTo(5100);
        assertThat(time.getElapsedMs()).isEqualTo(300);
        assertThat(Checkpoints.hasNewerState(time.createCheckpoint(ByteString.copyFromUtf8("2")), loading))
                .isTrue();
    }
}
