package io.edgebid.node.server;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.node.executor.SimulatedExecutor;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.EventQueue;
import io.edgebid.node.platform.JitWarmUp;
import io.edgebid.node.platform.Network;
import io.edgebid.node.platform.Platform;
import io.edgebid.node.replication.SnapshotInterval;
import io.edgebid.node.runtime.Node;
import io.edgebid.node.runtime.NodeSettings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.MDC;

/**
 * Moves tasks between in-memory sites before a node starts. A burst may be the first time that a node negotiates,
 * or leads at all, and would otherwise run in the interpreter while competing with the compiler (journal/burst-cpu.md).
 */
final class ProtocolWarmUp implements EventLoop {
    /** The first is the origin. There is room for one more than a round's tasks, so some offloads are refused. */
    private static final List<Site> SITES =
            List.of(createSite("warm-up-1", 3, 1), createSite("warm-up-2", 2, 2), createSite("warm-up-3", 1, 1));

    /** A node's first snapshot comes under load, where compiling its code stalls the site (journal/client-throttle.md). */
    private static final SnapshotInterval SNAPSHOT_INTERVAL =
            new SnapshotInterval(256, SnapshotInterval.DEFAULT.minBytes());

    private static final int TASKS_PER_ROUND = 3;
    /** Long enough for a host to renew its site lease, and to load a camera's model. */
    private static final long RUNNING_TIME = Timing.fromMillis(1200);

    private static final long PREFILL_TIME = Timing.fromMillis(300);

    private static final long TIMEOUT = Timing.fromMillis(60_000);

    private final EventQueue events = new EventQueue();
    private final Map<NodeId, Node> nodes = new LinkedHashMap<>();
    private int placedCount;

    private ProtocolWarmUp() {}

    /**
     * Returns the number of placements made.
     *
     * @param onLoaded runs after the first round, which loads the protocol's classes
     */
    static int exerciseProtocol(NegotiationPolicy policy, NodePlugin plugin, Runnable onLoaded) {
        ProtocolWarmUp city = new ProtocolWarmUp();
        try (var _ = MDC.putCloseable(NodeServer.WARM_UP_LOG_KEY, "true")) {
            city.startNodes(policy, plugin);
        }
        JitWarmUp.repeatRounds(round -> {
            city.runRound(round);
            if (round == 0) {
                onLoaded.run();
            }
        });
        return city.placedCount;
    }

