package io.edgebid.lab.replay;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.Scenario.PinnedSubmit;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Submits the preload in a closed loop, with a few open requests per site. An answer does not wait for the copies of
 * its task's state, so the loop alone cannot keep those from saturating the hosts, and each task also has an earliest time.
 *
 * <p>Site policies already act during the preload, so they can refuse a task or move another one onto its machine,
 * and an explicit location may be out of the task's reach. Such a task is submitted again without a location, and a
 * second refusal is final.
 */
final class Preloader {
    private static final int OPEN_REQUESTS_PER_SITE = 4;
    private static final int MAX_ATTEMPT_COUNT = 10;
    private static final long RETRY_DELAY_US = 500_000;

    private final ReplayTarget target;
    private final List<PinnedSubmit> preload;
    private final long[] dueTimesUs;
    private final long durationUs;
    private final boolean hasPolicies;
    private final Supplier<String> idempotencyKeys;
    private final Consumer<Collection<HistoryLine>> onFinished;
    private final Map<Integer, HistoryLine> linesByIndex = new TreeMap<>();

    Preloader(
            ReplayTarget target,
            Scenario scenario,
            long durationUs,
            Supplier<String> idempotencyKeys,
            Consumer<Collection<HistoryLine>> onFinished) {
        this.target = target;
        this.preload = scenario.preload();
        this.dueTimesUs = new long[preload.size()];
        this.durationUs = durationUs;
        this.hasPolicies = scenario.city().sites().stream()
                .anyMatch(site -> !site.toPolicy().equals(SitePolicy.NONE));
        this.idempotencyKeys = idempotencyKeys;
        this.onFinished = onFinished;
    }

    void start() {
        if (preload.isEmpty()) {
            onFinished.accept(List.of());
        }
        Map<String, Queue<Integer>> indexesBySite = new LinkedHashMap<>();
        for (int index = 0; index < preload.size(); index++) {
            indexesBySite
                    .computeIfAbsent(preload.get(index).event().getPreloadSite(), _ -> new ArrayDeque<>())
                    .add(index);
        }
        // Each queue holds whole sites, one after another.
        Queue<Queue<Integer>> queues = new ArrayDeque<>(indexesBySite.values());
        while (queues.size() > target.getPreloadParallelism()) {
            Queue<Integer> merged = queues.remove();
            merged.addAll(queues.remove());
            queues.add(merged);
        }
        long startUs = target.getTimeUs();
        for (Queue<Integer> indexes : queues) {
            int position = 0;
            for (int index : indexes) {
                dueTimesUs[index] = startUs + durationUs * position++ / indexes.size();
            }
        }
        for (int count = 0; count < OPEN_REQUESTS_PER_SITE; count++) {
            queues.forEach(this::submitNext);
        }
    }

    private void submitNext(Queue<Integer> indexes) {
        if (indexes.isEmpty()) {
            return;
        }
        int index = indexes.remove();
        Runnable submit = () -> submitTask(
                new Submission(index, target.getTimeUs(), indexes, /* pinned= */ true), idempotencyKeys.get(), 1);
        if (dueTimesUs[index] > target.getTimeUs()) {
            target.scheduleAt(dueTimesUs[index], submit);
        } else {
            submit.run();
        }
    }

    private void submitTask(Submission submission, String idempotencyKey, int attemptCount) {
        PinnedSubmit task = preload.get(submission.index());
        Submit request = submission.pinned()
                ? task.toPinnedEvent()
                : task.event().copyAs(task.event().task(), null, null);
        target.sendRequest(request, idempotencyKey, (reply, answeredUs) -> {
            HistoryLine.Answer answer = reply.toHistoryAnswer(answeredUs);
            if (answer.isPlaced() || (answer.isRefused() && !submission.pinned())) {
                linesByIndex.put(
                        submission.index(), HistoryLine.ofRequest(task.event(), submission.scheduledUs(), answer));
                if (linesByIndex.size() == preload.size()) {
                    onFinished.accept(linesByIndex.values());
                }
                submitNext(submission.remainingIndexes());
            } else if (answer.isRefused() && (hasPolicies || task.event().location() != null)) {
                submitTask(submission.removePin(), idempotencyKeys.get(), attemptCount);
            } else if (attemptCount < MAX_ATTEMPT_COUNT) {
                // A refusal is stored under its key; an unknown outcome needs the same key to be resolved.
                String nextKey = answer.isDefinite() ? idempotencyKeys.get() : idempotencyKey;
                target.scheduleAt(
                        target.getTimeUs() + RETRY_DELAY_US, () -> submitTask(submission, nextKey, attemptCount + 1));
            } else {
                throw new IllegalStateException("site %s did not start preload task %s in %d attempts: %s"
                        .formatted(task.event().site(), task.event().task(), attemptCount, reply));
            }
        });
    }

    private record Submission(int index, long scheduledUs, Queue<Integer> remainingIndexes, boolean pinned) {
        Submission removePin() {
            return new Submission(index, scheduledUs, remainingIndexes, /* pinned= */ false);
        }
    }
}
