package io.edgebid.lab.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.proto.StateTransfer;
import io.edgebid.core.state.FetchRequest;
import io.edgebid.core.state.SaveRequest;
import io.edgebid.core.state.StateFile;
import io.edgebid.core.state.StatePlan;
import io.edgebid.core.state.StateResult;
import io.edgebid.core.state.StateStatus;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.state.StateService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One disk, and the successive processes that run a store on it. */
final class StoreNode {
    private static final double MEAN_STEAL_PERIOD_MILLIS = 60;

    final NodeId id;
    final Map<StateKey, StateStatus> statuses = new HashMap<>();
    MemoryDisk disk = new MemoryDisk();
    StateService store;
    double syncMillis = 2;
    /** Each wake-up waits for up to this long, as for a hypervisor, and so does the arrival time of a frame. */
    double maxStallMillis;

    /** The machine is stalled for this share of the time, in periods of random length that no wake-up causes. */
    double stolenShare;

    int syncCount;
    int writeCount;
    boolean writesFail;

    private final StoreCity city;
    private final long limitBytes;
    private StoreProcess process;

    StoreNode(StoreCity city, NodeId id, long limitBytes) {
        this.city = city;
        this.id = id;
        this.limitBytes = limitBytes;
    }

    void startProcess() {
        StoreProcess started = new StoreProcess();
        process = started;
        statuses.clear();
        disk.setFaultHook(started::handleDiskOperation);
        store = new StateService(
                new StateService.Settings(id, StoreCity.FORMAT, limitBytes),
                started,
                started::execute,
                disk,
                started::sendFrame);
        store.start(statuses::put);
        store.setUplink(Math.max((long) city.linkMbps, StoreCity.MIN_DECLARED_MBPS));
        store.setLeader(new NodeId(id.site(), 0));
    }

    boolean isAlive() {
        return process.alive;
    }

    /** The task that is running goes on, but no longer changes the disk or sends anything. */
    void cutPower() {
        process.alive = false;
        disk.tearUnsyncedWrites(city.random);
    }

    void restart() {
        cutPower();
        startProcess();
        city.advanceMillis(1);
    }

    void receiveFrame(NodeId sender, StateTransfer transfer) {
        process.runTask(() -> {
            city.stepListener.accept(this);
            store.handleTransfer(sender, transfer, process.nanoTime());
        });
    }

    StateStatus getStatus(StateKey key) {
        return statuses.getOrDefault(key, StateStatus.NONE);
    }

    /** Returns what this node believes to be durable at {@code other}. */
    StateReference findDurableAt(StateKey key, StoreNode other) {
        StateStatus.Copy copy = getStatus(key).copies().get(other.id);
        return copy == null ? null : copy.durable();
    }

    void planCopies(StateKey key, StoreNode... replicas) {
        List<NodeId> ids = Stream.of(replicas).map(replica -> replica.id).toList();
        store.setPlan(key, new StatePlan(List.of(new StatePlan.Group(ids, ids.size())), 0));
    }

    /** Follows the states of {@code source}, as a preparation does. */
    void subscribe(StateKey key, StoreNode source) {
        StateReference first = StateReference.newBuilder()
                .setFencingToken(1)
                .setSequenceNumber(1)
                .build();
        var _ = store.fetchState(key, new FetchRequest(first, List.of(source.id), List.of(), false), _ -> {});
    }

    StateResult saveState(StateKey key, SaveRequest request) {
        return city.events.runUntilResult(callback -> store.saveState(key, request, callback));
    }

    StateResult loadState(StateKey key, StateReference minimum, StateFile file, StateReference base) {
        List<StateResult> results = new ArrayList<>();
        store.loadState(key, minimum, file, base, results::add);
        city.runUntil(() -> !results.isEmpty(), 60_000);
        return results.getFirst();
    }

    /** Waits for {@code state}, which must then be this node's newest. */
    byte[] readContent(StateKey key, StateReference state) {
        ArrayStateFile file = new ArrayStateFile();
        assertThat(loadState(key, state, file, null))
                .isInstanceOfSatisfying(
                        StateResult.Success.class,
                        success -> assertThat(success.state()).isEqualTo(state));
        return file.content;
    }

    byte[] readFile(String name) throws IOException {
        return disk.openFile(name).readAll();
    }

    void flipByte(String name, int offset) throws IOException {
        Disk.File file = disk.openFile(name);
        file.write(offset, new byte[] {(byte) ~file.readAll()[offset]});
        file.sync();
    }

    private final class StoreProcess implements EventLoop {
        boolean alive = true;
        long stallEndNanos;
        long stealStartNanos;
        long stealEndNanos;

        @Override
        public long nanoTime() {
            return city.events.getNowNanos();
        }

        @Override
        public void execute(Runnable task) {
            schedule(0, task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            city.events.schedule(delayNanos, () -> runTask(task));
        }

        /** The loop runs both before the work and between the work and its callback. */
        @Override
        public <T> void executeInBackground(Supplier<T> work, Consumer<T> onFinished) {
            schedule(Timing.fromMillis(syncMillis / 2), () -> {
                T result = work.get();
                schedule(Timing.fromMillis(syncMillis / 2), () -> onFinished.accept(result));
            });
        }

        void runTask(Runnable task) {
            if (maxStallMillis > 0 && nanoTime() > stallEndNanos) {
                stallEndNanos = nanoTime() + city.random.nextLong(Timing.fromMillis(maxStallMillis));
            }
            while (stolenShare > 0 && stealEndNanos <= nanoTime()) {
                stealStartNanos = stealEndNanos + drawDuration(1 - stolenShare);
                stealEndNanos = stealStartNanos + drawDuration(stolenShare);
            }
            if (nanoTime() >= stealStartNanos) {
                stallEndNanos = Math.max(stallEndNanos, stealEndNanos);
            }
            if (nanoTime() < stallEndNanos) {
                city.events.scheduleAt(stallEndNanos, () -> runTask(task));
                return;
            }
            try {
                if (alive) {
                    task.run();
                }
            } catch (UncheckedIOException e) {
                if (alive) {
                    throw e;
                }
            }
        }

        private long drawDuration(double share) {
            return Timing.fromMillis(share * MEAN_STEAL_PERIOD_MILLIS * city.random.nextExponential());
        }

        void sendFrame(NodeId receiver, Frame frame) {
            if (alive) {
                city.stepListener.accept(StoreNode.this);
            }
            if (alive) {
                city.sendFrame(id, receiver, frame.getStateTransfer());
            }
        }

        void handleDiskOperation(MemoryDisk.Operation operation, boolean completed) throws IOException {
            if (alive) {
                city.stepListener.accept(StoreNode.this);
            }
            if (!alive || (writesFail && operation == MemoryDisk.Operation.WRITE)) {
                throw new IOException(alive ? "No space left on device" : "the process is dead");
            }
            writeCount += completed && operation == MemoryDisk.Operation.WRITE ? 1 : 0;
            syncCount += completed && operation == MemoryDisk.Operation.SYNC ? 1 : 0;
        }
    }
}
