package io.edgebid.cli.site;

import static java.util.Objects.requireNonNull;

import io.edgebid.cli.site.PlannedChange.Condition;
import io.edgebid.cli.site.TaskUpdate.State;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Updates tasks in growing batches, and reverts them if the new versions fail. The origins keep each replaced version until
 * the rollout promotes the new one, so a repeated command continues an interrupted rollout.
 */
final class Rollout {
    /** A batch is one task larger than this many times the tasks that have passed: 1, 4, 16 and so on. */
    private static final int BATCH_GROWTH_FACTOR = 3;

    /** Refusals do not grow a batch, so a version that no site takes would be tried on each task in turn. */
    private static final int MAX_UNPLACED_BATCH_COUNT = 100;

    /**
     * What a rollout did.
     *
     * @param changes those that it tried
     * @param stopCause null if it tried all
     */
    record Result(
            List<FleetChange> changes,
            int skippedCount,
            @Nullable String stopCause) {}

    private final Map<String, ? extends RolloutTarget> sites;
    private final RolloutOptions options;
    private final UpdateMonitor monitor;
    private final Consumer<String> progress;
    /** In the order of their batches. */
    private final List<TaskUpdate> updates = new ArrayList<>();

    private int maxBatchSize;

    Rollout(
            Map<String, ? extends RolloutTarget> sites,
            RolloutOptions options,
            UpdateMonitor.Timer timer,
            Consumer<String> progress) {
        this.sites = sites;
        this.options = options;
        this.monitor = new UpdateMonitor(sites, options.getReadyTimeout(), timer, progress);
        this.progress = progress;
    }

    Result updateTasks(List<PlannedChange> plan) {
        maxBatchSize = Math.max(1, plan.size() * options.maxBatchPercent / 100);
        resumeUpdates(createUpdates(plan, Condition.UNPROMOTED));
        String stopCause = runBatches(new ArrayDeque<>(createUpdates(plan, Condition.NORMAL)), plan.size());
        boolean revertsAll = hasTooManyFailures();
        Map<TaskUpdate, String> revertResults = revertUpdates(updates.reversed().stream()
                .filter(update -> revertsAll ? isPlaced(update) : update.getState() == State.FAILED)
                .toList());
        promoteTasks(updates.stream()
                .filter(update -> update.isWatched() && !revertResults.containsKey(update))
                .toList());
        if (stopCause == null) {
            repairTasks(createUpdates(plan, Condition.FAILING));
        }
        List<FleetChange> changes = updates.stream()
                .filter(update -> update.getState() != State.UNSENT)
                .map(update -> update.change.withFailure(joinCauses(update.getFailure(), revertResults.get(update))))
                .toList();
        return new Result(changes, plan.size() - changes.size(), stopCause);
    }

    /** Mixes the models and the sites, so that the first batches try many of each, and no batch takes a whole site down. */
    private static List<TaskUpdate> createUpdates(List<PlannedChange> plan, Condition condition) {
        List<PlannedChange> selected = plan.stream()
                .filter(planned -> planned.condition() == condition)
                .toList();
        return interleaveGroups(
                        interleaveGroups(selected, planned -> planned.change().site()), PlannedChange::model)
                .stream()
                .map(planned -> new TaskUpdate(planned.change()))
                .toList();
    }

    private static List<PlannedChange> interleaveGroups(
            List<PlannedChange> changes, Function<PlannedChange, String> getGroup) {
        record Ranked(PlannedChange change, int rank) {}
        Map<String, Integer> countsByGroup = new HashMap<>();
        List<Ranked> ranked = new ArrayList<>();
        for (PlannedChange change : changes) {
            ranked.add(new Ranked(change, countsByGroup.merge(getGroup.apply(change), 1, Integer::sum)));
        }
        return ranked.stream()
                .sorted(Comparator.comparingInt(Ranked::rank))
                .map(Ranked::change)
                .toList();
    }

