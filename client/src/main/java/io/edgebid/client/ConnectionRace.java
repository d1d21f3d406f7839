package io.edgebid.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.util.List;
import java.util.function.Function;

/** Connects to the first of a host's addresses that accepts, with staggered attempts as in RFC 8305. */
final class ConnectionRace {
    private static final long ATTEMPT_DELAY_MS = 250;

    private final EventLoop loop;
    private final List<InetAddress> addresses;
    private final Function<InetAddress, ChannelFuture> connector;
    private final Promise<Channel> result;
    private int startedCount;
    private int failedCount;

    ConnectionRace(
            EventLoop loop,
            List<InetAddress> addresses,
            Function<InetAddress, ChannelFuture> connector,
            Promise<Channel> result) {
        this.loop = loop;
        this.addresses = addresses;
        this.connector = connector;
        this.result = result;
    }

    void start() {
        startAttempt(0);
    }

    /** Follows the previous attempt's failure or its delay, whichever comes first. */
    private void startAttempt(int index) {
        if (index != startedCount || index == addresses.size() || result.isDone()) {
            return;
        }
        startedCount++;
        if (index + 1 < addresses.size()) {
            var _ = loop.schedule(() -> startAttempt(index + 1), ATTEMPT_DELAY_MS, MILLISECONDS);
        }
        ChannelFuture connection = connector.apply(addresses.get(index));
        connection.addListener(_ -> {
            if (connection.isSuccess()) {
                if (!result.trySuccess(connection.channel())) {
                    var _ = connection.channel().close();
                }
            } else if (++failedCount == addresses.size()) {
                result.tryFailure(connection.cause());
            } else {
                startAttempt(index + 1);
            }
        });
    }
}
