package io.edgebid.core.worker;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Readiness;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.DeviceSlots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the preparations that have a reported cost restore their first state one at a time on each device, in the order of their
 * arrival. If they shared the device, a later bid would delay all earlier ones, and each catch-up after a stop would compete
 * with all of them. Models load at once, and catch-ups and starts wait for no turn.
 */
final class RestoreScheduler {
    private enum Stage {
        WAITING,
        RESTORING,
        /** It catches up and starts. A server may do that only after a restore that has begun, while the task is stopped. */
        CUTOVER
    }

    private final TaskExecutor executor;
    /** Those that have not had their turn, or have it now. */
    private final List<QueuedPreparation> queue = new ArrayList<>();

    RestoreScheduler(TaskExecutor executor) {
        this.executor = executor;
    }

    /** As {@link TaskExecutor#prepare}. */
    @Nullable
    PreparedExecution prepare(Assignment assignment, long nowNanos, LongConsumer onChanged) {
        if (assignment.getRestoreMs() == 0) {
            return executor.prepare(assignment, nowNanos, onChanged);
        }
        PreparedExecution loading =
                executor.prepare(assignment.toBuilder().clearCheckpoint().build(), nowNanos, changeNanos -> {
                    startTurns(changeNanos);
                    onChanged.accept(changeNanos);
                });
        if (loading == null) {
            return null;
        }
        QueuedPreparation preparation = new QueuedPreparation(assignment, loading);
        queue.add(preparation);
        ByteString state = assignment.getCheckpoint().getState();
        if (!state.isEmpty()) {
            preparation.update(state, nowNanos);
        }
        return preparation;
    }

    /** Gives each free device to the first preparation that has its model and its state. That may be prepared at once. */
    void startTurns(long nowNanos) {
        queue.forEach(preparation -> preparation.recordProgress(nowNanos));
        queue.removeIf(preparation -> nowNanos >= preparation.turnEndNanos);
        for (QueuedPreparation preparation : queue) {
            if (preparation.canRestore() && queue.stream().noneMatch(other -> other.blocks(preparation))) {
                preparation.startTurn(nowNanos);
            }
        }
    }

    private final class QueuedPreparation implements PreparedExecution {
        private final int machine;
        private final List<String> deviceIds;
        private final long costNanos;
        private final PreparedExecution execution;
        /** Gives the executor the newest state that has waited for the turn. */
        private @Nullable LongConsumer pendingRestore;

        private Stage stage = Stage.WAITING;
        private long turnEndNanos = Long.MAX_VALUE;

        QueuedPreparation(Assignment assignment, PreparedExecution execution) {
            this.machine = assignment.getMachine();
            this.deviceIds =
                    assignment.getDevicesList().stream().map(DeviceSlots::getId).toList();
            this.costNanos = Timing.fromMillis(assignment.getRestoreMs());
            this.execution = execution;
        }

        @Override
        public void update(ByteString state, long nowNanos) {
            restoreInTurn(turnNanos -> execution.update(state, turnNanos), nowNanos);
        }

        @Override
        public void updateFromFile(long nowNanos) {
            restoreInTurn(execution::updateFromFile, nowNanos);
        }

        @Override
        public boolean isPrepared() {
            return pendingRestore == null && execution.isPrepared();
        }

        @Override
        public boolean requiresCatchUp() {
            return execution.requiresCatchUp();
        }

        @Override
        public String getFailure() {
            return execution.getFailure();
        }

        @Override
        public TaskExecutor.Execution start(
                Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onChanged) {
            // The task's first request follows its start.
            stage = Stage.CUTOVER;
            pendingRestore = null;
            turnEndNanos = nowNanos + Timing.REPLY_TIMEOUT;
            return execution.start(assignment, nowNanos, expiryNanos, onChanged);
        }

        @Override
        public void cancel() {
            queue.remove(this);
            execution.cancel();
        }

        private void restoreInTurn(LongConsumer restore, long nowNanos) {
            if (stage != Stage.WAITING) {
                restore.accept(nowNanos);
            } else {
                pendingRestore = restore;
                startTurns(nowNanos);
            }
        }

        boolean canRestore() {
            return pendingRestore != null && execution.isPrepared();
        }

        void startTurn(long nowNanos) {
            LongConsumer restore = requireNonNull(pendingRestore);
            pendingRestore = null;
            stage = Stage.RESTORING;
            // One that takes twice its cost goes on beside the next, so that one that hangs blocks no other.
            turnEndNanos = nowNanos + 2 * costNanos + Timing.TICK_INTERVAL;
            restore.accept(nowNanos);
        }

        void recordProgress(long nowNanos) {
            if (stage == Stage.RESTORING && execution.isPrepared()) {
                stage = Stage.CUTOVER;
                turnEndNanos = nowNanos + 2 * Timing.HANDOVER_BUDGET;
            }
        }

        boolean blocks(QueuedPreparation next) {
            return (stage == Stage.RESTORING || (stage == Stage.CUTOVER && Readiness.awaitsCutovers(next.costNanos)))
                    && sharesDevice(next);
        }

        private boolean sharesDevice(QueuedPreparation other) {
            return machine == other.machine
                    && (deviceIds.isEmpty()
                            || other.deviceIds.isEmpty()
                            || !Collections.disjoint(deviceIds, other.deviceIds));
        }
    }
}
