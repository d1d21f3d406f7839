package io.edgebid.lab.simulation;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RunMetadata;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.recorder.MessageCountLine;
import io.edgebid.lab.recorder.RecordSink;
import io.edgebid.lab.scenario.City;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps in memory the lines that real nodes write to the files of a run record. */
final class RecordCollector {
    private final List<SimulationListener> listeners;
    private final List<List<ExecutionLine>> executionLogs = new ArrayList<>();
    private final Map<String, List<LedgerLine>> replicaLinesBySite = new LinkedHashMap<>();
    private final Map<String, List<MessageCountLine>> messageCountsBySite = new LinkedHashMap<>();

    RecordCollector(List<SimulationListener> listeners) {
        this.listeners = listeners;
    }

    /** Returns the sink of one process lifetime. */
    RecordSink createSink(NodeId node, VirtualLoop loop) {
        List<ExecutionLine> executionLog = new ArrayList<>();
        executionLogs.add(executionLog);
        List<LedgerLine> replicaLines = replicaLinesBySite.computeIfAbsent(node.site(), _ -> new ArrayList<>());
        List<MessageCountLine> messageCounts = messageCountsBySite.computeIfAbsent(node.site(), _ -> new ArrayList<>());
        return new RecordSink() {
            @Override
            public void writeExecution(ExecutionLine line) {
                loop.emit(() -> {
                    executionLog.add(line);
                    listeners.forEach(listener -> listener.onExecutionLine(node, line));
                });
            }

            @Override
            public void writeLedgerChange(LedgerLine line) {
                loop.emit(() -> {
                    replicaLines.add(line);
                    listeners.forEach(listener -> listener.onLedgerLine(node, line));
                });
            }

            @Override
            public void writeMessageCounts(MessageCountLine line) {
                loop.emit(() -> messageCounts.add(line));
            }
        };
    }

    /** Returns a copy of the lines so far. */
    RunRecord createRecord(City city, RunMetadata metadata, List<HistoryLine> history) {
        Map<String, List<LedgerLine>> ledgers = new LinkedHashMap<>(replicaLinesBySite);
        ledgers.replaceAll((_, lines) -> RunRecord.mergeReplicas(lines));
        Map<String, List<MessageCountLine>> messageCounts = new LinkedHashMap<>(messageCountsBySite);
        messageCounts.replaceAll((_, lines) -> List.copyOf(lines));
        return new RunRecord(
                city,
                metadata,
                history,
                executionLogs.stream().map(List::copyOf).toList(),
                ledgers,
                messageCounts);
    }
}
