package io.edgebid.node.executor;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.node.config.ProcessExecutorConfig;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.TimeUnit;

/** Reads a task process's output: applies its reports, and logs a bounded part of the rest. */
final class TaskOutput {
    private static final String REPORT_PREFIX = "edgebid:";
    private static final ByteString CHECKPOINT_PREFIX = ByteString.copyFromUtf8(REPORT_PREFIX + "checkpoint ");
    private static final int MAX_LINE_BYTES = 8192;
    private static final int MAX_LOGGED_LINE_LENGTH = 1000;
    private static final int MAX_LOGGED_LINE_COUNT = 100;
    private static final int LOG_INTERVAL_SECONDS = 10;

    private final Listener listener;
    private volatile ByteString state = ByteString.EMPTY;
    private volatile String checkpointError = "";
    private volatile String endpoint;
    private volatile String lastErrorLine = "";
    private volatile String lastOutputLine = "";
    private boolean hasReportedReady;
    private volatile boolean completed;
    private long intervalStartNanos = System.nanoTime();
    private long intervalLineCount;

    /** Called on the threads that read. */
    interface Listener {
        void logLine(String line);

        default String redactSecrets(String line) {
            return line;
        }

        default String toPublicEndpoint(String endpoint) {
            return endpoint;
        }

        default void onReport() {}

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

    /** Returns the last line of standard error, or else of the output that is no report, without secrets. */
    String getLastLine() {
        return listener.redactSecrets(lastErrorLine.isEmpty() ? lastOutputLine : lastErrorLine);
    }

    static String truncateLine(String line) {
        return line.substring(0, Math.min(line.length(), MAX_LOGGED_LINE_LENGTH));
    }

    boolean isCompleted() {
        return completed;
    }

    /** Blocks until the end of {@code stream}. An unterminated last line may be torn, so it is never a report. */
    void readLines(InputStream stream, boolean hasReports) {
        // One byte more than the longest checkpoint shows that the limit was exceeded.
        int maxLineBytes = hasReports ? CHECKPOINT_PREFIX.size() + Checkpoints.MAX_STATE_BYTES + 1 : MAX_LINE_BYTES;
        ByteString.Output line = ByteString.newOutput();
        byte[] buffer = new byte[MAX_LINE_BYTES];
        try (stream) {
            for (int length = stream.read(buffer); length >= 0; length = stream.read(buffer)) {
                for (int start = 0, end = 0; start < length; start = ++end) {
                    while (end < length && buffer[end] != '\n') {
                        end++;
                    }
                    line.write(buffer, start, Math.min(end - start, maxLineBytes - line.size()));
                    if (end < length) {
                        handleLine(line.toByteString(), hasReports);
                        line = ByteString.newOutput();
                    }
                }
            }
        } catch (IOException e) {
            logLine("cannot read the output: " + e.getMessage());
        }
        if (hasReports && line.toByteString().startsWith(CHECKPOINT_PREFIX)) {
            dropCheckpoint("its line has no line terminator");
        } else if (line.size() > 0) {
            handleLine(line.toByteString(), false);
        }
    }

    private void handleLine(ByteString bytes, boolean hasReports) {
        String line = bytes.substring(0, Math.min(bytes.size(), MAX_LINE_BYTES)).toStringUtf8();
        if (!hasReports || !line.startsWith(REPORT_PREFIX)) {
            if (hasReports) {
                lastOutputLine = line.isBlank() ? lastOutputLine : line;
            } else {
                lastErrorLine = line.isBlank() ? lastErrorLine : line;
            }
            logLine(line);
            return;
        }
        listener.onReport();
        String[] parts = line.substring(REPORT_PREFIX.length()).split(" ", 2);
        String value = parts.length > 1 ? parts[1] : "";
        switch (parts[0].strip()) {
            case "ready" -> handleReady(value.strip());
            case "checkpoint" -> handleCheckpoint(bytes.substring(Math.min(bytes.size(), CHECKPOINT_PREFIX.size())));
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
        } else if (!hasReportedReady) {
            if (!reportedEndpoint.isEmpty()) {
                endpoint = listener.toPublicEndpoint(reportedEndpoint);
            }
            listener.onReady();
            hasReportedReady = true;
        }
    }

    private void handleCheckpoint(ByteString checkpoint) {
        if (checkpoint.size() > Checkpoints.MAX_STATE_BYTES) {
            checkpointError = Checkpoints.TOO_LARGE_ERROR;
            logLine(checkpointError);
        } else if (checkpoint.isEmpty()) {
            dropCheckpoint("it must have 1 to " + Checkpoints.MAX_STATE_BYTES + " bytes");
        } else if (!checkpoint.isValidUtf8()) {
            dropCheckpoint("it is not valid UTF-8");
        } else {
            state = checkpoint;
            checkpointError = "";
        }
    }

    private void dropCheckpoint(String cause) {
        checkpointError = "the latest checkpoint was dropped: " + cause;
        logLine(checkpointError);
    }

    synchronized void logLine(String line) {
        if (System.nanoTime() - intervalStartNanos > TimeUnit.SECONDS.toNanos(LOG_INTERVAL_SECONDS)) {
            intervalStartNanos = System.nanoTime();
            intervalLineCount = 0;
        }
        intervalLineCount++;
        if (intervalLineCount <= MAX_LOGGED_LINE_COUNT) {
            listener.logLine(truncateLine(listener.redactSecrets(line)));
        } else if (intervalLineCount == MAX_LOGGED_LINE_COUNT + 1) {
            listener.logLine(
                    "output omitted: more than " + MAX_LOGGED_LINE_COUNT + " lines in " + LOG_INTERVAL_SECONDS + " s");
        }
    }
}
