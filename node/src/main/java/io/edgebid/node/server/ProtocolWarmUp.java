package io.edgebid.node.server;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.node.executor.DeclaredWork;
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
        List<TaskSpec.Builder> statefulTasks = createStatefulTasks(prefix);
        submitTasks(statefulTasks);
        submitTasks(IntStream.range(0, TASKS_PER_ROUND)
                .mapToObj(index -> createTask(prefix + index, index))
                .toList());
        city.sendBatch(TASKS_PER_ROUND, index -> ClientRequest.newBuilder().setOffloadTaskId(prefix + index));
        // A client asks this when a busy leader leaves its ping unanswered.
        city.sendBatch(1, _ -> ClientRequest.newBuilder().setGetSite(true));
        city.advanceTime(RUNNING_TIME);
        city.sendBatch(TASKS_PER_ROUND, index -> ClientRequest.newBuilder().setCancelTaskId(prefix + index));
        makeRoom(prefix + "room-");
        // Only now, since only a ready task's move is prepared.
        city.sendBatch(
                statefulTasks.size(),
                index -> ClientRequest.newBuilder()
                        .setOffloadTaskId(statefulTasks.get(index).getId()));
        city.advanceTime(RUNNING_TIME);
        city.sendBatch(
                statefulTasks.size(),
                index -> ClientRequest.newBuilder()
                        .setCancelTaskId(statefulTasks.get(index).getId()));
    }

    private void submitTasks(List<TaskSpec.Builder> tasks) {
        city.sendBatch(
                tasks.size(),
                index -> ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder().setSpec(tasks.get(index))));
    }

    private static List<TaskSpec.Builder> createStatefulTasks(String prefix) {
        return List.of(
                // Its winner must prefill its context first.
                createStatefulTask(prefix + "chat", new DeclaredWork(6_000, 1_000, 100))
                        .setKind(TaskKind.TASK_KIND_CHAT),
                // Its winner must load its model, in place of an earlier round's.
                createStatefulTask(prefix + "cold", new DeclaredWork(2_000, 200, 0))
                        .setModel(prefix + "model")
                        .setMemoryMib(60),
                createStatefulTask(prefix + "inline", new DeclaredWork(2_000, 200, 0)),
                createStatefulTask(prefix + "stored", new DeclaredWork(80_000, 8_000, 0)));
    }

    /** The second task can run only at the origin, which must first move the other away. */
    private void makeRoom(String prefix) {
        submitTasks(List.of(createTask(prefix + 0, 0)));
        submitTasks(List.of(createTask(prefix + 1, 0).setLatencyLimitMs(0.01)));
        city.sendBatch(2, index -> ClientRequest.newBuilder().setCancelTaskId(prefix + index));
    }

    /** Tasks fit best on the last node, which does not lead, so that its commands and reports are serialized. */
    private static Site createSite(String id, int nodeCount, int taskCapacity) {
        List<Machine> machines = IntStream.range(0, nodeCount)
                .mapToObj(node -> new Machine(node, taskCapacity * (nodeCount - node), 100))
                .toList();
        return new Site(id, id, taskCapacity, machines);
    }

    /** It needs no uplink, so the origin has room for several. */
    private static TaskSpec.Builder createStatefulTask(String id, DeclaredWork work) {
        return createTask(id, 0).clearUplinkMbps().setParameters(requireNonNull(work.toParameters()));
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
