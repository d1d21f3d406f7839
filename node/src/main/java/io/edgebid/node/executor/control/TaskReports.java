package io.edgebid.node.executor.control;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.worker.TaskExecutor.Progress;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.executor.control.ProcessOutput.Report;
import java.io.IOException;
import java.util.List;

/** What one execution has reported, as a process of its own or in a model server. */
public final class TaskReports {
    private final List<Integer> slots;
    private final Listener listener;
    private volatile ByteString state = ByteString.EMPTY;
    private volatile String checkpointError = "";
    private volatile String endpoint;
    private volatile boolean completed;
    private volatile int restoreMs;
    private boolean hasReportedReady;

    /** Called on the thread that reads. */
    public interface Listener {
        void logLine(String line);

        default String toPublicEndpoint(String endpoint) {
            return endpoint;
        }

        default void onEndpoint(String endpoint) {}

        default void onReady() {}

        default void onCompleted() {}
    }

    public TaskReports(List<Integer> slots, String endpoint, Listener listener) {
        this.slots = slots;
        this.endpoint = endpoint;
        this.listener = listener;
    }

    public void handleReport(Report report) {
        switch (report.name()) {
            case "ready" -> handleReady(report.getText());
            case "checkpoint" -> handleCheckpoint(report.value(), report.torn());
            case "restore_ms" -> handleRestoreCost(report.getText());
            case "heartbeat" -> {}
            case "completed" -> {
                completed = true;
                listener.onCompleted();
            }
            default -> listener.logLine("report ignored: its name is unknown: " + report.name());
        }
    }

    /** Takes the content of the task's file as its state. {@code id} is as for {@link StateFiles}. */
    public void handleStateFile(StateFiles files, String id) {
        try {
            acceptState(files.readState(id));
        } catch (IOException e) {
            dropCheckpoint("cannot read its checkpoint_file: " + e.getMessage());
        }
    }

    public int getRestoreMs() {
        return restoreMs;
    }

    public boolean hasCompleted() {
        return completed;
    }

    /** {@code notReadyReason} counts only if the execution {@code hasBeenReady}. */
    public Progress describeProgress(boolean hasBeenReady, String notReadyReason) {
        return new Progress(
                hasBeenReady && notReadyReason.isEmpty()
                        ? ExecutionPhase.EXECUTION_PHASE_READY
                        : ExecutionPhase.EXECUTION_PHASE_STARTED,
                slots,
                state,
                endpoint,
                hasBeenReady ? notReadyReason : "",
                checkpointError,
                "");
    }

    /** Notes that the execution could not report its last state. That may have been its first. */
    public void recordStopTimeout(int stopTimeoutMs) {
        recordInterruptedStop("the process was killed at stop_timeout_ms, " + stopTimeoutMs);
    }

    /** The same for any {@code cause}. The first error stays. */
    public void recordInterruptedStop(String cause) {
        recordError(cause + ", so any work after its last checkpoint is lost");
    }

    public void recordError(String error) {
        if (checkpointError.isEmpty() && !completed) {
            checkpointError = error;
        }
    }

    public Progress describeEnd(String failure) {
        return new Progress(
                completed ? ExecutionPhase.EXECUTION_PHASE_COMPLETED : ExecutionPhase.EXECUTION_PHASE_STOPPED,
                slots,
                state,
                "",
                "",
                checkpointError,
                failure);
    }

    private void handleReady(String reportedEndpoint) {
        if (!reportedEndpoint.isEmpty() && !reportedEndpoint.matches(ProcessExecutorConfig.ENDPOINT_PATTERN)) {
            listener.logLine("report ignored: an endpoint must have at most 256 ASCII characters and no space");
            return;
        }
        if (!reportedEndpoint.isEmpty()) {
            endpoint = listener.toPublicEndpoint(reportedEndpoint);
            listener.onEndpoint(reportedEndpoint);
        }
        // The worker's next step finds a later endpoint, which limits the statuses that a task can cause.
        if (!hasReportedReady) {
            listener.onReady();
            hasReportedReady = true;
        }
    }

    private void handleRestoreCost(String text) {
        if (text.matches("\\d{1,18}(\\.\\d*)?")) {
            restoreMs = (int) Math.ceil(Math.min(Double.parseDouble(text), Timing.toMillis(Cutovers.MAX_PREPARATION)));
        } else {
            listener.logLine("report ignored: restore_ms must be a decimal number of milliseconds, 0 or more");
        }
    }

    private void handleCheckpoint(ByteString checkpoint, boolean torn) {
        if (torn) {
            dropCheckpoint("its line has no line terminator");
        } else if (checkpoint.size() <= Checkpoints.MAX_STATE_BYTES && !checkpoint.isValidUtf8()) {
            dropCheckpoint("it is not valid UTF-8");
        } else {
            acceptState(checkpoint);
        }
    }

    private void acceptState(ByteString checkpoint) {
        if (checkpoint.size() > Checkpoints.MAX_STATE_BYTES) {
            checkpointError = Checkpoints.TOO_LARGE_ERROR;
            listener.logLine(checkpointError);
        } else if (checkpoint.isEmpty()) {
            dropCheckpoint("it must have 1 to " + Checkpoints.MAX_STATE_BYTES + " bytes");
        } else {
            state = checkpoint;
            checkpointError = "";
        }
    }

    private void dropCheckpoint(String cause) {
        checkpointError = "the latest checkpoint was dropped: " + cause;
        listener.logLine(checkpointError);
    }
}
