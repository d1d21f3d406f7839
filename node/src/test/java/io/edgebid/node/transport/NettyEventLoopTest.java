package io.edgebid.node.transport;

import static io.edgebid.node.transport.TestNetwork.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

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
        loop.executeInBackground(
                () -> {
                    throw failure;
                },
                _ -> {});
        assertThat(takeNext(fatalErrors)).isSameAs(failure);
    }

    @Test
    void dropsATaskThatAnotherThreadSendsAfterClosing() {
        loop.close();

        loop.execute(() -> fatalErrors.add(new IllegalStateException("the task ran")));

        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void runsTasksWhileBackgroundWorkBlocks() throws Exception {
        CompletableFuture<Thread> loopThread = new CompletableFuture<>();
        BlockingQueue<Boolean> finishedOnLoop = new LinkedBlockingQueue<>();

        loop.executeInBackground(loopThread::join, thread -> finishedOnLoop.add(thread == Thread.currentThread()));
        loop.execute(() -> loopThread.complete(Thread.currentThread()));

        assertThat(takeNext(finishedOnLoop)).isTrue();
    }

    @Test
    void acceptsWholeBacklogBeforeRunningTasks() throws Exception {
        BlockingQueue<Integer> acceptedCounts = new LinkedBlockingQueue<>();
        List<Channel> accepted = new ArrayList<>();
        Channel listener = loop.bindListener(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), channel -> {
            accepted.add(channel);
            loop.execute(() -> acceptedCounts.add(accepted.size()));
        });
        for (int index = 0; index < 50; index++) {
            SocketChannel.open(listener.localAddress()).close();
        }

        listener.config().setAutoRead(true);

        assertThat(takeNext(acceptedCounts)).isEqualTo(50);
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

    @Test
    void closesWithoutAWarningWhileItAcceptsConnections() throws Exception {
        ListAppender<ILoggingEvent> lines = new ListAppender<>();
        Logger netty = (Logger) LoggerFactory.getLogger("io.netty");
        netty.setLevel(Level.WARN);
        lines.start();
        netty.addAppender(lines);
        CountDownLatch accepted = new CountDownLatch(1);
        Channel listener = loop.bindListener(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), _ -> {
            accepted.countDown();
            // The other connections are accepted by the same read.
            for (int count = 0; count < 100 && !loop.isClosed(); count++) {
                LockSupport.parkNanos(1_000_000);
            }
        });

        try (Socket first = new Socket();
                Socket second = new Socket()) {
            first.connect(listener.localAddress());
            second.connect(listener.localAddress());
            listener.config().setAutoRead(true);
            accepted.await();
            loop.close();
        } finally {
            netty.detachAppender(lines);
            netty.setLevel(null);
        }

        assertThat(lines.list).noneMatch(line -> line.getThrowableProxy() != null);
    }
}
