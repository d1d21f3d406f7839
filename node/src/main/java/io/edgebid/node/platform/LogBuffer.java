package io.edgebid.node.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;

/** Keeps a node's threads from blocking on standard error. Each write is a log line, which is dropped if the buffer is full. */
public final class LogBuffer extends OutputStream {
    private static final int MAX_BUFFERED_BYTES = 1 << 20;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);
    private static final AtomicLong DROPPED_LINE_COUNT = new AtomicLong();

    private final PrintStream target = System.err;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("log").factory());
    private final AtomicLong bufferedByteCount = new AtomicLong();
    /** Accessed only by the writer. */
    private long reportedLineCount;

    private LogBuffer() {}

    /** Puts a buffer in front of {@link System#err}. */
    public static LogBuffer install() {
        LogBuffer buffer = new LogBuffer();
        System.setErr(new PrintStream(buffer, false, UTF_8));
        return buffer;
    }

    public static long getDroppedLineCount() {
        return DROPPED_LINE_COUNT.get();
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        if (bufferedByteCount.get() >= MAX_BUFFERED_BYTES) {
            DROPPED_LINE_COUNT.incrementAndGet();
        } else {
            byte[] line = Arrays.copyOfRange(bytes, offset, offset + length);
            bufferedByteCount.addAndGet(length);
            writer.execute(() -> writeLine(line));
        }
    }

    /** Waits until the buffered lines are written, unless nobody reads them. Called before the process exits. */
    public void drain() {
        CompletableFuture.runAsync(target::flush, writer)
                .completeOnTimeout(null, DRAIN_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private void writeLine(byte[] line) {
        target.write(line, 0, line.length);
        long unreportedCount = getDroppedLineCount() - reportedLineCount;
        if (bufferedByteCount.addAndGet(-line.length) == 0 && unreportedCount > 0) {
            reportedLineCount += unreportedCount;
            LoggerFactory.getLogger(LogBuffer.class)
                    .warn("{} log lines were dropped because standard error was not read", unreportedCount);
        }
    }
}
