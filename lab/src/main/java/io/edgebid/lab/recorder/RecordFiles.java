package io.edgebid.lab.recorder;

import io.edgebid.core.model.NodeId;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The run record files of one process lifetime. Each line is one unbuffered write, so it survives SIGKILL. */
public final class RecordFiles implements RecordSink, Closeable {
    /** Holds {@code SITE.NODE.START_US.jsonl} files of {@link ExecutionLine}. */
    public static final String EXECUTIONS_DIRECTORY = "executions";
    /** Holds {@code SITE/NODE.START_US.jsonl} files of {@link LedgerLine}. */
    public static final String REPLICAS_DIRECTORY = "replicas";
    /** Holds {@code SITE.NODE.START_US.jsonl} files of {@link MessageCountLine}. */
    public static final String MESSAGES_DIRECTORY = "messages";

    private final LineFormatter formatter = new LineFormatter();
    private final Path directory;
    private final OutputStream executions;
    private final OutputStream ledgerChanges;
    private final OutputStream messageCounts;

    /** Formats each line and discards it, for a warm-up. */
    public RecordFiles() {
        directory = Path.of("");
        executions = OutputStream.nullOutputStream();
        ledgerChanges = OutputStream.nullOutputStream();
        messageCounts = OutputStream.nullOutputStream();
    }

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
    }

    @Override
    public void writeExecution(ExecutionLine line) {
        appendLine(executions, formatter.formatExecution(line));
    }

    @Override
    public void writeLedgerChange(LedgerLine line) {
        appendLine(ledgerChanges, formatter.formatLedgerChange(line));
    }

    @Override
    public void writeMessageCounts(MessageCountLine line) {
        appendLine(messageCounts, formatter.formatMessageCounts(line));
    }

    @Override
    public void close() throws IOException {
        executions.close();
        ledgerChanges.close();
        messageCounts.close();
    }

    private void appendLine(OutputStream file, String line) {
        try {
            file.write(line.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the run record in " + directory + ": " + e.getMessage(), e);
        }
    }

    private static OutputStream createFile(Path parent, String name) throws IOException {
        Files.createDirectories(parent);
        return new FileOutputStream(parent.resolve(name).toFile());
    }
}
