package io.edgebid.node.executor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskOutputTest {
    private final List<String> log = new ArrayList<>();
    private final TaskOutput output = new TaskOutput("host:7500", log::add);

    @Test
    void keepsTheLastCheckpointThatIsWholeAndWithinTheLimit() {
        String largest = "é".repeat(Checkpoints.MAX_STATE_BYTES / 2);
        readReports("edgebid:checkpoint " + largest + "\nedgebid:checkpoint x" + largest + "\nedgebid:checkpoint torn");

        assertThat(output.getState().toStringUtf8()).isEqualTo(largest);
        assertThat(log.getFirst()).isEqualTo(Checkpoints.TOO_LARGE_ERROR);
        assertThat(output.getCheckpointError()).contains("no line terminator");
    }

    @Test
    void dropsACheckpointThatIsNotUtf8() {
        output.readLines(
                ByteString.copyFrom("edgebid:checkpoint old\nedgebid:checkpoint é\n", ISO_8859_1)
                        .newInput(),
                true);

        assertThat(output.getState().toStringUtf8()).isEqualTo("old");
        assertThat(output.getCheckpointError()).contains("not valid UTF-8");
    }

    @Test
    void takesTheEndpointOfTheFirstValidReadyReport() {
        output.readLines(
                ByteString.copyFromUtf8("edgebid:ready standard-error\n").newInput(), false);
        readReports("edgebid:ready two words\n");
        assertThat(output.getEndpoint()).isEqualTo("host:7500");

        readReports("edgebid:ready rtsp://host/first\r\nedgebid:ready rtsp://host/second\n");
        assertThat(output.getEndpoint()).isEqualTo("rtsp://host/first");
    }

    @Test
    void boundsTheLogAndStillReadsReports() {
        readReports(("x".repeat(20_000) + "\n").repeat(200) + "edgebid:completed\n");

        assertThat(log).hasSize(101).allMatch(line -> line.length() <= 1000);
        assertThat(output.isCompleted()).isTrue();
    }

    private void readReports(String text) {
        output.readLines(ByteString.copyFromUtf8(text).newInput(), true);
    }
}
