package io.edgebid.lab.recorder;

/** Stores the lines of one process lifetime. A line must survive the process from the moment its call returns. */
public interface RecordSink {
    void writeExecution(ExecutionLine line);

    void writeLedgerChange(LedgerLine line);

    void writeMessageCounts(MessageCountLine line);
}
