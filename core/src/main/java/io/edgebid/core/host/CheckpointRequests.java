package io.edgebid.core.host;

import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.Reservation;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Gets current checkpoints from running executions. Whoever asks repeats the request until it is answered. */
final class CheckpointRequests {
    private record Request(long id, Consumer<Reservation> onStored) {}

    private final WorkerLeases workers;
    private final ExecutionTable executions;
    private final Map<Long, Request> requestsByExecutionId = new HashMap<>();

    CheckpointRequests(WorkerLeases workers, ExecutionTable executions) {
        this.workers = workers;
        this.executions = executions;
    }

    /** {@code onStored} gets the reservation once that has the newest state, unless a later request replaces this one. */
    void requestCheckpoint(Reservation reservation, long requestId, Consumer<Reservation> onStored) {
        if (executions.findProgress(reservation) == null) {
            onStored.accept(reservation);
        } else {
            requestsByExecutionId.put(reservation.getExecutionId(), new Request(requestId, onStored));
            workers.getCommands().requestCheckpoint(reservation, requestId);
        }
    }

    /** {@code reservation} has the state of {@code status}, or a newer one. */
    void handleStatus(Reservation reservation, ExecutionStatus status) {
        Request request = requestsByExecutionId.get(status.getExecutionId());
        if (request != null && request.id() == status.getCheckpointRequestId()) {
            requestsByExecutionId.remove(status.getExecutionId());
            request.onStored().accept(reservation);
        }
    }

    void handleExecutionEnd(Reservation reservation) {
        requestsByExecutionId.remove(reservation.getExecutionId());
    }
}
