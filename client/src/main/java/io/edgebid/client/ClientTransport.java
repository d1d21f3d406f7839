package io.edgebid.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** The threads that any number of {@link SiteClient}s share. Each client runs on one of them. */
public final class ClientTransport implements AutoCloseable {
    private final EventLoopGroup group;

    public ClientTransport(int threadCount) {
        group = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("edgebid-client", /* daemon= */ true), NioIoHandler.newFactory());
    }

    EventLoop assignEventLoop() {
        return group.next();
    }

    /** Closes every connection. Open requests end with an unknown outcome. */
    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
}
