package io.edgebid.node.executor.control;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a process's output: passes on its reports, and logs a bounded part of the rest. */
public final class ProcessOutput {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessOutput.class);
    private static final ByteString REPORT_PREFIX = ByteString.copyFromUtf8("edgebid:");
    private static final int MAX_LINE_BYTES = 8192;
    private static final int MAX_LOGGED_LINE_LENGTH = 1000;
    private static final int MAX_LOGGED_LINE_COUNT = 100;
    private static final int MAX_FINAL_LINE_COUNT = 20;
    private static final int LOG_INTERVAL_SECONDS = 10;

    /**
     * One thread at a time parses. Hundreds would leave little processor time to the event loop, and to the single thread
     * of a garbage collection, for which the loop waits.
     */
    private static final Lock PARSER_LOCK = new ReentrantLock(/* fair= */ true);

    /** The same for the rest of a long line. A large checkpoint would otherwise wait for other tasks' logs 128 times. */
    private static final Lock LONG_LINE_LOCK = new ReentrantLock(/* fair= */ true);

    private final SecretReferences secrets;
    private final Consumer<String> log;
    /** The latest lines, if they were omitted. They often say why a process exits. */
    private final Deque<String> omittedLines = new ArrayDeque<>();

    private final RecentLines recentLines = new RecentLines();

    private volatile Line lastErrorLine = new Line("", 0);
    private volatile Line lastOutputLine = new Line("", 0);
    private long intervalStartNanos = System.nanoTime();
    private long intervalLineCount;

    /** {@code recordCount} is that of {@link SecretReferences} when the line was read. */
    private record Line(String text, long recordCount) {}

    /** Called on the thread that reads. */
    public interface ReportHandler {
        void handleReport(Report report);
    }

    /**
     * The line {@code edgebid:NAME VALUE}.
     *
     * @param torn the output ended without a line terminator. Only a checkpoint is passed on like this, to be dropped
     */
    public record Report(String name, ByteString value, boolean torn) {
        /** Splits {@code text} at its first space. */
        public static Report parse(ByteString text, boolean torn) {
            int end = 0;
            while (end < Math.min(text.size(), MAX_LINE_BYTES) && text.byteAt(end) != ' ') {
                end++;
            }
            return new Report(
                    text.substring(0, end).toStringUtf8().strip(),
                    text.substring(Math.min(end + 1, text.size())),
                    torn);
        }

        public String getText() {
            return decodeLine(value).strip();
        }
    }

    /** Splits one stream into lines. */
    final class LineReader {
        private final @Nullable ReportHandler handler;
        private final int maxLineBytes;
        private ByteString.Output line = ByteString.newOutput();

        private LineReader(@Nullable ReportHandler handler) {
            this.handler = handler;
            // A checkpoint that is cut off here is still over its limit.
            this.maxLineBytes = MAX_LINE_BYTES + (handler == null ? 0 : Checkpoints.MAX_STATE_BYTES);
        }

        void parseBytes(byte[] buffer, int length) {
            Lock lock = line.size() < MAX_LINE_BYTES ? PARSER_LOCK : LONG_LINE_LOCK;
            lock.lock();
            try {
                for (int start = 0, end = 0; start < length; start = ++end) {
                    while (end < length && buffer[end] != '\n') {
                        end++;
                    }
                    line.write(buffer, start, Math.min(end - start, maxLineBytes - line.size()));
                    if (end < length) {
                        handleLine(line.toByteString(), handler, /* torn= */ false);
                        line = ByteString.newOutput();
                    }
                }
            } finally {
                lock.unlock();
            }
        }

        void endInput() {
            if (line.size() > 0) {
                handleLine(line.toByteString(), handler, /* torn= */ true);
            }
        }
    }

    public ProcessOutput(SecretReferences secrets, Consumer<String> log) {
        this.secrets = secrets;
        this.log = log;
    }

    /** Writes to the node's log. {@code name} identifies the process or task. */
    public static void writeLog(String name, String line) {
        LOG.info("{}", (name + ": " + line).replaceAll("[\\p{Cc}&&[^\\t]]", "?"));
    }

    /** Returns the last line of standard error, or else of the output that is no report, for {@code last_failure}. */
    public String getLastLine() {
        return Stream.of(lastErrorLine, lastOutputLine)
                .filter(line -> !line.text().isEmpty() && !secrets.isLineExpired(line.recordCount()))
                .findFirst()
                .map(line -> toPublicText(line.text()))
                .orElse("");
    }

    /** Clients see a failure, and the API never returns a task's parameters. */
    public String toPublicText(String line) {
        return truncateLine(secrets.redactSecretsAndParameters(line))
                .replaceAll("\\p{Cc}", " ")
                .strip();
    }

    /** Blocks until the end of {@code stream}, which is standard error if {@code handler} is null. */
    public void readLines(InputStream stream, @Nullable ReportHandler handler) {
        LineReader reader = createReader(handler);
        byte[] buffer = new byte[MAX_LINE_BYTES];
        try (stream) {
            for (int length = stream.read(buffer); length >= 0; length = stream.read(buffer)) {
                reader.parseBytes(buffer, length);
            }
        } catch (IOException e) {
            logLine("cannot read the output: " + e.getMessage());
        }
        reader.endInput();
    }

    SecretReferences getSecrets() {
        return secrets;
    }

    RecentLines getRecentLines() {
        return recentLines;
    }

    LineReader createReader(@Nullable ReportHandler handler) {
        return new LineReader(handler);
    }

    public synchronized void logLine(String line) {
        recentLines.addLine(line, secrets.getRecordCount());
        if (System.nanoTime() - intervalStartNanos > TimeUnit.SECONDS.toNanos(LOG_INTERVAL_SECONDS)) {
            intervalStartNanos = System.nanoTime();
            intervalLineCount = 0;
        }
        intervalLineCount++;
        if (intervalLineCount <= MAX_LOGGED_LINE_COUNT) {
            omittedLines.clear();
            log.accept(truncateLine(secrets.redactSecrets(line)));
            return;
        }
        if (intervalLineCount == MAX_LOGGED_LINE_COUNT + 1) {
            log.accept(
                    "output omitted: more than " + MAX_LOGGED_LINE_COUNT + " lines in " + LOG_INTERVAL_SECONDS + " s");
        }
        if (omittedLines.size() == MAX_FINAL_LINE_COUNT) {
            omittedLines.removeFirst();
        }
        omittedLines.addLast(line);
    }

    /** Logs the last lines of a process that has ended, if the limit omitted them, and then {@code cause}. */
    public synchronized void logEnd(String cause) {
        omittedLines.forEach(line -> log.accept(truncateLine(secrets.redactSecrets(line))));
        omittedLines.clear();
        recentLines.addLine(cause, secrets.getRecordCount());
        log.accept(cause);
    }

    private void handleLine(ByteString bytes, @Nullable ReportHandler handler, boolean torn) {
        if (handler != null && bytes.startsWith(REPORT_PREFIX)) {
            Report report = Report.parse(bytes.substring(REPORT_PREFIX.size()), torn);
            if (!torn || report.name().equals("checkpoint")) {
                handler.handleReport(report);
                return;
            }
        }
        String line = decodeLine(bytes);
        if (handler != null) {
            lastOutputLine = line.isBlank() ? lastOutputLine : new Line(line, secrets.getRecordCount());
        } else {
            lastErrorLine = line.isBlank() ? lastErrorLine : new Line(line, secrets.getRecordCount());
        }
        logLine(line);
    }

    private static String decodeLine(ByteString bytes) {
        return bytes.substring(0, Math.min(bytes.size(), MAX_LINE_BYTES)).toStringUtf8();
    }

    static String truncateLine(String line) {
        return line.substring(0, Math.min(line.length(), MAX_LOGGED_LINE_LENGTH));
    }
}
