package io.edgebid.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.node.config.TokenFile;
import io.edgebid.node.transport.HandshakePacer;
import io.edgebid.node.transport.NettyEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class HandshakeFloodTest {
    private static final int FLOOD_COUNT = 40;
    private static final int STEP_MS = 10;

    private record Step(String source, long startNanos) {}

    private final BlockingQueue<Step> steps = new LinkedBlockingQueue<>();

    @Test
    void floodGetsHalfOfTheLoopAndDelaysNoOtherAddress() throws Exception {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(false);
        List<Socket> sockets = new ArrayList<>();
        try (TestServer service = new TestServer(ApiServer.Limits.DEFAULT);
                NettyEventLoop loop = new NettyEventLoop(Throwable::printStackTrace)) {
            ApiServer server = new ApiServer(TokenFile.ofOperator("secret"), service, ApiServer.Limits.DEFAULT);
            server.requireTls(_ -> new SlowHandshake(engine));
            BlockingQueue<Channel> accepted = new LinkedBlockingQueue<>();
            Channel listener = loop.bindListener(
                    new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                    channel -> accepted.add(channel.pipeline().addLast(server).channel()));
            listener.config().setAutoRead(true);
            for (int index = 0; index <= FLOOD_COUNT; index++) {
                InetSocketAddress address = (InetSocketAddress) listener.localAddress();
                InetAddress source = InetAddress.ofLiteral(index < FLOOD_COUNT ? "127.0.0.1" : "127.0.0.2");
                sockets.add(new Socket(address.getAddress(), address.getPort(), source, 0));
                accepted.take();
            }
            // All of the input then arrives in one pass of the loop.
            CompletableFuture<Boolean> blocked = new CompletableFuture<>();
            CompletableFuture<Boolean> sent = new CompletableFuture<>();
            loop.execute(() -> {
                blocked.complete(true);
                sent.join();
            });
            blocked.join();
            for (Socket socket : sockets) {
                socket.getOutputStream().write(22);
                // The end of the input must neither overtake nor discard it.
                socket.shutdownOutput();
            }
            sent.complete(true);

            List<Step> order = new ArrayList<>();
            while (order.size() < sockets.size()) {
                order.add(steps.take());
            }

            assertThat(order.stream().map(Step::source).toList().indexOf("127.0.0.2"))
                    .isLessThan(FLOOD_COUNT / 2);
            assertThat(order.getLast().startNanos() - order.getFirst().startNanos())
                    .isGreaterThanOrEqualTo(TimeUnit.MILLISECONDS.toNanos(2 * STEP_MS * FLOOD_COUNT));
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void pauseWithinAStepDoesNotDelayTheNextOne() throws Exception {
        HandshakePacer pacer = new HandshakePacer();
        BlockingQueue<Long> endTimesNanos = new LinkedBlockingQueue<>();
        long pauseNanos = TimeUnit.SECONDS.toNanos(2);
        AtomicLong nextPauseNanos = new AtomicLong(pauseNanos);
        try (NettyEventLoop loop = new NettyEventLoop(Throwable::printStackTrace)) {
            Channel listener = loop.bindListener(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    channel -> pacer.paceHandshake(channel, () -> {
                        LockSupport.parkNanos(nextPauseNanos.getAndSet(0));
                        return endTimesNanos.add(System.nanoTime());
                    }));
            listener.config().setAutoRead(true);
            InetSocketAddress address = (InetSocketAddress) listener.localAddress();
            try (Socket first = new Socket(address.getAddress(), address.getPort());
                    Socket second = new Socket(address.getAddress(), address.getPort())) {
                first.getOutputStream().write(22);
                long resumeNanos = endTimesNanos.take();
                second.getOutputStream().write(22);

                assertThat(endTimesNanos.take() - resumeNanos).isLessThan(pauseNanos * 9 / 10);
            }
        }
    }

    private final class SlowHandshake extends SslHandler {
        SlowHandshake(SSLEngine engine) {
            super(engine);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) throws InterruptedException {
            ReferenceCountUtil.release(message);
            steps.add(new Step(
                    ((InetSocketAddress) context.channel().remoteAddress()).getHostString(), System.nanoTime()));
            Thread.sleep(STEP_MS);
        }
    }
}
