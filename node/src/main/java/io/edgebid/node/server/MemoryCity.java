package io.edgebid.node.server;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.executor.SimulatedExecutor;
import io.edgebid.node.executor.StateListener;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.EventQueue;
import io.edgebid.node.platform.Network;
import io.edgebid.node.platform.NodeObserver;
import io.edgebid.node.platform.Platform;
import io.edgebid.node.replication.SnapshotInterval;
import io.edgebid.node.runtime.Node;
import io.edgebid.node.runtime.NodeSettings;
import io.edgebid.node.state.ChunkFormat;
import io.edgebid.node.state.StatePlatform;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.slf4j.MDC;

/** Sites in this process's memory and in virtual time, on which a warm-up runs the protocol. */
final class MemoryCity implements EventLoop {
    /** A node's first snapshot comes under load, where compiling its code stalls the site (journal/client-throttle.md). */
    private static final SnapshotInterval SNAPSHOT_INTERVAL =
            new SnapshotInterval(256, SnapshotInterval.DEFAULT.minBytes());

    private static final long TIMEOUT = Timing.fromMillis(60_000);

    private static final long STATE_STORE_BYTES = 64 << 20;
    private static final double PREFILL_TOKENS_PER_S = 16_000;

    private final EventQueue events = new EventQueue();
    private final Map<NodeId, Node> nodes = new LinkedHashMap<>();
    private final String originId;
    private int placedCount;

    private MemoryCity(String originId) {
        this.originId = originId;
    }

    /** Returns when every node is ready. */
    static MemoryCity startCity(List<Site> sites, NegotiationPolicy policy, NodePlugin plugin) {
        MemoryCity city = new MemoryCity(sites.getFirst().id());
        try (var _ = MDC.putCloseable(NodeServer.WARM_UP_LOG_KEY, "true")) {
            city.startNodes(sites, policy, plugin);
        }
        return city;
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

    private void startNodes(List<Site> sites, NegotiationPolicy policy, NodePlugin plugin) {
        Directory directory = new Directory(sites);
        for (Site site : directory.getSites()) {
            for (int index : site.listNodes()) {
                NodeId id = new NodeId(site.id(), index);
                Platform platform = new Platform(
                        this, new MemoryNetwork(id), new WarmUpDisk(), new SplittableRandom(nodes.size()), error -> {
                            throw new IllegalStateException("the protocol warm-up failed", error);
                        });
                StatePlatform statePlatform = new StatePlatform(
                        this, platform.network(), ChunkFormat.STANDARD, STATE_STORE_BYTES, platform.random()::nextLong);
                NodeObserver observer = plugin.createWarmUpObserver(site.id(), this);
                SimulatedExecutor executor = new SimulatedExecutor(this);
                if (observer instanceof StateListener listener) {
                    executor.setStateListener(listener);
                }
                directory.listMachines(id).forEach(machine -> executor.setPrefillRate(machine, PREFILL_TOKENS_PER_S));
                NodeSettings settings = new NodeSettings(id, directory, policy, SNAPSHOT_INTERVAL);
                nodes.put(id, new Node(settings, platform, statePlatform, executor, observer));
            }
        }
        nodes.values().forEach(Node::start);
        events.runUntil(
                () -> nodes.values().stream().allMatch(node -> node.getStatus().ready()), TIMEOUT);
    }

    /** Sends the requests at once to a follower of the first site, and returns when all are answered. */
    void sendBatch(int requestCount, IntFunction<ClientRequest.Builder> createRequest) {
        sendRequests(requestCount, 0, createRequest);
    }

    /** As {@link #sendBatch}, with {@code intervalNanos} between two requests. */
    void sendRequests(int requestCount, long intervalNanos, IntFunction<ClientRequest.Builder> createRequest) {
        List<ClientReply> replies = new ArrayList<>();
        ServiceBridge forwarder = new ServiceBridge(requireNonNull(nodes.get(new NodeId(originId, 1))), this, this);
        for (int index = 0; index < requestCount; index++) {
            ClientRequest request = createRequest.apply(index).build();
            schedule(index * intervalNanos, () -> forwarder.handleRequest(request, replies::add));
        }
        events.runUntil(() -> replies.size() == requestCount, TIMEOUT);
        placedCount += (int)
                replies.stream().filter(reply -> reply.getAnswer().getStarted()).count();
    }

    void advanceTime(long durationNanos) {
        events.advanceTime(durationNanos);
    }

    int getPlacedCount() {
        return placedCount;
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
                Node receiver = requireNonNull(nodes.get(destination));
                Runnable deliver = parsed.hasStateTransfer()
                        ? () -> receiver.receiveStateFrame(sender, parsed, nanoTime())
                        : () -> receiver.receive(sender, parsed, nanoTime());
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
