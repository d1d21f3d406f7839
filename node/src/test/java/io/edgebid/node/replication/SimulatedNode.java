package io.edgebid.node.replication;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.Network;
import io.edgebid.node.platform.Platform;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One process lifetime in a {@link SimulatedSite}. */
final class SimulatedNode implements EventLoop {
    final int index;
    final MemoryDisk disk;
    final CheckedReplica replica;
    final SiteLog log;
    final long clockOffsetNanos;
    boolean alive = true;
    /** If positive, the node crashes at that crash point. There is one before and after each disk operation and send. */
    int crashCountdown;

    long syncNanos;
    /** Background work starts and finishes up to this late. */
    long maxBackgroundDelayNanos = 1;

    UncheckedIOException diskError;

    private final SimulatedSite site;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long busyUntilNanos;
    private boolean drainScheduled;

    SimulatedNode(SimulatedSite site, int index, MemoryDisk disk) {
        this.site = site;
        this.index = index;
        this.disk = disk;
        this.clockOffsetNanos = site.random.nextLong(1L << 50);
        this.replica = new CheckedReplica(site, this);
        disk.setFaultHook(this::onDiskOperation);
        Platform platform =
                new Platform(this, new SimulatedNetwork(), disk, site.random.split(), this::handleFatalError);
        this.log = new SiteLog(
                new NodeId(site.site.id(), index), site.site, platform, replica, site.snapshotInterval, site.maxSize);
        log.start();
    }

    /** Kills the process, in two of three cases with a power loss. */
    void crash() {
        alive = false;
        switch (site.random.nextInt(3)) {
            case 0 -> disk.dropUnsyncedWrites();
            case 1 -> disk.tearUnsyncedWrites(site.random);
            default -> {}
        }
    }

    void pause(long durationNanos) {
        busyUntilNanos = Math.max(busyUntilNanos, site.nowNanos) + durationNanos;
    }

    long getBusyNanos() {
        return Math.max(0, busyUntilNanos - site.nowNanos);
    }

    private void onDiskOperation(MemoryDisk.Operation operation, boolean completed) {
        passCrashPoint();
        if (operation == MemoryDisk.Operation.SYNC && completed) {
            site.syncCount++;
            pause(syncNanos);
        }
    }

    private void passCrashPoint() {
        if (crashCountdown > 0 && --crashCountdown == 0) {
            crash();
            throw new IllegalStateException("injected crash");
        }
        if (!alive) {
            site.failure = new AssertionError("node " + index + " wrote or sent after its fatal error");
        }
    }

    private void handleFatalError(Throwable error) {
        if (error instanceof UncheckedIOException e) {
            diskError = e;
        } else if (alive) {
            site.failure = error;
        }
        alive = false;
    }

    @Override
    public long nanoTime() {
        return clockOffsetNanos + site.nowNanos + getBusyNanos();
    }

    @Override
    public void execute(Runnable task) {
        if (alive) {
            tasks.add(task);
            if (!drainScheduled) {
                drainScheduled = true;
                site.schedule(getBusyNanos(), this::drainTasks);
            }
        }
    }

    private void drainTasks() {
        // Tasks still run after a disk error, to show that the log stops by itself.
        while ((alive || diskError != null) && !tasks.isEmpty()) {
            if (getBusyNanos() > 0) {
                site.schedule(getBusyNanos(), this::drainTasks);
                return;
            }
            tasks.remove().run();
        }
        drainScheduled = false;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        site.schedule(getBusyNanos() + delayNanos, () -> execute(task));
    }

    /** The syncs of {@code work} delay only {@code onFinished}. */
    @Override
    public <T> void executeInBackground(Supplier<T> work, Consumer<T> onFinished) {
        schedule(site.random.nextLong(maxBackgroundDelayNanos), () -> {
            if (alive) {
                T result = work.get();
                schedule(site.random.nextLong(maxBackgroundDelayNanos), () -> onFinished.accept(result));
                busyUntilNanos = site.nowNanos;
            }
        });
    }

    /** The write takes effect at the end of its sync, so a crash before that loses it. */
    @Override
    public void executeLogWrite(Runnable write, Runnable onFinished) {
        schedule(syncNanos, () -> {
            if (alive) {
                try {
                    write.run();
                } catch (IllegalStateException e) {
                    handleFatalError(e);
                }
                busyUntilNanos = site.nowNanos;
                execute(onFinished);
            }
        });
    }

    @Override
    public String toString() {
        return "%d(alive=%b, voter=%b, leading=%b, voters=%s)"
                .formatted(index, alive, log.isVoter(), replica.leading, log.getVoters());
    }

    private final class SimulatedNetwork implements Network {
        @Override
        public void send(NodeId destination, Frame frame) {
            passCrashPoint();
            site.sendFrame(index, destination.index(), frame, getBusyNanos());
            passCrashPoint();
        }

        @Override
        public void keepConnected(Collection<NodeId> nodes) {}
    }
}
