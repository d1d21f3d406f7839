package io.edgebid.node.executor.control;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.state.ByteRange;
import io.edgebid.core.state.StateStore;
import io.edgebid.core.worker.TaskExecutor.AnnouncedState;
import io.edgebid.core.worker.TaskExecutor.Progress;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.executor.control.ProcessOutput.Report;
import io.edgebid.node.state.ChannelStateFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What one execution has reported, as a process of its own or in a model server. */
public final class TaskReports {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,10})\\+(\\d{1,10})");

    private final List<Integer> slots;
    private final Listener listener;
    private final boolean hasStateStore;
    private final AtomicReference<@Nullable AnnouncedState> announcedState = new AtomicReference<>();
    /** Otherwise the task's changed ranges refer to a state that the store may not have. */
    private volatile boolean storeHasPreviousState;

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

        default void onStateAnnounced() {}
    }

    public TaskReports(Assignment assignment, List<Integer> slots, String endpoint, Listener listener) {
        this.hasStateStore = assignment.getStateStore();
        this.storeHasPreviousState = assignment.getCheckpoint().hasStored();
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

    /**
     * Takes the content of the task's file as its state. One that fits the heap is read at once, and a larger one by the state
     * store. {@code id} is as for {@link StateFiles}. {@code onSaved} runs once the file may change again.
     */
    public void handleStateFile(StateFiles files, String id, String rangesText, Runnable onSaved) {
        try {
            FileChannel file = files.openState(id);
            long sizeBytes = file.size();
            if (hasStateStore && sizeBytes > Checkpoints.MAX_STATE_BYTES) {
                announceFile(file, sizeBytes, rangesText, onSaved);
                return;
            }
            try (file) {
                acceptState(StateFiles.readState(file));
            }
        } catch (IOException e) {
            dropCheckpoint("cannot read its checkpoint_file: " + e.getMessage());
        }
        onSaved.run();
    }

    public @Nullable AnnouncedState takeAnnouncedState() {
        return announcedState.getAndSet(null);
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

    private void announceFile(FileChannel file, long sizeBytes, String rangesText, Runnable onSaved) {
        List<ByteRange> ranges = parseRanges(rangesText);
        // A task that does not wait for saved has overwritten that state.
        boolean replaced = discardAnnouncedState();
        state = ByteString.EMPTY;
        checkpointError = "";
        announcedState.set(new AnnouncedState(
                new ChannelStateFile(file), sizeBytes, storeHasPreviousState && !replaced ? ranges : null, () -> {
                    closeFile(file);
                    onSaved.run();
                }));
        storeHasPreviousState = true;
        listener.onStateAnnounced();
    }

    /** Returns null if there are none, or if they are invalid. The store then compares every byte. */
    private @Nullable List<ByteRange> parseRanges(String text) {
        if (text.isBlank()) {
            return null;
        }
        List<ByteRange> ranges = new ArrayList<>();
        for (String word : text.strip().split(" +", -1)) {
            Matcher range = RANGE.matcher(word);
            if (!range.matches()
                    || Long.parseLong(range.group(1)) + Long.parseLong(range.group(2)) > StateStore.MAX_STATE_BYTES) {
                listener.logLine(
                        "ranges ignored: each must be OFFSET+LENGTH, within " + StateStore.MAX_STATE_BYTES + " bytes");
                return null;
            }
            ranges.add(new ByteRange(Long.parseLong(range.group(1)), Long.parseLong(range.group(2))));
        }
        return ranges;
    }

    private boolean discardAnnouncedState() {
        AnnouncedState discarded = takeAnnouncedState();
        if (discarded != null) {
            discarded.onSaved().run();
        }
        return discarded != null;
    }

    private void closeFile(FileChannel file) {
        try {
            file.close();
        } catch (IOException e) {
            listener.logLine("cannot close its checkpoint_file: " + e.getMessage());
        }
    }

    private void acceptState(ByteString checkpoint) {
        storeHasPreviousState = false;
        if (checkpoint.size() > Checkpoints.MAX_STATE_BYTES) {
            checkpointError = Checkpoints.TOO_LARGE_ERROR;
            listener.logLine(checkpointError);
        } else if (checkpoint.isEmpty()) {
            dropCheckpoint("it must have 1 to " + Checkpoints.MAX_STATE_BYTES + " bytes");
        } else {
            var _ = discardAnnouncedState();
            state = checkpoint;
            checkpointError = "";
        }
    }

    private void dropCheckpoint(String cause) {
        storeHasPreviousState = false;
        checkpointError = "the latest checkpoint was dropped: " + cause;
        listener.logLine(checkpointError);
    }
}
