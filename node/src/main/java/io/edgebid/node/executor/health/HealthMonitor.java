package io.edgebid.node.executor.health;

import io.edgebid.core.model.Timing;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks all of a node's task processes on one thread, which reads the host's tables once for all of them. */
public final class HealthMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
    private static final long CHECK_INTERVAL = Timing.fromMillis(1000);

    private final Set<ProcessHealth> processes = ConcurrentHashMap.newKeySet();
    private final Set<PortHealth> ports = ConcurrentHashMap.newKeySet();
    private final BlockingQueue<PortHealth> newReadyPorts = new LinkedBlockingQueue<>();
    private final OomKills oomKills = new OomKills(Path.of("/proc/vmstat"));
    private final long checkIntervalNanos;
    private volatile boolean closed;

    public HealthMonitor() {
        this(CHECK_INTERVAL);
    }

    public HealthMonitor(long checkIntervalNanos) {
        this.checkIntervalNanos = checkIntervalNanos;
    }

    /** {@code listeningPortsConsumer} is called on the monitor's thread after each check. */
    public void start(Consumer<BitSet> listeningPortsConsumer) {
        Thread.ofPlatform().daemon().name("health").start(() -> {
            while (!closed) {
                try {
                    listeningPortsConsumer.accept(checkProcesses());
                    detectListenersUntil(System.nanoTime() + checkIntervalNanos);
                } catch (RuntimeException e) {
                    LOG.warn("cannot check the task processes", e);
                    LockSupport.parkNanos(checkIntervalNanos);
                } catch (InterruptedException e) {
                    throw new IllegalStateException("nothing interrupts this thread", e);
                }
            }
        });
    }

    public void addProcess(ProcessHealth health) {
        processes.add(health);
    }

    public void removeProcess(ProcessHealth health) {
        processes.remove(health);
    }

    public void addPort(PortHealth port) {
        ports.add(port);
    }

    /** Also looks for the task's listener at once, but not on the caller's thread. It may close before the next check. */
    public void addReadyPort(PortHealth port) {
        addPort(port);
        newReadyPorts.add(port);
    }

    public void removePort(PortHealth port) {
        ports.remove(port);
    }

    public String describeExit(int status) {
        return oomKills.describeExit(status, System.nanoTime());
    }

    @Override
    public void close() {
        closed = true;
    }

    private void detectListenersUntil(long endNanos) throws InterruptedException {
        while (endNanos - System.nanoTime() > 0) {
            PortHealth first = newReadyPorts.poll(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (first != null) {
                List<PortHealth> batch = new ArrayList<>(List.of(first));
                newReadyPorts.drainTo(batch);
                batch.retainAll(ports);
                PortHealth.detectListeners(batch, TcpPorts.readListening());
            }
        }
    }

    /** Returns the listening ports. */
    public BitSet checkProcesses() {
        oomKills.update(System.nanoTime());
        processes.forEach(ProcessHealth::checkProcesses);
        processes.stream()
                .filter(health -> !health.hasBeenReady())
                .collect(Collectors.groupingBy(ProcessHealth::getModel))
                .values()
                .forEach(ProcessHealth::checkStartupTimeouts);
        List<PortHealth> checked = List.copyOf(ports);
        BitSet listening = TcpPorts.readListening();
        PortHealth.detectListeners(checked, listening);
        BitSet connected = checked.stream().anyMatch(health -> health.hasStoppedListening(listening))
                ? TcpPorts.readConnected()
                : new BitSet();
        checked.forEach(health -> health.checkPort(listening, connected));
        return listening;
    }
}
