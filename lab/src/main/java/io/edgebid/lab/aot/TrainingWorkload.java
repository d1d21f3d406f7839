package io.edgebid.lab.aot;

import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskSubmission;
import io.edgebid.client.SiteClient;
import io.edgebid.lab.scenario.City;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The requests of the training run. Refusals train the node too, so no answer is checked. */
final class TrainingWorkload {
    static final String TRAINED_SITE = "a";
    static final String OTHER_SITE = "b";

    /** A burst overfills the trained site, so that it also negotiates submissions and makes room for some. */
    private static final int TRAINED_MACHINE_SLOTS = 180;

    /** Only the trained site has three nodes. Among six, the trained node would be a deferred follower, and win no election. */
    static final City CITY = new City(
            "training",
            List.of(
                    createSite(TRAINED_SITE, 6, TRAINED_MACHINE_SLOTS),
                    createSite(OTHER_SITE, 1, 1000),
                    createSite("c", 1, 1000),
                    createSite("d", 1, 3000)),
            List.of(
                    new City.CityLink(TRAINED_SITE, OTHER_SITE, 4, 1.0),
                    new City.CityLink(OTHER_SITE, "c", 4, 1.0),
                    new City.CityLink(TRAINED_SITE, "d", 12, 1.0)));

    private static final int SINGLE_TASK_COUNT = 20;

    /** A site declines tasks for this long after it has shed some, and a model loads sooner. */
    private static final Duration TURN_INTERVAL = Duration.ofMillis(1200);

    /** Requests this far apart have few others in their batch, like those of a burst that lasts for seconds. */
    private static final Duration PACED_INTERVAL = Duration.ofMillis(2);

    /** Within the first, only the origin is near enough. */
    private static final List<Integer> LATENCY_LIMITS_MS = List.of(2, 7, 20, 50, 50, 80, 150, 150);

    /** None, inline, and in the state store. */
    private static final List<Integer> STATE_SIZES = List.of(0, 600, 2048, 2048, 9000);

    private int createdTaskCount;

    private static City.CitySite createSite(String id, int machineCount, int slotCount) {
        return City.CitySite.of(id, id, 100_000, List.of(new City.MachineGroup(machineCount, slotCount, 1 << 20)));
    }

    /**
     * Takes {@code taskCount} tasks from their submission through bursts of moves to their end.
     *
     * @param paced otherwise the requests of a burst come at once
     */
    void sendBursts(SiteClient origin, int taskCount, boolean paced) throws InterruptedException {
        List<String> ids =
                IntStream.range(0, taskCount).mapToObj(_ -> createId()).toList();
        Duration interval = paced ? PACED_INTERVAL : Duration.ZERO;
        callAll(ids, interval, id -> origin.submitTask(createTask(id, 1, null)));
        Thread.sleep(TURN_INTERVAL);
        callAll(ids, interval, origin::offloadTask);
        Thread.sleep(TURN_INTERVAL);
        callAll(
                ids,
                Duration.ZERO,
                id -> origin.recallTask(id, UUID.randomUUID().toString()));
        waitForReply(origin.shedTasks(taskCount / 2));
        callAll(ids, Duration.ZERO, origin::cancelTask);
        sendSingleRequests(origin);
    }

    /** Each of these has its own commits, so they train the code that runs once for a batch. */
    private void sendSingleRequests(SiteClient origin) {
        for (int index = 0; index < SINGLE_TASK_COUNT; index++) {
            String id = createId();
            waitForReply(origin.submitTask(createTask(id, 1, 0.5)));
            waitForReply(origin.offloadTask(id));
            waitForReply(origin.getTask(id));
            waitForReply(origin.submitTask(createTask(createId(), 10_000, null)));
        }
        waitForReply(origin.getSite());
    }

    private String createId() {
        return "task-" + createdTaskCount++;
    }

    private static TaskSubmission createTask(String id, int slotCount, @Nullable Double durationS) {
        SplittableRandom random = new SplittableRandom(id.hashCode());
        int variant = random.nextInt(4);
        int stateBytes = STATE_SIZES.get(random.nextInt(STATE_SIZES.size()));
        TaskKind kind = variant == 0 ? TaskKind.CHAT : TaskKind.CAMERA;
        return new TaskSubmission(
                id,
                kind,
                "model-" + variant,
                slotCount,
                64 + variant,
                1,
                LATENCY_LIMITS_MS.get(random.nextInt(LATENCY_LIMITS_MS.size())),
                durationS,
                null,
                variant / 3,
                null,
                null,
                null,
                stateBytes == 0
                        ? null
                        : "state_bytes=%d changed_bytes_per_s=200 context_tokens=%d"
                                .formatted(stateBytes, kind == TaskKind.CHAT ? 100 : 0),
                null);
    }

    private static void callAll(List<String> ids, Duration interval, Function<String, CompletableFuture<?>> call)
            throws InterruptedException {
        List<CompletableFuture<?>> replies = new ArrayList<>();
        for (String id : ids) {
            replies.add(call.apply(id));
            Thread.sleep(interval);
        }
        waitForReply(CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new)));
    }

    private static void waitForReply(CompletableFuture<?> reply) {
        reply.handle((_, _) -> true).join();
    }
}
