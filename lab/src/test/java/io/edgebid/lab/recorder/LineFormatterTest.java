package io.edgebid.lab.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.json.Json;
import io.edgebid.core.ledger.CapacityChange.Kind;
import io.edgebid.lab.recorder.ExecutionLine.Event;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

class LineFormatterTest {
    private static final String TASK_ID = "caméra \"7\"\\\n\u0001";

    private final LineFormatter formatter = new LineFormatter();

    @Test
    void formatsExecutionsAsTheMapperDoes() {
        for (ExecutionLine line : List.of(
                new ExecutionLine(1, Event.START, TASK_ID, "origin", "host", 3, Long.MAX_VALUE, null),
                ExecutionLine.ofModel(1, Event.MODEL_LOADED, "host", 3, TASK_ID, 4096),
                new ExecutionLine(1, Event.START, TASK_ID, "origin", "host", 3, 4L, null).withState(9, false),
                new ExecutionLine(2, Event.STEP, null, null, null, null, null, null),
                new ExecutionLine(3, Event.STOP, TASK_ID, "origin", null, null, null, Reason.LEASE_EXPIRED))) {
            assertThat(formatter.formatExecution(line)).isEqualTo(Json.toText(line) + "\n");
        }
    }

    @Test
    void formatsLedgerChangesAsTheMapperDoes() {
        for (LedgerLine line : List.of(
                new LedgerLine(
                        1,
                        2,
                        Kind.HOLD,
                        "-3",
                        TASK_ID,
                        "origin",
                        4,
                        5,
                        6,
                        7,
                        LedgerLine.Cause.MAKE_ROOM,
                        List.of("0", "1"),
                        new LedgerLine.Server("detector", 8),
                        new LedgerLine.DeviceMemory("detector", 9, 10)),
                new LedgerLine(1, 2, Kind.RELEASE, "3", "", null, null, 0, 0, 7, null, null, null, null))) {
            assertThat(formatter.formatLedgerChange(line)).isEqualTo(Json.toText(line) + "\n");
        }
    }

    @Test
    void formatsMessageCountsAsTheMapperDoes() {
        MessageCountLine line = new MessageCountLine(1, 2, 3);

        assertThat(formatter.formatMessageCounts(line)).isEqualTo(Json.toText(line) + "\n");
    }
}
