package io.edgebid.node.call;

import io.edgebid.core.model.FrameSender;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.NodeCall;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.FrameReceiver;
import io.edgebid.node.validation.FrameFilter;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Queries between two nodes, beside the protocol. A lost one ends by its timeout. It receives on the event loop. */
public final class NodeCalls implements FrameReceiver {
    private static final long TIMEOUT = Timing.fromMillis(1000);
    /** Beyond this many, a query gets no reply. */
    private static final int MAX_SERVED_COUNT = 64;

    private final NodeId self;
    private final EventLoop loop;
    private final FrameSender sender;
    private final FrameReceiver protocol;
    private final FrameFilter filter;
    private final Map<NodeCall.BodyCase, Handler> handlers = new ConcurrentHashMap<>();
    private final Map<Long, OpenCall> callsById = new HashMap<>();
    private long nextCallId = new SecureRandom().nextLong();
    private int servedCount;

    /** Answers one kind of query, on a thread that may block. */
    public interface Handler {
        NodeCall.Builder answerQuery(NodeId sender, NodeCall query) throws IOException;
    }

    private record OpenCall(NodeId destination, CompletableFuture<NodeCall> reply) {}

    /** {@code protocol} gets every other frame. */
    public NodeCalls(
            NodeId self,
            EventLoop loop,
            FrameSender sender,
            FrameReceiver protocol,
            Consumer<RuntimeException> errorHandler) {
        this.self = self;
        this.loop = loop;
        this.sender = sender;
        this.protocol = protocol;
        this.filter = new FrameFilter(self, sender, (_, _) -> {}, errorHandler);
    }

    public void addHandler(NodeCall.BodyCase kind, Handler handler) {
        handlers.put(kind, handler);
    }

    /** Completes on the event loop, with the default instance if no reply came in time. */
    public CompletableFuture<NodeCall> sendCall(NodeId destination, NodeCall.Builder query) {
        CompletableFuture<NodeCall> reply = new CompletableFuture<>();
        loop.execute(() -> {
            long callId = nextCallId++;
            callsById.put(callId, new OpenCall(destination, reply));
            loop.schedule(TIMEOUT, () -> {
                OpenCall call = callsById.remove(callId);
                if (call != null) {
                    call.reply().complete(NodeCall.getDefaultInstance());
                }
            });
            sendFrame(destination, query.setCallId(callId));
        });
        return reply;
    }

    @Override
    public void receive(NodeId peer, Frame frame, long arrivalNanos) {
        if (!frame.hasNodeCall()) {
            protocol.receive(peer, frame, arrivalNanos);
            return;
        }
        Frame valid = filter.filterFrame(peer, frame);
        if (valid == null) {
            return;
        }
        NodeCall call = valid.getNodeCall();
        if (!call.getReply()) {
            serveQuery(peer, call);
            return;
        }
        OpenCall open = callsById.get(call.getCallId());
        if (open != null && open.destination().equals(peer)) {
            callsById.remove(call.getCallId());
            open.reply().complete(call);
        }
    }

    @Override
    public void receiveValid(NodeId peer, Frame frame, long arrivalNanos) {
        if (frame.hasNodeCall()) {
            receive(peer, frame, arrivalNanos);
        } else {
            protocol.receiveValid(peer, frame, arrivalNanos);
        }
    }

    @Override
    public void handleDisconnection(NodeId peer) {
        protocol.handleDisconnection(peer);
    }

    @Override
    public void handleDialFailure(NodeId peer) {
        protocol.handleDialFailure(peer);
    }

    private void serveQuery(NodeId peer, NodeCall query) {
        Handler handler = handlers.get(query.getBodyCase());
        if (handler == null || servedCount >= MAX_SERVED_COUNT) {
            return;
        }
        servedCount++;
        // Not the loop's background threads, which the log and the states need.
        Thread.startVirtualThread(() -> {
            try {
                NodeCall.Builder reply = handler.answerQuery(peer, query);
                loop.execute(() -> sendFrame(peer, reply.setReply(true).setCallId(query.getCallId())));
            } catch (IOException _) {
                // The caller's timeout ends its call.
            } finally {
                loop.execute(() -> servedCount--);
            }
        });
    }

    private void sendFrame(NodeId destination, NodeCall.Builder call) {
        Frame frame = Frame.newBuilder().setNodeCall(call).build();
        if (destination.equals(self)) {
            receive(self, frame, loop.nanoTime());
        } else {
            sender.send(destination, frame);
        }
    }
}
