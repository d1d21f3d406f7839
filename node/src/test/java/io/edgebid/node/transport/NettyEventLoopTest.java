package io.edgebid.node.transport;

import static io.edgebid.node.transport.TestNetwork.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NettyEventLoopTest {
    private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();

    @AutoClose
    private final NettyEventLoop loop = new NettyEventLoop(fatalErrors::add);

    @Test
    void reportsAnExceptionFromATaskOrTimerAsFatal() throws Exception {
        RuntimeException failure = new IllegalStateException();
        Runnable task = () -> {
            throw failure;
        };

        loop.execute(task);
        assertThat(takeNext(fatalErrors)).isSameAs(failure);
        loop.schedule(1, task);
        assertThat(takeNext(fatalErrors)).isSameAs(failure);
    }

    @Test
    void neverFiresATimerEarly() throws Exception {
        BlockingQueue<Long> firedNanos = new LinkedBlockingQueue<>();
        for (long delayNanos = 50_000; delayNanos < 20_000_000; delayNanos *= 2) {
            long startNanos = loop.nanoTime();
            loop.schedule(delayNanos, () -> firedNanos.add(loop.nanoTime()));
            assertThat(takeNext(firedNanos) - startNanos).isGreaterThanOrEqualTo(delayNanos);
        }
    }
}
