package io.edgebid.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The connections to one site's nodes, and what is known about each node. Confined to one event loop. */
final class SiteConnections implements FailureDetector.Environment {
    final EventLoop loop;
    final List<NodeConnections> nodes;
    final NodeSelector selector;
    final FailureDetector detector;
    final RequestThrottle throttle;

    private final Consumer<Runnable> leaderQuery;

    /** {@code leaderQuery} implements {@link #queryLeader}. */
    SiteConnections(ClientTransport transport, SiteAccess access, Consumer<Runnable> leaderQuery) {
        this.leaderQuery = leaderQuery;
        int nodeCount = access.nodeUrls().size();
        loop = transport.assignEventLoop();
        selector = new NodeSelector(nodeCount, System.nanoTime());
        detector = new FailureDetector(nodeCount, selector, this);
        throttle = new RequestThrottle(this, () -> selector.hasSilentNode(nanoTime()));
        SiteAuthority authority = access.nodeUrls().stream().anyMatch(SiteAccess::isEncrypted)
                ? new SiteAuthority(access, transport.getHandshakeExecutor())
                : null;
        nodes = IntStream.range(0, nodeCount)
                .mapToObj(index -> new NodeConnections(
                        transport,
                        loop,
                        access.nodeUrls().get(index),
                        authority,
                        new Http2Session.Observer(() -> detector.recordActivity(index), detector::recordRoundTrip)))
                .toList();
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public Runnable schedule(long delayNanos, Runnable action) {
        Future<?> timer = loop.schedule(action, delayNanos, NANOSECONDS);
        return () -> timer.cancel(false);
    }

    @Override
    public void onLatePing() {
        throttle.recordLatePing();
    }

    @Override
    public boolean isSaturated() {
        return throttle.isLimiting();
    }

    @Override
    public void sendPing(int nodeIndex) {
        nodes.get(nodeIndex).sendPing();
    }

    @Override
    public void queryLeader(Runnable onFinished) {
        leaderQuery.accept(onFinished);
    }
}