    private void resumeUpdates(List<TaskUpdate> batch) {
        if (!batch.isEmpty()) {
            progress.accept("checking " + formatTaskCount(batch) + " of an interrupted rollout");
            batch.forEach(update -> update.recordAnswer(null, monitor.readNanos()));
            updates.addAll(batch);
            monitor.waitUntilReady(batch, options.getMinReadyTime(), this::hasTooManyFailures);
        }
    }

    /** Returns why the rollout stopped, or null if it has tried each task. */
    private @Nullable String runBatches(Deque<TaskUpdate> queue, int totalCount) {
        int unplacedBatchCount = 0;
        for (int batchNumber = 1; !queue.isEmpty() && !hasTooManyFailures(); batchNumber++) {
            if (unplacedBatchCount == MAX_UNPLACED_BATCH_COUNT) {
                return "no task of %d batches in a row was placed. %s"
                        .formatted(unplacedBatchCount, describeFailure(updates.getLast()));
            }
            List<TaskUpdate> passed =
                    updates.stream().filter(TaskUpdate::isWatched).toList();
            List<TaskUpdate> batch = takeFirst(queue, Math.min(maxBatchSize, 1 + BATCH_GROWTH_FACTOR * passed.size()));
            progress.accept("batch %d: updating %s; %d of %d done"
                    .formatted(batchNumber, formatTaskCount(batch), passed.size(), totalCount));
            updates.addAll(batch);
            placeVersions(batch, (site, change) -> site.updateTask(change, true), this::hasTooManyFailures);
            monitor.waitUntilReady(batch, options.getMinReadyTime(), this::hasTooManyFailures);
            // A version may fail later than the minimum time.
            List<TaskUpdate> watched =
                    updates.stream().filter(TaskUpdate::isWatched).toList();
            watched.forEach(update -> update.restartTimeout(monitor.readNanos()));
            monitor.pollTasks(watched);
            unplacedBatchCount = batch.stream().anyMatch(Rollout::isPlaced) ? 0 : unplacedBatchCount + 1;
        }
        if (!hasTooManyFailures()) {
            return null;
        }
        List<TaskUpdate> failed = listFailed();
        return "%d of %d updated tasks failed. %s"
                .formatted(failed.size(), countPlaced(), describeFailure(failed.getFirst()));
    }

    /** A change needs room for both versions. So one that lacks it is sent again once others have freed theirs. */
    private void placeVersions(
            List<TaskUpdate> batch,
            BiFunction<RolloutTarget, FleetChange, FleetChange> request,
            BooleanSupplier isStopped) {
        Deque<TaskUpdate> queue = new ArrayDeque<>(batch);
        int roundSize = batch.size();
        boolean previousRoundPlaced = false;
        while (!queue.isEmpty() && !isStopped.getAsBoolean()) {
            List<TaskUpdate> round = Concurrently.mapAll(takeFirst(queue, roundSize), update -> {
                FleetChange answered = request.apply(getSite(update.change.site()), update.change);
                update.recordAnswer(answered.failure(), monitor.readNanos());
                return update;
            });
            List<TaskUpdate> placed = round.stream().filter(Rollout::isPlaced).toList();
            // A source is released only just after its task is reported ready, so one empty round proves nothing.
            if (!placed.isEmpty() || previousRoundPlaced) {
                round.stream().filter(TaskUpdate::isRefused).forEach(queue::add);
            }
            previousRoundPlaced = !placed.isEmpty();
            if (!queue.isEmpty()) {
                monitor.waitUntilReady(placed, Duration.ZERO, isStopped);
                monitor.waitOneInterval();
            }
            roundSize = placed.isEmpty() ? queue.size() : 2 * placed.size();
        }
    }

