package io.edgebid.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.WorkLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class MigratingEventLoopTest {
    private final List<Throwable> errors = new CopyOnWriteArrayList<>();
    private final NettyEventLoop ownThread = new NettyEventLoop(errors::add);
    private final NettyEventLoop networkThread = ownThread.createSibling("network-loop");
    private final MigratingEventLoop loop = new MigratingEventLoop(networkThread, ownThread);

    @AfterEach
    void closeThreads() {
        networkThread.close();
        ownThread.close();
        assertThat(errors).isEmpty();
    }

    @Test
    void leavesTheNetworkThreadForMuchWorkAndReturnsWhenIdle() {
        assertThat(callOnLoop(MigratingEventLoopTest::getThreadName)).startsWith("network-loop");

        CompletableFuture<String> nextThread = new CompletableFuture<>();
        loop.execute(() -> {
            blockForTwoSlices();
            loop.execute(() -> nextThread.complete(getThreadName()));
        });

        assertThat(nextThread.join()).startsWith("event-loop");
        waitUntilShared();
    }

    @Test
    void runsTasksAndTimersOneAtATimeAndInOrderAcrossMigrations() {
        List<Integer> taskIndexes = new ArrayList<>();
        List<Integer> timerIndexes = new ArrayList<>();
        int count = 20_000;

        for (int index = 0; index < count; index++) {
            int taskIndex = index;
            loop.execute(() -> {
                taskIndexes.add(taskIndex);
                loop.schedule(0, () -> timerIndexes.add(taskIndex));
            });
            if (index % 1000 == 0) {
                waitUntilShared();
            } else if (index % 2000 == 300) {
                networkThread.execute(() -> loop.blockNetworkThread(() -> callOnLoop(() -> true)));
            } else if (index % 2000 == 1300) {
                loop.execute(MigratingEventLoopTest::blockForTwoSlices);
            }
        }
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        loop.execute(() -> loop.schedule(0, () -> finished.complete(true)));
        finished.join();

        assertThat(taskIndexes)
                .isEqualTo(IntStream.range(0, count).boxed().toList())
                .isEqualTo(timerIndexes);
    }

    @Test
    void runsItsDueTimersAndTasksWhileTheNetworkThreadWaitsForThem() {
        CompletableFuture<Boolean> timerRun = new CompletableFuture<>();
        CompletableFuture<Boolean> taskRun = new CompletableFuture<>();

        var result = CompletableFuture.supplyAsync(
                () -> {
                    loop.schedule(0, () -> timerRun.complete(true));
                    loop.execute(() -> taskRun.complete(true));
                    loop.blockNetworkThread(() -> {
                        CompletableFuture.allOf(timerRun, taskRun).join();
                        // An idle loop must not return to the blocked thread.
                        IntStream.range(0, 5).forEach(_ -> blockForTwoSlices());
                        assertThat(callOnLoop(MigratingEventLoopTest::getThreadName))
                                .startsWith("event-loop");
                    });
                    return true;
                },
                networkThread::execute);

        assertThat(result.join()).isTrue();
    }

    @Test
    void countsOnlyItsOwnProcessorTimeAcrossMigrations() {
        long busyNanos = 20 * WorkLimits.TIME_SLICE;
        CompletableFuture.runAsync(() -> spin(ownThread, busyNanos), ownThread::execute)
                .join();
        long startNanos = callOnLoop(loop::getProcessorNanos);

        loop.execute(() -> spin(networkThread, busyNanos));
        long migratedNanos = callOnLoop(loop::getProcessorNanos);
        waitUntilShared();

        assertThat(migratedNanos - startNanos).isBetween(busyNanos, 2 * busyNanos - 1);
        assertThat(callOnLoop(loop::getProcessorNanos)).isGreaterThanOrEqualTo(migratedNanos);
    }

    private void waitUntilShared() {
        while (!callOnLoop(MigratingEventLoopTest::getThreadName).startsWith("network-loop")) {
            blockForTwoSlices();
        }
    }

    private <T> T callOnLoop(Supplier<T> supplier) {
        return CompletableFuture.supplyAsync(supplier, loop::execute).join();
    }

    private static void spin(NettyEventLoop thread, long processorNanos) {
        long endNanos = thread.getProcessorNanos() + processorNanos;
        while (thread.getProcessorNanos() < endNanos) {
            Thread.onSpinWait();
        }
    }

    private static void blockForTwoSlices() {
        long endNanos = System.nanoTime() + 2 * WorkLimits.TIME_SLICE;
        while (System.nanoTime() < endNanos) {
            LockSupport.parkNanos(endNanos - System.nanoTime());
        }
    }

    private static String getThreadName() {
        return Thread.currentThread().getName();
    }
}
