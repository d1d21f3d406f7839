package io.edgebid.dashboard.monitor;

import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import io.edgebid.api.EventType;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.TaskStatus;
import io.edgebid.dashboard.view.Activity;
import io.edgebid.dashboard.view.CityView.Entry;
import io.edgebid.dashboard.view.CityView.Feed;
import io.edgebid.dashboard.view.CityView.Position;
import io.edgebid.dashboard.view.CityView.Query;
import io.edgebid.dashboard.view.TaskKey;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows each task through the sites' event streams, for the statistics and the list of moves. Thread-safe. */
final class EventAggregator {
    static final int MAX_LISTED_COUNT = 50;
    private static final int MAX_TASK_COUNT = 50_000;
    /** The silence that precedes a {@code host_unreachable} event (docs/events.md). */
    private static final long HOST_SILENCE_MS = 2_000;

    private static final String ABORTED_PHASE = "aborted";
    private static final String SUBMISSION_CAUSE = "submission";

    /** The causes for which a client waits. The charts leave out what sites do by themselves. */
    private static final Set<String> REQUEST_CAUSES = Set.of(SUBMISSION_CAUSE, "offload", "recall", "update");

    private static final Set<EventType> STOP_TYPES = Set.of(EventType.HANDED_OVER, EventType.FAILED, EventType.PENDING);

    /** What a task's later events do not repeat. */
    private static final class TaskProgress {
        @Nullable
        String lastSite;

        /** A task whose start is no longer retained has run for long. */
        boolean ready = true;

        /** Of a placed request, whose wait is reported only when the task starts. */
        @Nullable
        Double decisionMs;

        @Nullable
        Position lastMove;

        boolean preparing;

        /** When a move or a fault stopped the task, if it was ready. */
        @Nullable
        Long stopMs;

        /** When its origin lost contact with the host of the ready task, which may still be working. */
        @Nullable
        Long unreachableMs;
    }

    private final PeriodStatistics statistics = new PeriodStatistics();
    private final EntryLog entries = new EntryLog();

    /** In the order of their latest events. */
    private final SequencedMap<TaskKey, TaskProgress> progressByTask = new LinkedHashMap<>();

    private long sequence;
    private long lastGapMs = Long.MIN_VALUE;

    synchronized void recordEvent(String origin, TaskEvent event, long nowMs) {
        if (event.type() == EventType.GAP) {
            lastGapMs = nowMs;
            // The lost events may have ended any move.
            progressByTask.replaceAll((task, progress) -> task.origin().equals(origin) ? new TaskProgress() : progress);
        }
        if (event.task() == null) {
            return;
        }
        long originTimeMs = Instant.parse(event.time()).toEpochMilli();
        // A site whose clock is ahead must not expire the other sites' events.
        long timeMs = Math.min(nowMs, originTimeMs);
        TaskKey task = new TaskKey(origin, event.task());
        TaskProgress progress = requireNonNullElseGet(progressByTask.get(task), TaskProgress::new);
        progressByTask.putLast(task, progress);
        if (progressByTask.size() > MAX_TASK_COUNT) {
            recordPlacedAnswer(progressByTask.pollFirstEntry().getValue(), timeMs, null);
        }
        recordPlacedAnswer(progress, timeMs, event.type() == EventType.STARTED ? event.waitMs() : null);
        if (event.type() != EventType.STARTED && event.move() != null) {
            recordDecision(task, progress, event, event.move(), timeMs);
        }
        recordPhase(progress, event);
        recordExecution(progress, event, originTimeMs, timeMs);
    }

    private void recordPlacedAnswer(TaskProgress progress, long timeMs, @Nullable Double waitMs) {
        if (progress.decisionMs != null) {
            statistics.recordAnswer(timeMs, requireNonNullElse(waitMs, progress.decisionMs), null);
            progress.decisionMs = null;
        }
    }

