package io.edgebid.node.executor.fencing;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.testing.Prerequisites;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class WatchdogTest {
    @BeforeAll
    static void checkPrerequisites() {
        Prerequisites.requireUserNamespaces();
    }

    @Test
    void survivesAStartThatTakesLongerThanALease() throws Exception {
        List<Long> earlierPids = listWatchdogPids(List.of());
        try (Watchdog watchdog = new Watchdog(System::nanoTime)) {
            FutureTask<Long> creatorPid = new FutureTask<>(watchdog::armTimer);
            Thread.ofPlatform().start(creatorPid);
            while (listWatchdogPids(earlierPids).isEmpty() && !creatorPid.isDone()) {
                Thread.sleep(1);
            }
            long pid = listWatchdogPids(earlierPids).getFirst();

            sendSignal("STOP", pid);
            Thread.sleep(Duration.ofNanos(Timing.WORKER_LEASE));
            sendSignal("CONT", pid);

            assertThat(creatorPid.get()).isPositive();
        }
    }

    @Test
    void pauseWhileItReadsTheClocksDoesNotAdvanceTheDeadline() throws Exception {
        AtomicInteger readCount = new AtomicInteger();
        LongSupplier leaseClock = () -> {
            // The first reading is for the idle timeout.
            if (readCount.incrementAndGet() == 2) {
                LockSupport.parkNanos(Timing.WORKER_LEASE / 2);
            }
            return System.nanoTime();
        };
        try (Watchdog watchdog = new Watchdog(leaseClock)) {
            long creatorPid = watchdog.armTimer();
            Thread.sleep(Duration.ofNanos(Timing.WORKER_LEASE / 10));

            assertThat(watchdog.armTimer()).isEqualTo(creatorPid);
        }
    }

    private static List<Long> listWatchdogPids(List<Long> excludedPids) {
        return ProcessHandle.current()
                .children()
                .filter(child -> child.info().command().orElse("").endsWith("java"))
                .map(ProcessHandle::pid)
                .filter(pid -> !excludedPids.contains(pid))
                .toList();
    }

    private static void sendSignal(String signal, long pid) throws Exception {
        new ProcessBuilder("/bin/sh", "-c", "kill -s " + signal + " " + pid)
                .start()
                .waitFor();
    }
}
