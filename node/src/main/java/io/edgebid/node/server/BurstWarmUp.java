package io.edgebid.node.server;

import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs bursts at a full origin in memory. The JVM compiles a trained method with C2 only once its lambdas have been linked,
 * and a method that the training run did not finish only after hundreds of calls (journal/origin-loop.md).
 */
final class BurstWarmUp {
    private static final int SITE_COUNT = 6;
    private static final int MACHINE_SLOTS = 60;
    private static final int ORIGIN_NODE_COUNT = 3;

    /** About three times what the origin holds. */
    private static final int TASK_COUNT = 500;

    private static final long REQUEST_INTERVAL = Timing.fromMillis(1);

    /** Long enough for a model's load, a report of each state and a renewal of each lease. */
    private static final long RUNNING_TIME = Timing.fromMillis(2200);

    /** Within the first, only the origin is near enough, so it makes room. */
    private static final List<Double> LATENCY_LIMITS_MS = List.of(0.01, 20.0, 35.0, 50.0, 80.0, 80.0, 150.0);

    private BurstWarmUp() {}

    /** Returns the number of placements made. */
    static int exerciseBursts(int burstCount, NegotiationPolicy policy, NodePlugin plugin) {
        MemoryCity city = MemoryCity.startCity(
                IntStream.range(0, SITE_COUNT).mapToObj(BurstWarmUp::createSite).toList(), policy, plugin);
        for (int burst = 0; burst < burstCount; burst++) {
            String prefix = burst + "-";
            city.sendRequests(
                    TASK_COUNT,
                    REQUEST_INTERVAL,
                    index -> ClientRequest.newBuilder()
                            .setSubmit(SubmitTask.newBuilder().setSpec(createTask(prefix + index, index))));
            city.advanceTime(RUNNING_TIME);
            city.sendRequests(
                    TASK_COUNT / 2,
                    REQUEST_INTERVAL,
                    index -> ClientRequest.newBuilder().setOffloadTaskId(prefix + index));
            city.advanceTime(RUNNING_TIME);
            city.sendBatch(TASK_COUNT, index -> ClientRequest.newBuilder().setCancelTaskId(prefix + index));
        }
        return city.getPlacedCount();
    }

    private static Site createSite(int index) {
        int nodeCount = index == 0 ? ORIGIN_NODE_COUNT : 1;
        List<Machine> machines = IntStream.range(0, ORIGIN_NODE_COUNT)
                .mapToObj(machine -> new Machine(machine % nodeCount, MACHINE_SLOTS, 1 << 20))
                .toList();
        return new Site("warm-up-" + index, "warm-up-" + index, TASK_COUNT, machines);
    }

    private static TaskSpec.Builder createTask(String id, int index) {
        TaskKind kind = index % 4 == 0 ? TaskKind.TASK_KIND_CHAT : TaskKind.TASK_KIND_CAMERA;
        return TaskSpec.newBuilder()
                .setId(id)
                .setKind(kind)
                .setModel(kind.name())
                .setAcceleratorSlots(index % 8 == 0 ? 2 : 1)
                .setMemoryMib(64)
                .setUplinkMbps(1)
                .setLatencyLimitMs(LATENCY_LIMITS_MS.get(index % LATENCY_LIMITS_MS.size()))
                .setDurationMs(60_000)
                .setParameters("state_bytes=512 changed_bytes_per_s=100 context_tokens=0");
    }
}
