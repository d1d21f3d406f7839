package io.edgebid.node.server;

import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.node.platform.JitWarmUp;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Moves tasks between in-memory sites before a node starts. A burst may be the first time that a node negotiates,
 * or leads at all, and would otherwise run in the interpreter while competing with the compiler (journal/burst-cpu.md).
 */
final class ProtocolWarmUp {
    /** The first is the origin. There is room for one more than a round's tasks, so some offloads are refused. */
    private static final List<Site> SITES =
            List.of(createSite("warm-up-1", 3, 1), createSite("warm-up-2", 2, 2), createSite("warm-up-3", 1, 1));

    private static final int TASKS_PER_ROUND = 3;
    /** Long enough for a host to renew its site lease, and to load a camera's model. */
    private static final long RUNNING_TIME = Timing.fromMillis(1200);

    private static final long PREFILL_TIME = Timing.fromMillis(300);

    private final MemoryCity city;

    private ProtocolWarmUp(MemoryCity city) {
        this.city = city;
    }

    /**
     * Returns the number of placements made.
     *
     * @param onLoaded runs after the first round, which loads the protocol's classes
     */
    static int exerciseProtocol(NegotiationPolicy policy, NodePlugin plugin, Runnable onLoaded) {
        MemoryCity city = MemoryCity.startCity(SITES, policy, plugin);
        ProtocolWarmUp warmUp = new ProtocolWarmUp(city);
        JitWarmUp.repeatRounds(round -> {
            warmUp.runRound(round);
            if (round == 0) {
                onLoaded.run();
            }
        });
        return city.getPlacedCount();
    }

    private void runRound(int round) {
        String prefix = round + "-";
        city.sendBatch(
                TASKS_PER_ROUND,
                index -> ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder().setSpec(createTask(prefix + index, index))));
        city.sendBatch(TASKS_PER_ROUND, index -> ClientRequest.newBuilder().setOffloadTaskId(prefix + index));
        // A client asks this when a busy leader leaves its ping unanswered.
        city.sendBatch(1, _ -> ClientRequest.newBuilder().setGetSite(true));
        city.advanceTime(RUNNING_TIME);
        city.sendBatch(TASKS_PER_ROUND, index -> ClientRequest.newBuilder().setCancelTaskId(prefix + index));
        makeRoom(prefix + "room-");
        // A chat's winner must restore its state first. The camera's must load its model, in place of an earlier
        // round's.
        offloadReadyTask(createTask(prefix + "chat", 0).setKind(TaskKind.TASK_KIND_CHAT), PREFILL_TIME);
        offloadReadyTask(
                createTask(prefix + "cold", 0).setModel(prefix + "model").setMemoryMib(60), RUNNING_TIME);
    }

    /** Only a ready task's move is prepared. {@code task} becomes ready within {@code startupNanos} at either site. */
    private void offloadReadyTask(TaskSpec.Builder task, long startupNanos) {
        city.sendBatch(
                1,
                _ -> ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder().setSpec(task)));
        city.advanceTime(startupNanos);
        city.sendBatch(1, _ -> ClientRequest.newBuilder().setOffloadTaskId(task.getId()));
        city.advanceTime(startupNanos);
        city.sendBatch(1, _ -> ClientRequest.newBuilder().setCancelTaskId(task.getId()));
    }

    /** The second task can run only at the origin, which must first move the other away. */
    private void makeRoom(String prefix) {
        for (TaskSpec.Builder task :
                List.of(createTask(prefix + 0, 0), createTask(prefix + 1, 0).setLatencyLimitMs(0.01))) {
            city.sendBatch(
                    1,
                    _ -> ClientRequest.newBuilder()
                            .setSubmit(SubmitTask.newBuilder().setSpec(task)));
        }
        city.sendBatch(2, index -> ClientRequest.newBuilder().setCancelTaskId(prefix + index));
    }

    /** Tasks fit best on the last node, which does not lead, so that its commands and reports are serialized. */
    private static Site createSite(String id, int nodeCount, int taskCapacity) {
        List<Machine> machines = IntStream.range(0, nodeCount)
                .mapToObj(node -> new Machine(node, taskCapacity * (nodeCount - node), 100))
                .toList();
        return new Site(id, id, taskCapacity, machines);
    }

    private static TaskSpec.Builder createTask(String id, int index) {
        return TaskSpec.newBuilder()
                .setId(id)
                .setKindValue(index % 2)
                .setModel("model")
                .setAcceleratorSlots(1)
                .setMemoryMib(1)
                .setUplinkMbps(1)
                .setLatencyLimitMs(20 + index)
                // The first is cancelled, and the others complete.
                .setDurationMs(index == 0 ? 60_000 : 500);
    }
}
