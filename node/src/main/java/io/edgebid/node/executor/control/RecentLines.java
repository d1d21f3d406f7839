package io.edgebid.node.executor.control;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The latest output of one process, as it was written. Callable from any thread. */
final class RecentLines {
    private static final int MAX_SIZE = 48 << 10;

    private final Deque<Line> lines = new ArrayDeque<>();
    private long nextIndex;
    private int size;

    /** {@code recordCount} is that of {@link SecretReferences} when the line was read. */
    record Line(long index, long unixMicros, String text, long recordCount) {
        /** In characters, with the overhead of its objects. */
        int getSize() {
            return text.length() + 64;
        }
    }

    synchronized void addLine(String text, long recordCount) {
        Line line = new Line(nextIndex++, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()), text, recordCount);
        lines.addLast(line);
        size += line.getSize();
        while (size > MAX_SIZE) {
            size -= lines.removeFirst().getSize();
        }
    }

    synchronized long getNextIndex() {
        return nextIndex;
    }

    synchronized List<Line> listLines(long firstIndex) {
        return lines.stream().filter(line -> line.index() >= firstIndex).toList();
    }
}