    /** Returns how each revert ended. */
    private Map<TaskUpdate, String> revertUpdates(List<TaskUpdate> reverted) {
        // The failed tasks are down, so they go first.
        Deque<TaskUpdate> queue = reverted.stream()
                .sorted(Comparator.comparing(update -> update.getState() != State.FAILED))
                .collect(Collectors.toCollection(ArrayDeque::new));
        Map<TaskUpdate, String> results = new HashMap<>();
        while (!queue.isEmpty()) {
            Map<TaskUpdate, TaskUpdate> reverts = new LinkedHashMap<>();
            takeFirst(queue, maxBatchSize).forEach(update -> reverts.put(update, new TaskUpdate(update.change)));
            List<TaskUpdate> batch = List.copyOf(reverts.values());
            progress.accept(
                    "reverting %s; %d of %d done".formatted(formatTaskCount(batch), results.size(), reverted.size()));
            placeVersions(batch, RolloutTarget::revertTask, () -> false);
            monitor.waitUntilReady(batch, Duration.ZERO, () -> false);
            promoteTasks(batch.stream().filter(Rollout::isPlaced).toList());
            reverts.forEach((update, revert) -> results.put(update, describeRevert(revert)));
        }
        return results;
    }

    private static String describeRevert(TaskUpdate revert) {
        if (revert.getFailure() == null) {
            return "reverted";
        }
        return (isPlaced(revert) ? "reverted, but then: " : "NOT reverted: ") + revert.getFailure();
    }

    /** Tasks that were already failing cannot lose service, so they change together, and stay on the new version. */
    private void repairTasks(List<TaskUpdate> batch) {
        if (!batch.isEmpty()) {
            progress.accept("updating " + formatTaskCount(batch) + " whose current version fails");
            updates.addAll(batch);
            placeVersions(batch, (site, change) -> site.updateTask(change, false), () -> false);
            monitor.waitUntilReady(batch, options.getMinReadyTime(), () -> false);
        }
    }

    private void promoteTasks(List<TaskUpdate> promoted) {
        Map<String, List<TaskUpdate>> updatesBySite =
                promoted.stream().collect(Collectors.groupingBy(update -> update.change.site()));
        var _ = Concurrently.mapAll(updatesBySite.entrySet(), entry -> {
            try {
                getSite(entry.getKey())
                        .promoteTasks(entry.getValue().stream()
                                .map(update -> update.change.task())
                                .toList());
            } catch (CompletionException e) {
                String cause = String.valueOf(requireNonNull(e.getCause()).getMessage());
                entry.getValue().stream().filter(TaskUpdate::isWatched).forEach(update -> update.recordSilence(cause));
            }
            return entry;
        });
    }

    private boolean hasTooManyFailures() {
        return 100L * listFailed().size() > options.maxFailedPercent * countPlaced();
    }

    private List<TaskUpdate> listFailed() {
        return updates.stream()
                .filter(update -> update.getState() == State.FAILED)
                .toList();
    }

    private long countPlaced() {
        return updates.stream().filter(Rollout::isPlaced).count();
    }

    private static boolean isPlaced(TaskUpdate update) {
        return switch (update.getState()) {
            case STARTING, READY, FAILED, UNKNOWN -> true;
            case UNSENT, NOT_PLACED, ENDED -> false;
        };
    }

    private RolloutTarget getSite(String siteId) {
        return requireNonNull(sites.get(siteId));
    }

    private static List<TaskUpdate> takeFirst(Deque<TaskUpdate> queue, int maxCount) {
        return Stream.generate(queue::remove)
                .limit(Math.min(maxCount, queue.size()))
                .toList();
    }

    private static String describeFailure(TaskUpdate update) {
        return update.change.site() + "/" + update.change.task() + ": " + update.getFailure();
    }

    private static @Nullable String joinCauses(@Nullable String failure, @Nullable String revertResult) {
        if (failure == null || revertResult == null) {
            return failure == null ? revertResult : failure;
        }
        return failure + "; " + revertResult;
    }

    private static String formatTaskCount(Collection<TaskUpdate> batch) {
        return batch.size() + (batch.size() == 1 ? " task" : " tasks");
    }
}
