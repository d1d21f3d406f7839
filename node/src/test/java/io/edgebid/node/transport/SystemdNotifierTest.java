package io.edgebid.node.transport;

import static io.edgebid.node.transport.TestNetwork.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDomainDatagramChannel;
import io.netty.channel.unix.DomainDatagramPacket;
import io.netty.channel.unix.DomainSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class SystemdNotifierTest {
    private final BlockingQueue<String> states = new LinkedBlockingQueue<>();

    @ParameterizedTest
    @ValueSource(strings = {"", "@"})
    @Timeout(60)
    void pingsWatchdogAndReportsReadinessOnlyOnceReady(String prefix, @TempDir Path directory) throws Exception {
        String socket = prefix + directory.resolve("notify");
        AtomicBoolean ready = new AtomicBoolean();
        try (NettyEventLoop loop = new NettyEventLoop(error -> states.add(error.toString()))) {
            bindReceiver(loop, socket.replace('@', '\0'));
            SystemdNotifier notifier =
                    new SystemdNotifier(loop, loop, Map.of("NOTIFY_SOCKET", socket, "WATCHDOG_USEC", "200000"));

            loop.execute(() -> notifier.start(ready::get));
            for (int index = 0; index < 3; index++) {
                assertThat(takeNext(states)).isEqualTo("WATCHDOG=1");
            }
            ready.set(true);
            assertThat(takeStateChange()).isEqualTo("READY=1");
            loop.execute(notifier::reportStopping);
            assertThat(takeStateChange()).isEqualTo("STOPPING=1");
        }
    }

    private String takeStateChange() throws InterruptedException {
        String state = takeNext(states);
        return state.equals("WATCHDOG=1") ? takeStateChange() : state;
    }

    private void bindReceiver(NettyEventLoop loop, String path) throws InterruptedException {
        var _ = new Bootstrap()
                .group(loop.createBootstrap().config().group())
                .channel(EpollDomainDatagramChannel.class)
                .handler(new SimpleChannelInboundHandler<DomainDatagramPacket>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, DomainDatagramPacket packet) {
                        states.add(packet.content().toString(StandardCharsets.UTF_8));
                    }
                })
                .bind(new DomainSocketAddress(path))
                .sync();
    }
}
