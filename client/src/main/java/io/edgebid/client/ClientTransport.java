package io.edgebid.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads and resolved names that any number of {@link SiteClient}s share. Each client runs on one of them. */
public final class ClientTransport implements AutoCloseable {
    private static final int HANDSHAKE_THREAD_COUNT = Runtime.getRuntime().availableProcessors();

    private final EventLoopGroup group;
    private final Map<String, HostAddresses> addressesByHost = new ConcurrentHashMap<>();
    /** Not virtual threads, whose few carriers a lookup would occupy. They exit when idle, so nothing shuts them down. */
    private final Executor lookupExecutor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("edgebid-lookup", /* daemon= */ true));

    /** A TLS handshake computes for milliseconds, which would delay every other request of its event loop. */
    private final ThreadPoolExecutor handshakeExecutor = new ThreadPoolExecutor(
            HANDSHAKE_THREAD_COUNT,
            HANDSHAKE_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            // It holds at most one task for each connection that is opening.
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("edgebid-handshake", /* daemon= */ true));

    private final boolean warmsUp;

    /** The first {@link SiteClient} of this JVM blocks for 1 to 2 s in its constructor, to warm up. */
    public ClientTransport(int threadCount) {
        this(threadCount, /* warmsUp= */ true);
    }

    /** For a program that makes a few calls and exits. Its first calls take several hundred milliseconds. */
    public static ClientTransport createWithoutWarmUp(int threadCount) {
        return new ClientTransport(threadCount, /* warmsUp= */ false);
    }

    private ClientTransport(int threadCount, boolean warmsUp) {
        this.warmsUp = warmsUp;
        handshakeExecutor.allowCoreThreadTimeOut(true);
        group = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("edgebid-client", /* daemon= */ true), NioIoHandler.newFactory());
    }

    void warmUp(SiteAccess access) {
        if (warmsUp) {
            ClientWarmUp.warmUp(access);
        }
    }

    EventLoop assignEventLoop() {
        return group.next();
    }

    Executor getHandshakeExecutor() {
        return handshakeExecutor;
    }

    HostAddresses getAddresses(String host) {
        return addressesByHost.computeIfAbsent(host, _ -> new HostAddresses(host, lookupExecutor));
    }

    /** Closes every connection. Open requests end with an unknown outcome. */
    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
        handshakeExecutor.shutdown();
    }
}
