package io.edgebid.lab.aot;

import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskSubmission;
import io.edgebid.client.SiteClient;
import io.edgebid.lab.scenario.City;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The requests of the training run. Refusals train the node too, so no answer is checked. */
final class TrainingWorkload {
    static final String TRAINED_SITE = "a";
    static final String OTHER_SITE = "b";

    /** Only the trained site has three nodes. */
    static final City CITY = new City(
            "training",
            List.of(createSite(TRAINED_SITE, 12), createSite(OTHER_SITE, 1), createSite("c", 1)),
            List.of(new City.CityLink(TRAINED_SITE, OTHER_SITE, 4, 1.0), new City.CityLink(OTHER_SITE, "c", 4, 1.0)));

    private static final int SINGLE_TASK_COUNT = 20;

    /** A site declines tasks for this long after it has shed some, and a model loads sooner. */
    private static final Duration TURN_INTERVAL = Duration.ofMillis(1200);

    private int createdTaskCount;

    private static City.CitySite createSite(String id, int machineCount) {
        return City.CitySite.of(id, id, 100_000, List.of(new City.MachineGroup(machineCount, 1000, 1 << 20)));
    }

    /** Takes {@code taskCount} tasks from their submission through bursts of moves to their end. */
    void sendBursts(SiteClient origin, int taskCount) throws InterruptedException {
        List<String> ids =
                IntStream.range(0, taskCount).mapToObj(_ -> createId()).toList();
        callAll(ids, id -> origin.submitTask(createTask(id, 1, null)));
        Thread.sleep(TURN_INTERVAL);
        callAll(ids, origin::offloadTask);
        callAll(ids, id -> origin.recallTask(id, UUID.randomUUID().toString()));
        waitForReply(origin.shedTasks(taskCount / 2));
        callAll(ids, origin::cancelTask);
        sendSingleRequests(origin);
    }

    /** Each of these has its own commits, so they train the code that runs once for a batch. */
    private void sendSingleRequests(SiteClient origin) {
        for (int index = 0; index < SINGLE_TASK_COUNT; index++) {
            String id = createId();
            waitForReply(origin.submitTask(createTask(id, 1, 0.5)));
            waitForReply(origin.offloadTask(id));
            waitForReply(origin.getTask(id));
            waitForReply(origin.submitTask(createTask(createId(), 1001, null)));
        }
        waitForReply(origin.getSite());
    }

    private String createId() {
        return "task-" + createdTaskCount++;
    }

    private static TaskSubmission createTask(String id, int slotCount, @Nullable Double durationS) {
        int variant = Math.floorMod(id.hashCode(), 4);
        TaskKind kind = variant == 0 ? TaskKind.CHAT : TaskKind.CAMERA;
        return new TaskSubmission(
                id,
                kind,
                "model",
                slotCount,
                64,
                1,
                50 + variant,
                durationS,
                null,
                variant % 2,
                null,
                null,
                null,
                null,
                null);
    }

    private static void callAll(List<String> ids, Function<String, CompletableFuture<?>> call) {
        waitForReply(CompletableFuture.allOf(ids.stream().map(call).toArray(CompletableFuture<?>[]::new)));
    }

    private static void waitForReply(CompletableFuture<?> reply) {
        reply.handle((_, _) -> true).join();
    }
}
