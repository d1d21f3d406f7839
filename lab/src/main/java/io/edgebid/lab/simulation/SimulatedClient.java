package io.edgebid.lab.simulation;

import io.edgebid.client.FailureDetector;
import io.edgebid.client.NodeSelector;
import io.edgebid.client.RetryLoop;
import io.edgebid.client.RetryPolicy;
import io.edgebid.core.model.Replies;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.node.platform.EventQueue;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Fails over between one site's nodes with the client library's {@link RetryLoop} and {@link FailureDetector}. */
final class SimulatedClient implements FailureDetector.Environment {
    static final ClientReply CONNECTION_FAILED =
            Replies.createError(ErrorCode.ERROR_CODE_UNAVAILABLE, "connection failed");

    private static final ClientReply TIMED_OUT =
            Replies.createError(ErrorCode.ERROR_CODE_UNAVAILABLE, "no node of the site answered");

    private final EventQueue events;
    private final List<SimulatedNode> nodes;
    private final NodeSelector selector;
    private final FailureDetector detector;

    SimulatedClient(EventQueue events, List<SimulatedNode> nodes) {
        this.events = events;
        this.nodes = nodes;
        this.selector = new NodeSelector(nodes.size(), events.getNowNanos());
        this.detector = new FailureDetector(nodes.size(), selector, this);
    }

    void sendRequest(ClientRequest request, Consumer<ClientReply> onReply) {
        Call call = new Call(request, onReply);
        events.schedule(Timing.fromMillis((double) RetryPolicy.FAILOVER.timeoutMs), () -> call.finish(TIMED_OUT));
        call.retryLoop.startAttempt();
    }

    @Override
    public long nanoTime() {
        return events.getNowNanos();
    }

    @Override
    public Runnable schedule(long delayNanos, Runnable action) {
        AtomicBoolean cancelled = new AtomicBoolean();
        events.schedule(delayNanos, () -> {
            if (!cancelled.get()) {
                action.run();
            }
        });
        return () -> cancelled.set(true);
    }

    @Override
    public void sendPing(int nodeIndex) {
        long sentNanos = nanoTime();
        nodes.get(nodeIndex).sendPing(() -> {
            detector.recordRoundTrip(nanoTime() - sentNanos);
            detector.recordActivity(nodeIndex);
        });
    }

    @Override
    public void queryLeader(Runnable onFinished) {
        sendRequest(ClientRequest.newBuilder().setGetSite(true).build(), _ -> onFinished.run());
    }

    private final class Call implements RetryLoop.Environment {
        private final ClientRequest request;
        private final Consumer<ClientReply> onReply;
        private final long startNanos = events.getNowNanos();
        private final RetryLoop retryLoop =
                new RetryLoop(RetryPolicy.FAILOVER, selector, detector, SimulatedClient.this, this);
        private boolean finished;

        Call(ClientRequest request, Consumer<ClientReply> onReply) {
            this.request = request;
            this.onReply = onReply;
        }

        @Override
        public void sendAttempt(int nodeIndex) {
            ClientRequest aged =
                    request.toBuilder().setAgeNanos(nanoTime() - startNanos).build();
            nodes.get(nodeIndex).sendRequest(aged, reply -> finishAttempt(nodeIndex, reply));
        }

        @Override
        public boolean isFinished() {
            return finished;
        }

        void finish(ClientReply reply) {
            if (!finished) {
                finished = true;
                retryLoop.cancelTimer();
                onReply.accept(reply);
            }
        }

        private void finishAttempt(int nodeIndex, ClientReply reply) {
            if (RequestSender.isUnavailable(reply)) {
                selector.recordFailure(nodeIndex, nanoTime());
            } else {
                detector.recordActivity(nodeIndex);
                retryLoop.recordSuccess(
                        nodeIndex, nodes.get(nodeIndex).getStatus().leader());
                finish(reply);
            }
            retryLoop.finishAttempt(nodeIndex, /* repeatable= */ false);
        }
    }
}
