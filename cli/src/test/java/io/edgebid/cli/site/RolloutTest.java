package io.edgebid.cli.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.TaskEvent;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.json.Json;
import io.edgebid.cli.site.FleetChange.Action;
import io.edgebid.cli.site.PlannedChange.Condition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs rollouts on virtual time, against origins whose tasks behave as each test says. */
class RolloutTest {
    private static final TaskStatus READY = parseStatus("\"ready\": true, \"failure_count\": 0");
    private static final TaskStatus LOADING = parseStatus("\"ready\": false, \"failure_count\": 0");
    private static final TaskStatus CRASHED =
            parseStatus("\"ready\": true, \"failure_count\": 1, \"last_failure\": \"exited with status 1\"");
    private static final TaskStatus UNPREPARED =
            parseStatus("\"ready\": true, \"failure_count\": 0, \"delay\": \"fault\", \"delayed_move\": \"update\"");

    private final RolloutOptions options = new RolloutOptions();
    private final List<String> progress = new ArrayList<>();
    private final Map<String, Long> updateSecondsByTask = new HashMap<>();
    private final Set<String> updatedIds = new HashSet<>();
    private final Set<String> revertibleIds = new HashSet<>();
    private long nowNanos;

    /** The status of a task's new version, by its id and the seconds since its update. */
    private BiFunction<String, Long, TaskStatus> behavior = (_, _) -> READY;

    private Predicate<String> isRefused = _ -> false;
    private String silentSite = "";

    @Test
    void batchesGrowUpToTheLimitAndEachWaitsForTheMinimumTime() {
        behavior = (_, ageS) -> ageS < 3 ? LOADING : READY;

        Rollout.Result result = runRollout(planUpdates(48, Condition.NORMAL));

        assertThat(listBatchSizes()).containsExactly(1L, 4L, 12L, 12L, 12L, 7L);
        assertThat(getSeconds()).isEqualTo(6 * 13);
        assertThat(result.changes()).hasSize(48).allMatch(change -> change.failure() == null);
        assertThat(result.stopCause()).isNull();
        assertThat(revertibleIds).isEmpty();
    }

    @Test
    void versionThatFailsWithinTheMinimumTimeReachesOneTask() {
        behavior = (_, ageS) -> ageS < 9 ? READY : CRASHED;

        Rollout.Result result = runRollout(planUpdates(48, Condition.NORMAL));

        assertThat(result.stopCause()).isEqualTo("1 of 1 updated tasks failed. a/0: exited with status 1");
        assertThat(result.changes()).map(FleetChange::failure).containsExactly("exited with status 1; reverted");
        assertThat(result.skippedCount()).isEqualTo(47);
        assertThat(updatedIds).isEmpty();
        assertThat(revertibleIds).isEmpty();
    }

    @Test
    void laterFailureOfAnEarlierBatchRevertsEveryBatch() {
        behavior = (_, ageS) -> ageS < 25 ? READY : CRASHED;

        Rollout.Result result = runRollout(planUpdates(48, Condition.NORMAL));

        assertThat(result.changes())
                .hasSize(17)
                .allMatch(change -> change.failure().endsWith("reverted"));
        assertThat(updatedIds).isEmpty();
    }

    @Test
    void versionThatFailsToPrepareIsNotHiddenByTheReadyOldVersion() {
        behavior = (_, _) -> UNPREPARED;

        assertThat(runRollout(planUpdates(48, Condition.NORMAL)).stopCause()).endsWith("no weights");
        assertThat(updatedIds).isEmpty();
    }

    @Test
    void versionThatNeverStaysReadyTimesOut() {
        behavior = (_, ageS) -> ageS % 8 == 0 ? LOADING : READY;

        assertThat(runRollout(planUpdates(48, Condition.NORMAL)).stopCause()).endsWith("not ready after 600 s");
        assertThat(updatedIds).isEmpty();
    }

    @Test
    void largeFleetToleratesAFewFailuresAndRevertsOnlyThose() {
        behavior = (id, _) -> id.endsWith("999") ? CRASHED : READY;

        Rollout.Result result = runRollout(planUpdates(150_000, Condition.NORMAL));

        assertThat(listBatchSizes()).hasSize(12);
        assertThat(result.stopCause()).isNull();
        assertThat(result.changes().stream().filter(change -> change.failure() != null))
                .hasSize(150);
        assertThat(updatedIds).hasSize(149_850);
        assertThat(revertibleIds).isEmpty();
    }

    @Test
    void repeatedCommandRevertsTheFailedBatchOfAnInterruptedOne() {
        behavior = (_, _) -> CRASHED;
        List<PlannedChange> plan = new ArrayList<>(planUpdates(48, Condition.NORMAL));
        plan.set(7, new PlannedChange(plan.get(7).change(), "m", Condition.UNPROMOTED));
        new FakeOrigin("b").updateTask(plan.get(7).change(), true);

        assertThat(runRollout(plan).skippedCount()).isEqualTo(47);
        assertThat(updateSecondsByTask).containsOnlyKeys("7");
        assertThat(updatedIds).isEmpty();
    }

