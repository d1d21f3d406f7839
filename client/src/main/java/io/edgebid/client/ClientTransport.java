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
import java.util.concurrent.TimeUnit;

/** The threads and resolved names that any number of {@link SiteClient}s share. Each client runs on one of them. */
public final class ClientTransport implements AutoCloseable {
    private final EventLoopGroup group;
    private final Map<String, HostAddresses> addressesByHost = new ConcurrentHashMap<>();
    /** Not virtual threads, whose few carriers a lookup would occupy. They exit when idle, so nothing shuts them down. */
    private final Executor lookupExecutor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("edgebid-lookup", /* daemon= */ true));

    private final boolean warmsUp;

    /** The first {@link SiteClient} of this JVM blocks for about a second in its constructor, to warm up. */
    public ClientTransport(int threadCount) {
        this(threadCount, /* warmsUp= */ true);
    }

    /** For a program that makes a few calls and exits. Its first calls take several hundred milliseconds. */
    public static ClientTransport createWithoutWarmUp(int threadCount) {
        return new ClientTransport(threadCount, /* warmsUp= */ false);
    }

    private ClientTransport(int threadCount, boolean warmsUp) {
        this.warmsUp = warmsUp;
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

    HostAddresses getAddresses(String host) {
        return addressesByHost.computeIfAbsent(host, _ -> new HostAddresses(host, lookupExecutor));
    }

    /** Closes every connection. Open requests end with an unknown outcome. */
    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
}
