package io.edgebid.lab.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import io.edgebid.api.json.Json;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LedgerBatch;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.node.platform.EventQueue;
import io.edgebid.node.proto.RaftEntry;
import io.edgebid.node.proto.ReplicationMessage;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Describes every frame, request, fault, execution and capacity change in one line of text. */
public final class MessageTrace implements SimulationListener {
    private static final TextFormat.Printer PRINTER = TextFormat.printer().emittingSingleLine(true);

    private final EventQueue events;
    private final Consumer<String> lineConsumer;

    public MessageTrace(EventQueue events, Consumer<String> lineConsumer) {
        this.events = events;
        this.lineConsumer = lineConsumer;
    }

    public static String formatMessage(MessageOrBuilder message) {
        return PRINTER.printToString(message).strip();
    }

    @Override
    public void onTransmissionEnded(Transmission transmission, boolean delivered) {
        String body = transmission.frame().hasReplication()
                ? formatReplication(transmission.parseReplication())
                : formatMessage(transmission.frame());
        writeLine(delivered ? "frame" : "lost", transmission.sender() + " > " + transmission.receiver() + " " + body);
    }

    @Override
    public void onExecutionLine(NodeId node, ExecutionLine line) {
        if (line.event() != ExecutionLine.Event.STEP) {
            writeLine("execution", node + " " + Json.toText(line));
        }
    }

    @Override
    public void onLedgerLine(NodeId node, LedgerLine line) {
        writeLine("ledger", node + " " + Json.toText(line));
    }

    @Override
    public void onExternalEvent(Supplier<String> description) {
        writeLine("event", description.get());
    }

    private void writeLine(String category, String text) {
        lineConsumer.accept(
                String.format(Locale.ROOT, "%.3f %s %s", Timing.toMillis(events.getNowNanos()), category, text));
    }

    /** Shows the ledger records of each entry instead of their bytes. */
    private static String formatReplication(ReplicationMessage message) {
        if (!message.hasRaft()) {
            return formatMessage(message);
        }
        ReplicationMessage.Builder header = message.toBuilder();
        StringBuilder records = new StringBuilder();
        for (RaftEntry.Builder entry : header.getRaftBuilder().clearChunk().getEntriesBuilderList()) {
            if (entry.hasData()) {
                records.append(" entry ")
                        .append(entry.getIndex())
                        .append(": ")
                        .append(formatMessage(parseBatch(entry)));
                entry.clearData();
            }
        }
        return formatMessage(header) + records;
    }

    private static LedgerBatch parseBatch(RaftEntry.Builder entry) {
        try {
            return LedgerBatch.parseFrom(entry.getData());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("entry " + entry.getIndex() + " is not a ledger batch", e);
        }
    }
}
