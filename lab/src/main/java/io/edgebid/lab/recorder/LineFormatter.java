package io.edgebid.lab.recorder;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.edgebid.api.json.Json;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Formats record lines as {@code Json.toText} does, with a line terminator. Jackson's reflective serializers took 7% of
 * the event loop's time, in a burst and when idle (journal/node-cpu.md).
 */
final class LineFormatter {
    private final StringBuilder text = new StringBuilder();

    String formatExecution(ExecutionLine line) {
        startLine(line.timeUs());
        appendConstant("event", line.event());
        appendString("task", line.task());
        appendString("origin", line.origin());
        appendString("site", line.site());
        appendOptionalNumber("machine", line.machine());
        appendOptionalNumber("fencing_token", line.fencingToken());
        appendConstant("reason", line.reason());
        appendString("model", line.model());
        appendOptionalNumber("memory_mib", line.memoryMib());
        appendOptionalNumber("state_version", line.stateVersion());
        if (line.stateValid() != null) {
            appendKey("state_valid").append(line.stateValid());
        }
        return endLine();
    }

    String formatLedgerChange(LedgerLine line) {
        startLine(line.timeUs());
        appendKey("log_index").append(line.logIndex());
        appendConstant("event", line.event());
        appendString("id", line.id());
        appendString("task", line.task());
        appendString("origin", line.origin());
        appendKey("machine").append(line.machine());
        appendKey("accelerator_slots").append(line.acceleratorSlots());
        appendKey("memory_mib").append(line.memoryMib());
        appendKey("uplink_mbps").append(line.uplinkMbps());
        appendConstant("cause", line.cause());
        if (line.devices() != null) {
            appendKey("devices").append(Json.toText(line.devices()));
        }
        if (line.server() != null) {
            appendKey("server").append(Json.toText(line.server()));
        }
        if (line.deviceMemory() != null) {
            appendKey("device_memory").append(Json.toText(line.deviceMemory()));
        }
        return endLine();
    }

    String formatMessageCounts(MessageCountLine line) {
        startLine(line.timeUs());
        appendKey("negotiation_count").append(line.negotiationCount());
        appendKey("background_count").append(line.backgroundCount());
        return endLine();
    }

    private void startLine(long timeUs) {
        text.setLength(0);
        text.append("{\"time_us\":").append(timeUs);
    }

    private String endLine() {
        return text.append("}\n").toString();
    }

    private StringBuilder appendKey(String key) {
        return text.append(",\"").append(key).append("\":");
    }

    private void appendString(String key, @Nullable String value) {
        if (value != null) {
            appendKey(key).append('"');
            JsonStringEncoder.getInstance().quoteAsString(value, text);
            text.append('"');
        }
    }

    private void appendConstant(String key, @Nullable Enum<?> value) {
        if (value != null) {
            appendString(key, value.name().toLowerCase(Locale.ROOT));
        }
    }

    private void appendOptionalNumber(String key, @Nullable Number value) {
        if (value != null) {
            appendKey(key).append(value.longValue());
        }
    }
}
