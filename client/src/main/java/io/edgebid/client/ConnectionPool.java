package io.edgebid.client;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Supplier;

/**
 * Lends the connections to a proxy without HTTP/2. Unlike Netty's pools it opens only a few at a time, and a waiting request takes whichever
 * is free first: a TLS handshake for each request would keep an overloaded node overloaded. Confined to one event loop.
 */
final class ConnectionPool {
    static final int MAX_OPENING_COUNT = 16;
    private static final int MAX_CONNECTION_COUNT = 8_192;

    private final EventLoop loop;
    private final Supplier<Future<Channel>> connector;
    private final SequencedSet<Channel> idleChannels = new LinkedHashSet<>();
    private final SequencedSet<Promise<Channel>> waiters = new LinkedHashSet<>();
    private final SequencedSet<Promise<Channel>> newChannelWaiters = new LinkedHashSet<>();
    private int openingCount;
    private int openCount;

    ConnectionPool(EventLoop loop, Supplier<Future<Channel>> connector) {
        this.loop = loop;
        this.connector = connector;
    }

    /** Cancelling the result ends the wait. A failure to connect fails every waiting request. */
    Future<Channel> acquireChannel(boolean newChannelRequired) {
        boolean waitsForNewChannel = newChannelRequired && openCount + newChannelWaiters.size() < MAX_CONNECTION_COUNT;
        if (!waitsForNewChannel && !idleChannels.isEmpty()) {
            return loop.newSucceededFuture(idleChannels.removeLast());
        }
        SequencedSet<Promise<Channel>> queue = waitsForNewChannel ? newChannelWaiters : waiters;
        Promise<Channel> waiter = loop.newPromise();
        queue.add(waiter);
        waiter.addListener(_ -> queue.remove(waiter));
        openChannels();
        return waiter;
    }

    /** Serves the newest waiting request: behind a standing queue, the oldest is about to time out anyway. */
    void releaseChannel(Channel channel) {
        if (channel.isActive() && !tryServe(waiters, channel)) {
            idleChannels.add(channel);
        }
    }

    boolean isEmpty() {
        return openingCount + openCount == 0;
    }

    /** Lends {@code channel} like one that this pool has opened. */
    void addChannel(Channel channel) {
        openCount++;
        if (!tryServe(newChannelWaiters, channel)) {
            releaseChannel(channel);
        }
        channel.closeFuture().addListener(_ -> {
            openCount--;
            idleChannels.remove(channel);
            openChannels();
        });
    }

    void closeIdleChannels() {
        for (Channel channel : List.copyOf(idleChannels)) {
            var _ = channel.close();
        }
        idleChannels.clear();
    }

    private void openChannels() {
        while (openingCount < Math.min(MAX_OPENING_COUNT, waiters.size() + newChannelWaiters.size())
                && openingCount + openCount < MAX_CONNECTION_COUNT) {
            openingCount++;
            Future<Channel> opening = connector.get();
            opening.addListener(_ -> finishOpening(opening));
        }
    }

    private void finishOpening(Future<Channel> opening) {
        openingCount--;
        if (opening.isSuccess()) {
            addChannel(opening.getNow());
            openChannels();
        } else {
            for (SequencedSet<Promise<Channel>> queue : List.of(waiters, newChannelWaiters)) {
                List.copyOf(queue).forEach(waiter -> waiter.tryFailure(opening.cause()));
            }
        }
    }

    private static boolean tryServe(SequencedSet<Promise<Channel>> queue, Channel channel) {
        while (!queue.isEmpty()) {
            if (queue.removeLast().trySuccess(channel)) {
                return true;
            }
        }
        return false;
    }
}
