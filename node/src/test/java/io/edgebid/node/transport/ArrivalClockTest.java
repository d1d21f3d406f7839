package io.edgebid.node.transport;

import static io.edgebid.core.model.Timing.fromMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
@Timeout(20)
class ArrivalClockTest {
    /** The kernel's timestamps keep to the real wall clock, so the step is either before or after the arrival. */
    @ParameterizedTest
    @CsvSource({"0, 60000", "0, -60000", "60000, 0", "-60000, 0"})
    void stepOfTheWallClockMakesNoArrivalEarlier(int earlierOffsetMs, int laterOffsetMs) throws Exception {
        AtomicLong offsetNanos = new AtomicLong(fromMillis(earlierOffsetMs));
        CompletableFuture<Boolean> accepted = new CompletableFuture<>();
        CompletableFuture<Long> arrivalNanos = new CompletableFuture<>();
        try (NettyEventLoop loop = new NettyEventLoop(arrivalNanos::completeExceptionally);
                Socket socket = new Socket()) {
            Channel listener =
                    loop.bindListener(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), channel -> {
                        ArrivalClock clock = new ArrivalClock(
                                channel,
                                new TlsStream.Buffers().getReadBuffer(),
                                loop::nanoTime,
                                () -> ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) + offsetNanos.get());
                        clock.enableTimestamps(channel);
                        channel.pipeline().addLast(new SimpleChannelInboundHandler<>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, Object message) {
                                arrivalNanos.complete(clock.getArrivalNanos());
                            }
                        });
                        accepted.complete(true);
                    });
            listener.config().setAutoRead(true);
            socket.connect(listener.localAddress());
            accepted.join();
            Thread.sleep(50);

            offsetNanos.set(fromMillis(laterOffsetMs));
            long sentNanos = loop.nanoTime();
            socket.getOutputStream().write(1);

            assertThat(arrivalNanos.get()).isBetween(sentNanos, loop.nanoTime());
        }
    }
}