    private void recordDecision(
            TaskKey task, TaskProgress progress, TaskEvent event, TaskEvent.Move move, long timeMs) {
        boolean refused = event.type() == EventType.REFUSED;
        if (REQUEST_CAUSES.contains(move.cause()) && !Boolean.TRUE.equals(move.automatic())) {
            if (refused || event.delay() != null) {
                statistics.recordAnswer(timeMs, requireNonNullElse(event.waitMs(), move.decisionMs()), event.reason());
            } else {
                progress.decisionMs = move.decisionMs();
            }
        }
        boolean submission = move.cause().equals(SUBMISSION_CAUSE);
        String to = refused ? null : event.site();
        Position position = new Position(timeMs, ++sequence);
        if (!refused) {
            endPreparation(progress, ABORTED_PHASE);
            progress.lastMove = position;
            progress.preparing = event.delay() != null;
        }
        if (!submission || !task.origin().equals(to)) {
            String lastSite = submission ? task.origin() : progress.lastSite;
            String from = move.fromSite() == null ? lastSite : move.fromSite();
            entries.addEntry(new Entry(
                    position, task.origin(), task.id(), move.cause(), from, to, event.reason(), event.delay(), null));
        }
    }

    private void recordPhase(TaskProgress progress, TaskEvent event) {
        switch (event.type()) {
            case CUTOVER -> {
                // A move between two machines of a site has no entry.
                if (progress.preparing) {
                    entries.updateProgress(progress.lastMove, TaskStatus.Move.CUTOVER, null);
                }
            }
            case HANDED_OVER -> endPreparation(progress, null);
            case PREPARATION_ABORTED, COMPLETED, CANCELLING, CANCELLED -> endPreparation(progress, ABORTED_PHASE);
            default -> {}
        }
    }

    private void endPreparation(TaskProgress progress, @Nullable String phase) {
        if (progress.preparing) {
            entries.updateProgress(progress.lastMove, phase, null);
            progress.preparing = false;
        }
    }

    private void recordExecution(TaskProgress progress, TaskEvent event, long originTimeMs, long timeMs) {
        boolean stoppedByPlacement = event.type() == EventType.PLACED
                && event.delay() == null
                && event.move() != null
                && event.move().fromSite() != null;
        if (progress.ready && (stoppedByPlacement || STOP_TYPES.contains(event.type()))) {
            progress.stopMs = originTimeMs;
            progress.ready = false;
        }
        switch (event.type()) {
            case HOST_UNREACHABLE -> {
                progress.unreachableMs =
                        progress.ready ? Long.valueOf(originTimeMs - HOST_SILENCE_MS) : progress.unreachableMs;
                progress.lastSite = event.site();
                progress.ready = false;
            }
            case HOST_REACHABLE -> progress.unreachableMs = null;
            case STARTED -> {
                // A new execution shows that the unreachable one has ended.
                progress.stopMs = progress.stopMs == null ? progress.unreachableMs : progress.stopMs;
                progress.unreachableMs = null;
                progress.lastSite = event.site();
                progress.ready = false;
            }
            case NOT_READY -> progress.ready = false;
            case READY -> {
                if (progress.stopMs != null) {
                    long gapMs = Math.max(0, originTimeMs - progress.stopMs);
                    statistics.recordServiceGap(timeMs, gapMs);
                    entries.updateProgress(progress.preparing ? null : progress.lastMove, null, gapMs);
                }
                progress.lastMove = progress.preparing ? progress.lastMove : null;
                progress.stopMs = null;
                progress.ready = true;
            }
            case COMPLETED, CANCELLED -> progress.stopMs = null;
            default -> {}
        }
    }

    synchronized Feed createFeed(Query query, long nowMs) {
        Activity activity = statistics.summarizeActivity(query.periodS(), nowMs);
        List<Entry> matches = entries.listEntries(query.filter(), query.before());
        int listedCount = Math.min(matches.size(), MAX_LISTED_COUNT);
        return new Feed(
                sequence,
                matches.subList(0, listedCount),
                matches.size() - listedCount,
                entries.listNewMoves(query.afterSequence(), nowMs),
                activity,
                statistics.findPeakPlacedCount(activity.startMs()),
                lastGapMs > nowMs - query.periodS() * 1_000L);
    }

    /** Lists the latest tasks whose id contains {@code text} in any letter case, and does not equal it. */
    synchronized List<TaskKey> listPartialMatches(String text) {
        String lowerCaseText = text.strip().toLowerCase(Locale.ROOT);
        return progressByTask.sequencedKeySet().reversed().stream()
                .filter(task -> !task.id().equals(text)
                        && task.id().toLowerCase(Locale.ROOT).contains(lowerCaseText))
                .limit(MAX_LISTED_COUNT)
                .toList();
    }
}
