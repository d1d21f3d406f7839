package io.edgebid.lab.scenario.generator;

import io.edgebid.api.TaskKind;
import io.edgebid.core.model.Resources;
import io.edgebid.lab.emulation.LinkModel;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import io.edgebid.lab.scenario.generator.GeneratorSettings.TaskSizes;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws tasks with unique ids from a mix of camera and chat models. */
final class TaskGenerator {
    private static final List<TaskType> TASK_TYPES = List.of(
            new TaskType(50, TaskKind.CAMERA, "detector-s", 1, 6_144, 8),
            new TaskType(22, TaskKind.CAMERA, "detector-l", 1, 12_288, 16),
            new TaskType(15, TaskKind.CHAT, "chat-8b", 1, 24_576, 1),
            new TaskType(10, TaskKind.CHAT, "chat-14b", 2, 40_960, 1),
            new TaskType(3, TaskKind.CHAT, "chat-32b", 4, 81_920, 2));
    /** A value is repeated in proportion to its frequency. */
    private static final int[] LATENCY_LIMITS_MS = {20, 20, 35, 35, 35, 50, 50, 50, 80, 80, 80, 80, 150, 150, 150, 150};

    static final int DISTRICT_CAMERA_PRIORITY = 9;
    private static final int CAMERA_PRIORITY = 5;
    private static final int CHAT_PRIORITY = 2;

    private final GeneratorSettings settings;
    private final City city;
    private final LinkModel links;
    private final Random random;
    private final Map<String, Double> districtLimitsMsByOrigin = new HashMap<>();
    private final List<TaskType> weightedTypes;
    private int taskCount;

    private record TaskType(int weight, TaskKind kind, String model, int slots, int memoryMib, int uplinkMbps) {}

    TaskGenerator(GeneratorSettings settings, City city, Random random) {
        this.settings = settings;
        this.city = city;
        this.links = city.createLinkModel();
        this.random = random;
        weightedTypes = TASK_TYPES.stream()
                .filter(type -> !settings.camerasOnly || type.kind() == TaskKind.CAMERA)
                .filter(type -> settings.taskSizes != (type.slots() == 1 ? TaskSizes.LARGE : TaskSizes.SMALL))
                .map(type -> new TaskType(
                        type.weight(),
                        type.kind(),
                        type.model(),
                        type.slots(),
                        settings.scaleMemoryMib(type.memoryMib()),
                        type.uplinkMbps()))
                .flatMap(type -> Collections.nCopies(type.weight(), type).stream())
                .toList();
    }

    double computeMeanAmount(GeneratorSettings.ScarceResource resource) {
        return weightedTypes.stream()
                .mapToLong(type -> resource.getAmount(new Resources(type.slots(), type.memoryMib(), type.uplinkMbps())))
                .average()
                .orElseThrow();
    }

    /** Returns a long-lived preload task. */
    Submit drawTask(String origin) {
        TaskType type = weightedTypes.get(random.nextInt(weightedTypes.size()));
        return new Submit(
                        null,
                        type.kind().name().toLowerCase(Locale.ROOT) + "-" + taskCount++,
                        origin,
                        type.kind(),
                        drawModel(type),
                        type.slots(),
                        type.memoryMib(),
                        type.uplinkMbps(),
                        Math.max(
                                settings.minLatencyLimitMs,
                                LATENCY_LIMITS_MS[random.nextInt(LATENCY_LIMITS_MS.length)]),
                        random.nextInt(3_600, 14_400),
                        selectPriority(type.kind() == TaskKind.CAMERA ? CAMERA_PRIORITY : CHAT_PRIORITY),
                        null,
                        null,
                        null,
                        null)
                .withWork(new WorkGenerator(settings, random).drawWork(type.kind()));
    }

    /** Returns {@code task} as a timed submission, which may be a district camera. */
    Submit scheduleTask(Submit task, double atMs, double durationS) {
        boolean isDistrictCamera = settings.districtCameraFraction > 0
                && task.kind() == TaskKind.CAMERA
                && random.nextDouble() < settings.districtCameraFraction;
        return new Submit(
                        atMs,
                        task.task(),
                        task.site(),
                        task.kind(),
                        task.model(),
                        task.acceleratorSlots(),
                        task.memoryMib(),
                        task.uplinkMbps(),
                        isDistrictCamera
                                ? districtLimitsMsByOrigin.computeIfAbsent(task.site(), this::computeDistrictLimitMs)
                                : task.latencyLimitMs(),
                        durationS,
                        isDistrictCamera ? selectPriority(DISTRICT_CAMERA_PRIORITY) : task.priority(),
                        null,
                        null,
                        null,
                        null)
                .withWork(task.getWork());
    }

    /** Draws one of the type's models by Zipf's law. */
    private String drawModel(TaskType type) {
        return settings.modelVariantCount == 1
                ? type.model()
                : type.model() + "-" + drawZipfRank(random, settings.modelVariantCount);
    }

    /** Returns k, from 1 to {@code count}, with a weight of 1 / k. */
    static int drawZipfRank(Random random, int count) {
        double weightSum =
                IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).sum();
        int rank = 1;
        for (double weight = random.nextDouble(weightSum) - 1; weight >= 0 && rank < count; weight -= 1.0 / rank) {
            rank++;
        }
        return rank;
    }

    private @Nullable Integer selectPriority(int priority) {
        return settings.mixedPriorities ? priority : null;
    }

    /** Returns 90% of the round trip from {@code origin} to the nearest site that is not an origin. */
    private double computeDistrictLimitMs(String origin) {
        return city.sites().stream()
                .skip(settings.originCount)
                .flatMap(site -> Stream.ofNullable(links.findRoute(origin, site.id())))
                .mapToDouble(route -> Math.ceil(9 * route.getMeanRttMs()) / 10)
                .min()
                .orElse(LATENCY_LIMITS_MS[0]);
    }
}
