package io.edgebid.lab.recorder;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.StopReason;
import io.edgebid.core.worker.ModelStore;
import io.edgebid.lab.recorder.ExecutionLine.Event;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.node.executor.StateListener;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.NodeObserver;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns the events of one process lifetime into the lines of the run record. */
public final class RunRecorder implements NodeObserver, StateListener {
    private final String site;
    private final EventLoop loop;
    private final LongUnaryOperator nanosToMicros;
    private final RecordSink sink;
    /** The executor reports a state just before the worker reports that start or stop. */
    private final Map<Long, ObservedState> statesByExecutionId = new HashMap<>();

    private long negotiationCount;
    private long backgroundCount;
    private long lastSentNanos;

    /** {@code valid} is null for a final state. */
    private record ObservedState(long version, @Nullable Boolean valid) {}

    /** {@code nanosToMicros} converts a reading of {@code loop}'s clock to the record's clock. */
    public RunRecorder(String site, EventLoop loop, LongUnaryOperator nanosToMicros, RecordSink sink) {
        this.site = site;
        this.loop = loop;
        this.nanosToMicros = nanosToMicros;
        this.sink = sink;
    }

    @Override
    public void onStateRestored(Assignment assignment, long version, boolean valid) {
        statesByExecutionId.put(assignment.getExecutionId(), new ObservedState(version, valid));
    }

    @Override
    public void onFinalState(Assignment assignment, long version) {
        // A killed execution can end after its stop line.
        statesByExecutionId.replace(assignment.getExecutionId(), new ObservedState(version, null));
    }

    @Override
    public void onExecutionStarted(Assignment assignment, long nowNanos) {
        ExecutionLine line = new ExecutionLine(
                nanosToMicros.applyAsLong(nowNanos),
                Event.START,
                assignment.getSpec().getId(),
                TableIds.getSiteId(assignment.getOrigin()),
                site,
                assignment.getMachine(),
                assignment.getFencingToken(),
                null);
        ObservedState state = statesByExecutionId.get(assignment.getExecutionId());
        sink.writeExecution(state == null ? line : line.withState(state.version(), state.valid()));
    }

    @Override
    public void onExecutionReady(Assignment assignment, long nowNanos) {
        sink.writeExecution(createTaskLine(Event.READY, assignment, null, nowNanos));
    }

    @Override
    public void onExecutionCompleted(Assignment assignment, long nowNanos) {
        sink.writeExecution(createTaskLine(Event.COMPLETED, assignment, null, nowNanos));
    }

    @Override
    public void onStep(long nowNanos) {
        sink.writeExecution(
                new ExecutionLine(nanosToMicros.applyAsLong(nowNanos), Event.STEP, null, null, null, null, null, null));
    }

    @Override
    public void onExecutionStopped(Assignment assignment, StopReason reason, long nowNanos) {
        ExecutionLine line = createTaskLine(Event.STOP, assignment, convertReason(reason), nowNanos);
        ObservedState state = statesByExecutionId.remove(assignment.getExecutionId());
        sink.writeExecution(state == null || state.valid() != null ? line : line.withState(state.version(), null));
    }

    private ExecutionLine createTaskLine(Event event, Assignment assignment, @Nullable Reason reason, long nowNanos) {
        return new ExecutionLine(
                nanosToMicros.applyAsLong(nowNanos),
                event,
                assignment.getSpec().getId(),
                TableIds.getSiteId(assignment.getOrigin()),
                null,
                null,
                null,
                reason);
    }

    @Override
    public void onModelChanged(ModelStore.Entry entry, long nowNanos) {
        Event event = switch (entry.state()) {
            case LOADING -> Event.MODEL_LOADING;
            case LOADED -> Event.MODEL_LOADED;
            case UNLOADING -> null;
            case UNLOADED -> Event.MODEL_UNLOADED;
        };
        if (event != null) {
            ModelStore.Key key = entry.key();
            sink.writeExecution(ExecutionLine.ofModel(
                    nanosToMicros.applyAsLong(nowNanos), event, site, key.machine(), key.model(), entry.memoryMib()));
        }
    }

    @Override
    public void onCapacityChanged(CapacityChange change, long nowNanos) {
        sink.writeLedgerChange(new LedgerLine(
                nanosToMicros.applyAsLong(nowNanos),
                change.index(),
                change.kind(),
                Long.toString(change.reservationId()),
                change.taskId(),
                TableIds.getSiteId(change.origin()),
                change.machine(),
                change.resources().acceleratorSlots(),
                change.resources().memoryMib(),
                change.resources().uplinkMbps(),
                LedgerLine.Cause.of(change.cause()),
                change.deviceIds().isEmpty() ? null : change.deviceIds(),
                change.weightsMib() == 0 ? null : new LedgerLine.Server(change.model(), change.weightsMib()),
                LedgerLine.DeviceMemory.of(change)));
    }

    @Override
    public void onEnvelopeSent(boolean background, long nowNanos) {
        if (negotiationCount + backgroundCount == 0) {
            // A killed process loses the counts of at most one tick.
            loop.schedule(Timing.computeTickDelay(loop.nanoTime()), this::writeMessageCounts);
        }
        if (background) {
            backgroundCount++;
        } else {
            negotiationCount++;
        }
        lastSentNanos = nowNanos;
    }

    private void writeMessageCounts() {
        sink.writeMessageCounts(
                new MessageCountLine(nanosToMicros.applyAsLong(lastSentNanos), negotiationCount, backgroundCount));
        negotiationCount = 0;
        backgroundCount = 0;
    }

    private static Reason convertReason(StopReason reason) {
        return switch (reason) {
            case STOP_REASON_SUSPENDED -> Reason.SUSPENDED;
            case STOP_REASON_COMPLETED -> Reason.COMPLETED;
            case STOP_REASON_CANCELLED -> Reason.CANCELLED;
            case STOP_REASON_SHUTDOWN -> Reason.SHUTDOWN;
            case STOP_REASON_LEASE_EXPIRED -> Reason.LEASE_EXPIRED;
            case UNRECOGNIZED -> throw new IllegalArgumentException("unrecognized stop reason");
        };
    }
}
