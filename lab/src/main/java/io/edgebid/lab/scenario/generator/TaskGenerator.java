package io.edgebid.lab.scenario.generator;

import io.edgebid.api.TaskKind;
import io.edgebid.core.model.Resources;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import io.edgebid.lab.scenario.generator.GeneratorSettings.TaskSizes;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;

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

    private final Random random;
    private final List<TaskType> weightedTypes;
    private int taskCount;

    private record TaskType(int weight, TaskKind kind, String model, int slots, int memoryMib, int uplinkMbps) {}

    TaskGenerator(TaskSizes sizes, Random random) {
        this.random = random;
        weightedTypes = TASK_TYPES.stream()
                .filter(type -> sizes != (type.slots() == 1 ? TaskSizes.LARGE : TaskSizes.SMALL))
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
                type.model(),
                type.slots(),
                type.memoryMib(),
                type.uplinkMbps(),
                LATENCY_LIMITS_MS[random.nextInt(LATENCY_LIMITS_MS.length)],
                random.nextInt(3_600, 14_400),
                null,
                null);
    }

    static Submit scheduleTask(Submit task, double atMs, double durationS) {
        return new Submit(
                atMs,
                task.task(),
                task.site(),
                task.kind(),
                task.model(),
                task.acceleratorSlots(),
                task.memoryMib(),
                task.uplinkMbps(),
                task.latencyLimitMs(),
                durationS,
                null,
                null);
    }
}