    private void runRound(int round) {
        String prefix = round + "-";
        sendBatch(
                TASKS_PER_ROUND,
                index -> ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder().setSpec(createTask(prefix + index, index))));
        sendBatch(TASKS_PER_ROUND, index -> ClientRequest.newBuilder().setOffloadTaskId(prefix + index));
        // A client asks this when a busy leader leaves its ping unanswered.
        sendBatch(1, _ -> ClientRequest.newBuilder().setGetSite(true));
        events.advanceTime(RUNNING_TIME);
        sendBatch(TASKS_PER_ROUND, index -> ClientRequest.newBuilder().setCancelTaskId(prefix + index));
        makeRoom(prefix + "room-");
        // A chat's winner must restore its state first. The camera's must load its model, in place of an earlier
        // round's.
        offloadReadyTask(createTask(prefix + "chat", 0).setKind(TaskKind.TASK_KIND_CHAT), PREFILL_TIME);
        offloadReadyTask(
                createTask(prefix + "cold", 0).setModel(prefix + "model").setMemoryMib(60), RUNNING_TIME);
    }

    /** Only a ready task's move is prepared. {@code task} becomes ready within {@code startupNanos} at either site. */
    private void offloadReadyTask(TaskSpec.Builder task, long startupNanos) {
        sendBatch(
                1,
                _ -> ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder().setSpec(task)));
        events.advanceTime(startupNanos);
        sendBatch(1, _ -> ClientRequest.newBuilder().setOffloadTaskId(task.getId()));
        events.advanceTime(startupNanos);
        sendBatch(1, _ -> ClientRequest.newBuilder().setCancelTaskId(task.getId()));
    }

    /** The second task can run only at the origin, which must first move the other away. */
    private void makeRoom(String prefix) {
        for (TaskSpec.Builder task :
                List.of(createTask(prefix + 0, 0), createTask(prefix + 1, 0).setLatencyLimitMs(0.01))) {
            sendBatch(
                    1,
                    _ -> ClientRequest.newBuilder()
                            .setSubmit(SubmitTask.newBuilder().setSpec(task)));
        }
        sendBatch(2, index -> ClientRequest.newBuilder().setCancelTaskId(prefix + index));
    }

    /** Tasks fit best on the last node, which does not lead, so that its commands and reports are serialized. */
    private static Site createSite(String id, int nodeCount, int taskCapacity) {
        List<Machine> machines = IntStream.range(0, nodeCount)
                .mapToObj(node -> new Machine(node, taskCapacity * (nodeCount - node), 100))
                .toList();
        return new Site(id, id, taskCapacity, machines);
    }

    @Override
    public long nanoTime() {
        return events.getNowNanos();
    }

    @Override
    public void execute(Runnable task) {
        events.schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        events.schedule(delayNanos, task);
    }

    private void startNodes(NegotiationPolicy policy, NodePlugin plugin) {
        Directory directory = new Directory(SITES);
        for (Site site : directory.getSites()) {
            for (int index : site.listNodes()) {
                NodeId id = new NodeId(site.id(), index);
                Platform platform = new Platform(
                        this,
                        new MemoryNetwork(id),
                        new DiscardingDisk(),
                        new SplittableRandom(nodes.size()),
                        error -> {
                            throw new IllegalStateException("the protocol warm-up failed", error);
                        });
                nodes.put(
                        id,
                        new Node(
                                new NodeSettings(id, directory, policy, SNAPSHOT_INTERVAL),
                                platform,
                                null,
                                new SimulatedExecutor(this),
                                plugin.createWarmUpObserver(site.id(), this)));
            }
        }
        nodes.values().forEach(Node::start);
        events.runUntil(
                () -> nodes.values().stream().allMatch(node -> node.getStatus().ready()), TIMEOUT);
    }

    private void sendBatch(int requestCount, IntFunction<ClientRequest.Builder> createRequest) {
        List<ClientReply> replies = new ArrayList<>();
        ServiceBridge forwarder = new ServiceBridge(
                requireNonNull(nodes.get(new NodeId(SITES.getFirst().id(), 1))), this, this);
        for (int index = 0; index < requestCount; index++) {
            ClientRequest request = createRequest.apply(index).build();
            execute(() -> forwarder.handleRequest(request, replies::add));
        }
        events.runUntil(() -> replies.size() == requestCount, TIMEOUT);
        placedCount += (int)
                replies.stream().filter(reply -> reply.getAnswer().getStarted()).count();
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

    private final class MemoryNetwork implements Network {
        private final NodeId sender;

        MemoryNetwork(NodeId sender) {
            this.sender = sender;
        }

        @Override
        public void send(NodeId destination, Frame frame) {
            try {
                Frame parsed = Frame.parseFrom(frame.toByteArray());
                Runnable deliver = () -> requireNonNull(nodes.get(destination)).receive(sender, parsed, nanoTime());
                schedule(Timing.fromMillis(0.1), deliver);
                if (parsed.hasRequest()) {
                    // A forwarder repeats the requests of a slow burst. This copy meets the original in the leader's
                    // table.
                    schedule(Timing.fromMillis(0.2), deliver);
                }
            } catch (InvalidProtocolBufferException e) {
                throw new IllegalStateException("a serialized frame does not parse", e);
            }
        }

        @Override
        public void keepConnected(Collection<NodeId> peers) {}
    }
}
