package io.edgebid.node.record;

import io.edgebid.api.json.Json;
import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.NodeId;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The run record files of one process lifetime. Each line is one unbuffered write, so it survives SIGKILL. */
public final class RecordFiles implements RecordSink, Closeable {
    /** Holds {@code SITE.NODE.START_US.jsonl} files of {@link ExecutionLine}. */
    public static final String EXECUTIONS_DIRECTORY = "executions";
    /** Holds {@code SITE/NODE.START_US.jsonl} files of {@link LedgerLine}. */
    public static final String REPLICAS_DIRECTORY = "replicas";
    /** Holds {@code SITE.NODE.START_US.jsonl} files of {@link MessageCountLine}. */
    public static final String MESSAGES_DIRECTORY = "messages";

    private final Path directory;
    private final OutputStream executions;
    private final OutputStream ledgerChanges;
    private final OutputStream messageCounts;

    public RecordFiles(Path directory, NodeId node, long startMicros) throws IOException {
        this.directory = directory;
        String site = node.site();
        if (site.contains("/") || site.startsWith(".")) {
            throw new IllegalArgumentException("record_directory needs a site id that is a file name, got " + site);
        }
        String lifetime = node.index() + "." + startMicros + ".jsonl";
        executions = createFile(directory.resolve(EXECUTIONS_DIRECTORY), site + "." + lifetime);
        ledgerChanges = createFile(directory.resolve(REPLICAS_DIRECTORY, site), lifetime);
        messageCounts = createFile(directory.resolve(MESSAGES_DIRECTORY), site + "." + lifetime);
        // Jackson builds a serializer on first use, which must not delay a handover.
        Json.toBytes(new ExecutionLine(0, ExecutionLine.Event.STOP, "", "", "", 0, 0L, ExecutionLine.Reason.SHUTDOWN));
        Json.toBytes(new LedgerLine(0, 0, CapacityChange.Kind.HOLD, "", "", "", 0, 0, 0, 0));
        Json.toBytes(new MessageCountLine(0, 0, 0));
    }

    @Override
    public void writeExecution(ExecutionLine line) {
        appendLine(executions, line);
    }

    @Override
    public void writeLedgerChange(LedgerLine line) {
        appendLine(ledgerChanges, line);
    }

    @Override
    public void writeMessageCounts(MessageCountLine line) {
        appendLine(messageCounts, line);
    }

    @Override
    public void close() throws IOException {
        executions.close();
        ledgerChanges.close();
        messageCounts.close();
    }

    private void appendLine(OutputStream file, Record line) {
        byte[] json = Json.toBytes(line);
        byte[] terminated = Arrays.copyOf(json, json.length + 1);
        terminated[json.length] = '\n';
        try {
            file.write(terminated);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the run record in " + directory + ": " + e.getMessage(), e);
        }
    }

    private static OutputStream createFile(Path parent, String name) throws IOException {
        Files.createDirectories(parent);
        return new FileOutputStream(parent.resolve(name).toFile());
    }
}