    @Test
    void taskThatWasAlreadyFailingStopsNothingAndIsReported() {
        behavior = (id, _) -> id.equals("0") ? CRASHED : READY;
        List<PlannedChange> plan = new ArrayList<>(planUpdates(8, Condition.NORMAL));
        plan.set(0, new PlannedChange(plan.get(0).change(), "m", Condition.FAILING));

        Rollout.Result result = runRollout(plan);

        assertThat(result.stopCause()).isNull();
        assertThat(result.changes().getLast().failure()).isEqualTo("exited with status 1");
        assertThat(updatedIds).hasSize(8);
    }

    @Test
    void cityWithRoomForOneMoreTaskUpdatesAll() {
        behavior = (_, ageS) -> ageS < 1 ? LOADING : READY;
        isRefused = _ -> updateSecondsByTask.containsValue(getSeconds());

        assertThat(runRollout(planUpdates(48, Condition.NORMAL)).changes())
                .hasSize(48)
                .allMatch(change -> change.failure() == null);
    }

    @Test
    void versionThatNoSiteTakesIsNotTriedOnEveryTask() {
        isRefused = _ -> true;

        Rollout.Result result = runRollout(planUpdates(1000, Condition.NORMAL));

        assertThat(result.changes()).hasSize(100).allMatch(FleetChange::isRefused);
        assertThat(result.stopCause()).endsWith("refused: no_capacity");
    }

    @Test
    void silentSiteKeepsItsReplacedVersionsAndStopsNoOtherSite() {
        silentSite = "b";

        Rollout.Result result = runRollout(planUpdates(8, Condition.NORMAL));

        assertThat(result.stopCause()).isNull();
        assertThat(result.changes())
                .allMatch(change -> (change.failure() != null) == change.site().equals("b"));
        assertThat(revertibleIds).containsExactlyInAnyOrder("1", "3", "5", "7");
    }

    @Test
    void earlyBatchesTryEachModel() {
        behavior = (id, _) -> Integer.parseInt(id) >= 40 ? CRASHED : READY;
        List<PlannedChange> plan = new ArrayList<>(planUpdates(48, Condition.NORMAL));
        plan.subList(40, 48).replaceAll(planned -> new PlannedChange(planned.change(), "other", Condition.NORMAL));

        assertThat(runRollout(plan).skippedCount()).isEqualTo(43);
    }

    private Rollout.Result runRollout(List<PlannedChange> plan) {
        UpdateMonitor.Timer timer = new UpdateMonitor.Timer(() -> nowNanos, duration -> nowNanos += duration.toNanos());
        return new Rollout(Map.of("a", new FakeOrigin("a"), "b", new FakeOrigin("b")), options, timer, progress::add)
                .updateTasks(plan);
    }

    private static List<PlannedChange> planUpdates(int count, Condition condition) {
        return IntStream.range(0, count)
                .mapToObj(index -> new PlannedChange(
                        new FleetChange(index % 2 == 0 ? "a" : "b", "" + index, Action.UPDATE, List.of(), null),
                        "m",
                        condition))
                .toList();
    }

    private List<Long> listBatchSizes() {
        return progress.stream()
                .filter(line -> line.startsWith("batch"))
                .map(line -> Long.parseLong(line.split(" ", -1)[3]))
                .toList();
    }

    private long getSeconds() {
        return Duration.ofNanos(nowNanos).toSeconds();
    }

    private static TaskStatus parseStatus(String fields) {
        return Json.parse("""
                {"id": "any", "state": "running", "fencing_token": 1, "kind": "camera", "model": "m", "accelerator_slots": 1,
                 "memory_mib": 1, "uplink_mbps": 1, "latency_limit_ms": 10, "duration_s": 1, "priority": 0,
                 "forwarding_mbps": 0, %s}""".formatted(fields).getBytes(UTF_8), TaskStatus.class, "status");
    }

    private final class FakeOrigin implements RolloutTarget {
        private final String site;

        FakeOrigin(String site) {
            this.site = site;
        }

        @Override
        public FleetChange updateTask(FleetChange change, boolean revertible) {
            synchronized (updatedIds) {
                if (isRefused.test(change.task())) {
                    return change.withFailure("refused: no_capacity");
                }
                updateSecondsByTask.put(change.task(), getSeconds());
                updatedIds.add(change.task());
                if (revertible) {
                    revertibleIds.add(change.task());
                }
                return change;
            }
        }

        @Override
        public FleetChange revertTask(FleetChange change) {
            synchronized (updatedIds) {
                assertThat(revertibleIds.contains(change.task())).isTrue();
                updatedIds.remove(change.task());
                return change;
            }
        }

        @Override
        public void promoteTasks(List<String> taskIds) {
            synchronized (updatedIds) {
                taskIds.forEach(revertibleIds::remove);
            }
        }

        @Override
        public Map<String, TaskStatus> getStatuses(List<String> taskIds) {
            if (site.equals(silentSite)) {
                throw new CompletionException(new IOException("no node answered"));
            }
            return taskIds.stream()
                    .collect(Collectors.toMap(
                            id -> id,
                            id -> updatedIds.contains(id)
                                    ? behavior.apply(id, getSeconds() - updateSecondsByTask.get(id))
                                    : READY));
        }

        @Override
        public List<TaskEvent> getHistory(String taskId) {
            return List.of(Json.parse("""
                    {"type": "preparation_aborted", "cursor": "1", "time": "", "detail": "no weights"}""".getBytes(UTF_8), TaskEvent.class, "event"));
        }
    }
}
