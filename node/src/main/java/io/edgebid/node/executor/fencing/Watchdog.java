package io.edgebid.node.executor.fencing;

import io.edgebid.core.model.Timing;
import io.edgebid.node.executor.sandbox.Namespaces;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link WatchdogMain} process running, with its timer at the earliest deadline of any task process. */
public final class Watchdog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
    /** The timer is always set, so a paused watchdog process dies instead of blocking {@link #armTimer} indefinitely. */
    private static final long IDLE_TIMEOUT = Timing.WORKER_LEASE;

    /** A longer time between two readings of the boot clock was a pause of this thread. */
    private static final long MAX_CLOCK_READ_DURATION = Timing.fromMillis(2);

    private final LongSupplier leaseClock;
    private final Map<LeaseDeadline, Long> deadlines = new ConcurrentHashMap<>();
    private final Thread renewer = Thread.ofPlatform().daemon().name("watchdog").unstarted(this::renewTimer);
    private @Nullable Process process;
    private volatile boolean closed;

    public Watchdog(LongSupplier leaseClock) {
        this.leaseClock = leaseClock;
    }

    public void start() throws IOException {
        armTimer();
        renewer.start();
    }

    /** Does not block. {@code deadlineNanos} is on the clock of the leases. */
    void setDeadline(LeaseDeadline task, long deadlineNanos) {
        if (!Long.valueOf(deadlineNanos).equals(deadlines.put(task, deadlineNanos))) {
            LockSupport.unpark(renewer);
        }
    }

    public void removeDeadline(LeaseDeadline task) {
        deadlines.remove(task);
        LockSupport.unpark(renewer);
    }

    /** Waits until the kernel enforces every deadline set so far, and returns the process that created the namespace. */
    public synchronized long armTimer() throws IOException {
        if (closed) {
            throw new IOException("the executor is closed");
        }
        if (process != null) {
            try {
                return sendDeadline(process);
            } catch (IOException _) {
                LOG.warn("the watchdog and all task processes were killed, by a signal or because the node was paused");
            }
        }
        process = startProcess();
        // On a busy host, a deadline that is computed before the JVM has started could pass before it is read.
        if (process.getInputStream().read() < 0) {
            throw new IOException("the watchdog process exited");
        }
        return sendDeadline(process);
    }

    private long sendDeadline(Process process) throws IOException {
        try {
            DataOutputStream requests = new DataOutputStream(process.getOutputStream());
            long deadlineNanos = deadlines.values().stream().reduce(leaseClock.getAsLong() + IDLE_TIMEOUT, Math::min);
            requests.writeLong(deadlineNanos + measureBootOffsetNanos());
            requests.flush();
            return new DataInputStream(process.getInputStream()).readLong();
        } catch (IOException e) {
            process.destroyForcibly();
            throw new IOException("the watchdog process exited", e);
        }
    }

    /** Returns the kernel timer's clock minus that of the leases. The result is at most 2 ms too low, and never too high. */
    private long measureBootOffsetNanos() {
        while (true) {
            long bootNanos = KillTimer.readBootNanos();
            long leaseNanos = leaseClock.getAsLong();
            if (KillTimer.readBootNanos() - bootNanos <= MAX_CLOCK_READ_DURATION) {
                return bootNanos - leaseNanos;
            }
        }
    }

    public boolean isClosed() {
        return closed;
    }

    /** The next task gets a new watchdog process. The signal can fail, but this also closes the input at whose end it exits. */
    public synchronized void killTasks() {
        if (process != null) {
            process.destroyForcibly();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        killTasks();
    }

    private void renewTimer() {
        while (!closed) {
            try {
                armTimer();
            } catch (IOException | UncheckedIOException e) {
                LOG.warn("cannot set the deadline of the task processes: {}", e.getMessage());
            }
            LockSupport.parkNanos(IDLE_TIMEOUT / 3);
        }
    }

    private Process startProcess() throws IOException {
        return Namespaces.createJvmBuilder(Namespaces.createJavaCommand(WatchdogMain.class, List.of()))
                .start();
    }
}
