package io.edgebid.gateway.protocol;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Opens TCP channels. */
public final class Sockets {
    private static final int CONNECT_TIMEOUT_MS = 3000;

    /** Netty's own resolver would block an event loop. */
    private static final Executor LOOKUP_EXECUTOR =
            Executors.newCachedThreadPool(new DefaultThreadFactory("edgebid-gateway-lookup", /* daemon= */ true));

    private Sockets() {}

    public static EventLoopGroup createLoops(int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory("edgebid-gateway", /* daemon= */ true),
                NioIoHandler.newFactory());
    }

    public static ChannelFuture bindListener(
            EventLoopGroup loops, InetSocketAddress address, Consumer<Channel> initializer) {
        return new ServerBootstrap()
                .group(loops)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(createInitializer(initializer))
                .bind(address);
    }

    /** The result's listeners run on {@code loop}. */
    public static Future<Channel> openConnection(EventLoop loop, String host, int port, Consumer<Channel> initializer) {
        Promise<Channel> result = loop.newPromise();
        Bootstrap bootstrap = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .disableResolver()
                .handler(createInitializer(initializer));
        Executor executor =
                NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host) ? Runnable::run : LOOKUP_EXECUTOR;
        executor.execute(() -> {
            try {
                ChannelFuture connection = bootstrap.connect(new InetSocketAddress(host, port));
                connection.addListener(_ -> {
                    if (connection.isSuccess()) {
                        result.setSuccess(connection.channel());
                    } else {
                        result.setFailure(connection.cause());
                    }
                });
            } catch (IllegalArgumentException e) {
                result.setFailure(e);
            }
        });
        return result;
    }

    public static ChannelHandler createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initializer.accept(channel);
            }
        };
    }
}
