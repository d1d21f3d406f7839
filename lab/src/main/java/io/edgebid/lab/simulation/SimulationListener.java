package io.edgebid.lab.simulation;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.recorder.LedgerLine;
import java.util.function.Supplier;

/** Observes a {@link SimulatedCity}. */
public interface SimulationListener {
    /** Runs inside the sender's task, before and after the send, so a fault applied here hits that exact point. */
    default void onSend(Transmission transmission, boolean completed) {}

    /** Runs inside the node's task, before and after the operation. */
    default void onDiskOperation(NodeId node, MemoryDisk.Operation operation, boolean completed) {}

    /** The frame reached a live receiver, or was lost. */
    default void onTransmissionEnded(Transmission transmission, boolean delivered) {}

    default void onExecutionLine(NodeId node, ExecutionLine line) {}

    /** Runs for each replica that applies the change. */
    default void onLedgerLine(NodeId node, LedgerLine line) {}

    /** A fault, a repair, a request or a reply. */
    default void onExternalEvent(Supplier<String> description) {}
}
