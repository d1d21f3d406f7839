package io.edgebid.node.executor;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Timing;
import io.edgebid.node.config.ProcessExecutorConfig;
import java.io.IOException;
import java.io.Reader;
import java.util.concurrent.TimeUnit;

/** Reads a task process's output: applies its reports, and logs a bounded part of the rest. */
final class TaskOutput {
    /** A frame must hold the checkpoints of all of a node's tasks, or of a full envelope. */
    static final int MAX_CHECKPOINT_BYTES = 4096;

    private static final String REPORT_PREFIX = "edgebid:";
    private static final int MAX_LINE_LENGTH = 2 * MAX_CHECKPOINT_BYTES;
    private static final int MAX_LOGGED_LINE_LENGTH = 1000;
    private static final int MAX_LOGGED_LINE_COUNT = 100;
    private static final int LOG_INTERVAL_SECONDS = 10;

    private final Listener listener;
    private volatile ByteString state = ByteString.EMPTY;
    private volatile String checkpointError = "";
    private volatile String endpoint;
    private volatile boolean ready;
    private volatile boolean completed;
    private volatile long reportNanos = Timing.NEVER;
    private long intervalStartNanos = System.nanoTime();
    private long intervalLineCount;

    /** Called on the threads that read. */
    interface Listener {
        void logLine(String line);

        default String redactSecrets(String line) {
            return line;
        }

        /** Called before {@link #isReady} turns true. */
        default void onReady() {}

        default void onCompleted() {}
    }

    TaskOutput(String endpoint, Listener listener) {
        this.endpoint = endpoint;
        this.listener = listener;
    }

    ByteString getState() {
        return state;
    }

    /** Returns why the latest checkpoint was dropped, or an empty text. */
    String getCheckpointError() {
        return checkpointError;
    }

    String getEndpoint() {
        return endpoint;
    }

    boolean isReady() {
        return ready;
    }

    boolean isCompleted() {
        return completed;
    }

    /** Returns the {@link System#nanoTime} of the latest report, or {@link Timing#NEVER}. */
    long getReportNanos() {
        return reportNanos;
    }

    /** Blocks until the end of {@code reader}. An unterminated last line may be torn, so it is never a report. */
    void readLines(Reader reader, boolean hasReports) {
        StringBuilder line = new StringBuilder();
        try (reader) {
            for (int character = reader.read(); character >= 0; character = reader.read()) {
                if (character == '\n') {
                    handleLine(line.toString(), hasReports);
                    line.setLength(0);
                } else if (line.length() < MAX_LINE_LENGTH) {
                    line.append((char) character);
                }
            }
        } catch (IOException e) {
            logLine("cannot read the output: " + e.getMessage());
        }
        if (hasReports && line.toString().startsWith(REPORT_PREFIX + "checkpoint")) {
            dropCheckpoint("its line has no line terminator");
        } else if (!line.isEmpty()) {
            logLine(line.toString());
        }
    }

    private void handleLine(String line, boolean hasReports) {
        if (!hasReports || !line.startsWith(REPORT_PREFIX)) {
            logLine(line);
            return;
        }
        reportNanos = System.nanoTime();
        String[] parts = line.substring(REPORT_PREFIX.length()).split(" ", 2);
        String value = parts.length > 1 ? parts[1] : "";
        switch (parts[0].strip()) {
            case "ready" -> handleReady(value.strip());
            case "checkpoint" -> handleCheckpoint(ByteString.copyFromUtf8(value));
            case "heartbeat" -> {}
            case "completed" -> {
                completed = true;
                listener.onCompleted();
            }
            default -> logLine("report ignored: expected ready, checkpoint, heartbeat or completed, got " + parts[0]);
        }
    }

    private void handleReady(String reportedEndpoint) {
        if (!reportedEndpoint.isEmpty() && !reportedEndpoint.matches(ProcessExecutorConfig.ENDPOINT_PATTERN)) {
            logLine("report ignored: an endpoint must have at most 256 ASCII characters and no space");
        } else if (!ready) {
            if (!reportedEndpoint.isEmpty()) {
                endpoint = reportedEndpoint;
            }
            listener.onReady();
            ready = true;
        }
    }

    private void handleCheckpoint(ByteString checkpoint) {
        if (checkpoint.isEmpty() || checkpoint.size() > MAX_CHECKPOINT_BYTES) {
            dropCheckpoint("it must have 1 to " + MAX_CHECKPOINT_BYTES + " bytes");
        } else {
            state = checkpoint;
            checkpointError = "";
        }
    }

    private void dropCheckpoint(String cause) {
        checkpointError = "the latest checkpoint was dropped: " + cause;
        logLine(checkpointError);
    }

    private synchronized void logLine(String line) {
        if (System.nanoTime() - intervalStartNanos > TimeUnit.SECONDS.toNanos(LOG_INTERVAL_SECONDS)) {
            intervalStartNanos = System.nanoTime();
            intervalLineCount = 0;
        }
        intervalLineCount++;
        if (intervalLineCount <= MAX_LOGGED_LINE_COUNT) {
            String redacted = listener.redactSecrets(line);
            listener.logLine(redacted.substring(0, Math.min(redacted.length(), MAX_LOGGED_LINE_LENGTH)));
        } else if (intervalLineCount == MAX_LOGGED_LINE_COUNT + 1) {
            listener.logLine(
                    "output omitted: more than " + MAX_LOGGED_LINE_COUNT + " lines in " + LOG_INTERVAL_SECONDS + " s");
        }
    }
}
