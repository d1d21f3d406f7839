package io.edgebid.node.executor.control;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.TableIds;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.LogLines;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Keeps the output of a node's executions for {@code edgebid logs}, in memory and after their end too. Callable from any thread. */
public final class TaskLogs {
    private static final int MAX_ENDED_SIZE = 8 << 20;
    private static final int ENTRY_SIZE = 2048;
    /** Of one task, so that one that keeps failing does not displace the others. */
    private static final int MAX_ENDED_COUNT = 4;

    private final Map<TaskKey, List<Entry>> entriesByTask = new HashMap<>();
    private final SequencedSet<Entry> endedEntries = new LinkedHashSet<>();
    private final Set<Entry> endingEntries = new LinkedHashSet<>();
    private long endedSize;

    private record TaskKey(String origin, String taskId) {}

    /** The task gets what {@code output} has from now on. In a model server, that includes the lines about other tasks. */
    public synchronized Entry openEntry(Assignment assignment, ProcessOutput output) {
        endingEntries.stream()
                .filter(ending -> output.getRecentLines().equals(ending.source))
                .toList()
                .forEach(Entry::close);
        Entry entry = new Entry(assignment, output);
        entriesByTask.computeIfAbsent(entry.key, _ -> new ArrayList<>()).add(entry);
        return entry;
    }

    /** Returns the lines of the task's executions on this node, without secrets and parameters. */
    public LogLines readLines(String origin, String taskId) {
        List<Entry> entries;
        synchronized (this) {
            entries = List.copyOf(entriesByTask.getOrDefault(new TaskKey(origin, taskId), List.of()));
        }
        LogLines.Builder lines = LogLines.newBuilder();
        entries.forEach(entry -> entry.appendLines(lines));
        return lines.build();
    }

    private synchronized void retainEntry(Entry entry) {
        endedEntries.add(entry);
        endedSize += entry.computeSize();
        List<Entry> ended = requireNonNull(entriesByTask.get(entry.key)).stream()
                .filter(endedEntries::contains)
                .toList();
        if (ended.size() > MAX_ENDED_COUNT) {
            removeEntry(ended.getFirst());
        }
        while (endedSize > MAX_ENDED_SIZE) {
            removeEntry(endedEntries.getFirst());
        }
    }

    private void removeEntry(Entry entry) {
        endedEntries.remove(entry);
        endedSize -= entry.computeSize();
        entriesByTask.computeIfPresent(entry.key, (_, entries) -> {
            entries.remove(entry);
            return entries.isEmpty() ? null : entries;
        });
    }

    /** One execution or preparation. */
    public final class Entry {
        private final TaskKey key;
        private final int machine;
        private final SecretReferences secrets;
        private final long firstIndex;
        private volatile long fencingToken;
        /** Null once it has ended. */
        private volatile @Nullable RecentLines source;

        private volatile List<RecentLines.Line> finalLines = List.of();

        private Entry(Assignment assignment, ProcessOutput output) {
            this.key = new TaskKey(
                    TableIds.getSiteId(assignment.getOrigin()),
                    assignment.getSpec().getId());
            this.machine = assignment.getMachine();
            this.fencingToken = assignment.getFencingToken();
            this.secrets = output.getSecrets();
            this.source = output.getRecentLines();
            this.firstIndex = output.getRecentLines().getNextIndex();
        }

        /** A preparation gets its token when it starts. */
        public void setFencingToken(long newToken) {
            fencingToken = newToken;
        }

        /**
         * A server's report of a task's end can overtake its last lines about that task, which have another pipe. So the entry takes
         * lines until {@code closer} runs its argument, or the server gets another task.
         */
        public void closeLater(Executor closer) {
            synchronized (TaskLogs.this) {
                endingEntries.add(this);
            }
            closer.execute(this::close);
        }

        /** It may be called twice. */
        public void close() {
            synchronized (TaskLogs.this) {
                endingEntries.remove(this);
                if (source != null) {
                    finalLines = listLines();
                    source = null;
                    retainEntry(this);
                }
            }
        }

        private List<RecentLines.Line> listLines() {
            RecentLines open = source;
            return open == null ? finalLines : open.listLines(firstIndex);
        }

        private int computeSize() {
            return ENTRY_SIZE
                    + finalLines.stream().mapToInt(RecentLines.Line::getSize).sum();
        }

        private void appendLines(LogLines.Builder lines) {
            for (RecentLines.Line line : listLines()) {
                String text = ProcessOutput.truncateLine(secrets.redactSecretsAndParameters(line.text()));
                if (!secrets.isLineExpired(line.recordCount())) {
                    lines.addLinesBuilder()
                            .setUnixMicros(line.unixMicros())
                            .setMachine(machine)
                            .setFencingToken(fencingToken)
                            .setText(text);
                }
            }
        }
    }
}
