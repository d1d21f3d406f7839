package io.edgebid.node.transport;

import io.edgebid.node.platform.EventLoop;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainDatagramChannel;
import io.netty.channel.unix.DomainSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Speaks sd_notify(3), if systemd started the process. It runs on the event loop, so a blocked loop misses its watchdog.
 */
public final class SystemdNotifier {
    private static final Logger LOG = LoggerFactory.getLogger(SystemdNotifier.class);
    private static final long READINESS_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int PINGS_PER_TIMEOUT = 4;

    private final EventLoop loop;
    private final NettyEventLoop socketLoop;
    private final DomainSocketAddress address;

    private final long pingIntervalNanos;

    public SystemdNotifier(EventLoop loop, NettyEventLoop socketLoop, Map<String, String> environment) {
        this.loop = loop;
        this.socketLoop = socketLoop;
        // A leading @ means the abstract namespace.
        address = new DomainSocketAddress(
                environment.getOrDefault("NOTIFY_SOCKET", "").replaceFirst("^@", "\0"));
        pingIntervalNanos =
                TimeUnit.MICROSECONDS.toNanos(Long.parseLong(environment.getOrDefault("WATCHDOG_USEC", "0")))
                        / PINGS_PER_TIMEOUT;
        if (!address.path().isEmpty() && !Epoll.isAvailable()) {
            throw new IllegalArgumentException(
                    "NOTIFY_SOCKET needs Netty's native library, which is loaded from java.io.tmpdir: "
                            + Epoll.unavailabilityCause());
        }
    }

    /** Starts the watchdog's pings, and reports readiness once {@code isReady} is true. */
    public void start(BooleanSupplier isReady) {
        if (!address.path().isEmpty()) {
            reportReadiness(isReady);
            pingWatchdog();
        }
    }

    public void reportStopping() {
        sendState("STOPPING=1");
    }

    private void reportReadiness(BooleanSupplier isReady) {
        if (isReady.getAsBoolean()) {
            sendState("READY=1");
        } else {
            loop.schedule(READINESS_POLL_NANOS, () -> reportReadiness(isReady));
        }
    }

    private void pingWatchdog() {
        if (pingIntervalNanos > 0) {
            sendState("WATCHDOG=1");
            loop.schedule(pingIntervalNanos, this::pingWatchdog);
        }
    }

    /** Uses a new socket for each message, as libsystemd does. */
    private void sendState(String state) {
        if (address.path().isEmpty()) {
            return;
        }
        ChannelFuture connecting = new Bootstrap()
                .group(socketLoop.createBootstrap().config().group())
                .channel(EpollDomainDatagramChannel.class)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(address);
        var _ = connecting.addListener(result -> {
            if (result.isSuccess()) {
                var _ = connecting
                        .channel()
                        .writeAndFlush(Unpooled.copiedBuffer(state, StandardCharsets.UTF_8))
                        .addListener(ChannelFutureListener.CLOSE);
            } else {
                LOG.warn(
                        "cannot send {} to NOTIFY_SOCKET: {}",
                        state,
                        result.cause().toString());
            }
        });
    }
}
