package io.edgebid.node.state;

import io.edgebid.core.model.FrameSender;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.StateReferences;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateOffer;
import io.edgebid.core.proto.StatePosition;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.proto.StateTransfer;
import io.edgebid.core.proto.StateTurn;
import io.edgebid.core.proto.StoredState;
import io.edgebid.core.state.CongestionWindow;
import io.edgebid.core.state.FetchRequest;
import io.edgebid.core.state.SaveRequest;
import io.edgebid.core.state.StateFile;
import io.edgebid.core.state.StatePlan;
import io.edgebid.core.state.StateResult;
import io.edgebid.core.state.StateStatus;
import io.edgebid.core.state.StateStore;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.FrameReceiver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StateStore} of a node. It runs on an event loop of its own, where it reads and writes the disk, so no state
 * delays the node's loop. Without a task it sends nothing and has no timer.
 */
public final class StateService implements StateStore {
    /**
     * What distinguishes one node's store.
     *
     * @param limitBytes the most that the chunks may take on the disk. A state that is being replaced counts until its
     *     successor is durable, and no upload or load uses it
     */
    public record Settings(NodeId self, ChunkFormat format, long limitBytes) {}

    /** {@code unpin} must run on the store's loop. */
    public record PinnedStates(long missingCount, Runnable unpin) {}

    public static final String CHUNK_FILE_NAME = ChunkFile.NAME;
    public static final String INDEX_NAME = StateIndex.NAME;
    public static final String BACKUP_INDEX_NAME = "states.backup-index";

    /** No fetch of the worker has it. */
    private static final long BACKUP_FETCH_ID = -1;

    /** Periodic copies leave together, and so share their wake-ups, packets and syncs (journal/state-store.md). */
    static final long ROUND_INTERVAL = Timing.fromMillis(1000);

    private final Settings settings;
    private final EventLoop loop;
    private final Executor nodeLoop;
    private final Disk disk;
    private final FrameSender network;
    private final ChunkBatch batch;
    private final WaitMeter waits;
    private final UplinkTurns turns;
    private final UploadScheduler inSiteScheduler;
    private final UploadScheduler crossSiteScheduler;
    private final Map<StateKey, TaskStates> tasks = new LinkedHashMap<>();
    private final Set<StateKey> changedKeys = new LinkedHashSet<>();
    private final Map<StateKey, StateStatus> reportedStatuses = new HashMap<>();
    private BiConsumer<StateKey, StateStatus> listener = (_, _) -> {};
    private @Nullable StoreContext context;
    private @Nullable Scrubber scrubber;

    /** The tasks that wait for a reply or a deadline, and so get every tick. The others get only the rounds. */
    private final Set<TaskStates> busyTasks = new LinkedHashSet<>();

    /** A hypervisor's stalls delay the kernel too, so no timestamp shows them. They shrink no window under this. */
    private long stalledWindowBytes;

    private boolean roundScheduled;
    private boolean tickScheduled;
    /** Used on the node's loop. */
    private long fetchCount;

    private volatile long moveBytesPerSecond;

    /** {@code loop} is the store's, and {@code nodeLoop} runs the callbacks. */
    public StateService(Settings settings, EventLoop loop, Executor nodeLoop, Disk disk, FrameSender network) {
        this.settings = settings;
        this.loop = loop;
        this.nodeLoop = nodeLoop;
        this.disk = disk;
        this.network = network;
        this.batch = new ChunkBatch(settings.format());
        this.waits = new WaitMeter(loop);
        this.inSiteScheduler = new UploadScheduler(loop, network, batch, UploadScheduler.LOCAL_FRAME_BYTES, null);
        this.turns = new UplinkTurns(loop, this::sendTurn, this::handleTurnGranted);
        this.crossSiteScheduler = new UploadScheduler(loop, network, batch, UploadScheduler.UPLINK_FRAME_BYTES, turns);
    }

    @Override
    public void start(BiConsumer<StateKey, StateStatus> statusListener) {
        loop.execute(() -> {
            listener = statusListener;
            context = openFiles();
            scrubber = new Scrubber(context, (key, error) -> getTask(key).handleCorruption(error));
            for (StateKey key : context.states().listKeys()) {
                var _ = getTask(key);
                markChanged(key);
            }
        });
    }

    @Override
    public void saveState(StateKey key, SaveRequest request, Consumer<StateResult> onSaved) {
        loop.execute(() -> getTask(key).getCopies().addSave(request, toNodeLoop(onSaved)));
    }

    @Override
    public void loadState(
            StateKey key,
            StateReference minimum,
            StateFile file,
            @Nullable StateReference base,
            Consumer<StateResult> onLoaded) {
        loop.execute(() -> getTask(key).getCopies().addLoad(minimum, file, base, toNodeLoop(onLoaded)));
    }

    @Override
    public void setPlan(StateKey key, StatePlan plan) {
        if (plan.groups().stream().anyMatch(group -> group.candidates().contains(settings.self()))) {
            throw new IllegalArgumentException(
                    "the plan of node " + settings.self() + " must not name it, got " + plan);
        }
        loop.execute(() -> getTask(key).getTargets().setPlan(plan));
    }

    @Override
    public Runnable fetchState(StateKey key, FetchRequest request, Consumer<StateResult> onFetched) {
        long id = ++fetchCount;
        loop.execute(() -> getTask(key).startFetch(id, request, toNodeLoop(onFetched)));
        return () -> loop.execute(() -> getTask(key).stopFetch(id));
    }

    @Override
    public void startCutover(StateKey key, MovingTask task) {
        MovingTask forwarder = new MovingTask() {
            @Override
            public void requestSave() {
                nodeLoop.execute(task::requestSave);
            }

            @Override
            public void requestStop() {
                nodeLoop.execute(task::requestStop);
            }
        };
        loop.execute(() -> getTask(key).getTargets().startCutover(forwarder));
    }

    @Override
    public long getMoveBytesPerSecond() {
        return moveBytesPerSecond;
    }

    @Override
    public void sendPing(Runnable onReply) {
        loop.execute(() -> nodeLoop.execute(onReply));
    }

    @Override
    public void removeState(StateKey key) {
        loop.execute(() -> {
            TaskStates task = tasks.remove(key);
            reportedStatuses.remove(key);
            if (task != null) {
                task.remove();
            }
        });
    }

    /**
     * Fetches {@code states} for a backup, and then pins all of this node's. The file {@code states} and the new file {@link
     * #BACKUP_INDEX_NAME} are then a store of their own, whenever they are copied. {@code onPinned} runs on the store's loop.
     */
    public void collectStates(List<StoredState> states, Consumer<PinnedStates> onPinned) {
        loop.execute(() -> {
            List<StoredState> fetched = states.stream()
                    .filter(state -> !getTask(state.getKey()).isFetching())
                    .toList();
            int[] openCount = {fetched.size() + 1};
            Runnable onFetched = () -> {
                if (--openCount[0] == 0) {
                    loop.execute(() -> pinStates(states, onPinned));
                }
            };
            for (StoredState state : fetched) {
                FetchRequest request = new FetchRequest(
                        state.getState(), StateReferences.decodeHolders(state), List.of(), /* urgent= */ false);
                getTask(state.getKey()).startFetch(BACKUP_FETCH_ID, request, _ -> onFetched.run());
            }
            onFetched.run();
        });
    }

    private void pinStates(List<StoredState> expected, Consumer<PinnedStates> onPinned) {
        long missingCount = expected.stream()
                .filter(state -> StateReferences.isLoss(
                        state.getState(), getTask(state.getKey()).findNewestState()))
                .count();
        Objects.requireNonNull(context)
                .states()
                .pinStates(BACKUP_INDEX_NAME, unpin -> onPinned.accept(new PinnedStates(missingCount, unpin)));
        expected.forEach(state -> getTask(state.getKey()).stopFetch(BACKUP_FETCH_ID));
    }

    /** Limits what this node sends to other sites. Without it, only the link's queue does. */
    public void setRateLimit(double rateMbps) {
        loop.execute(() -> crossSiteScheduler.setRateLimit(rateMbps));
    }

    /** Takes the site's declared uplink. A window that it drains within a background copy's delay harms no bid. */
    public void setUplink(long uplinkMbps) {
        // A megabit a second is a bit a microsecond.
        loop.execute(
                () -> stalledWindowBytes = uplinkMbps * Timing.toMicros(CongestionWindow.TARGET_DELAY / 2) / Byte.SIZE);
    }

    /** Names the node of this site at which the stores take {@linkplain UplinkTurns turns}. */
    public void setLeader(NodeId leader) {
        loop.execute(() -> turns.setLeader(leader));
    }

    /** Returns the size of the chunks in use. Called on the store's loop. */
    public long getUsedBytes() {
        return context == null ? 0 : context.chunks().getUsedBytes();
    }

    /** Handles a frame as a {@link FrameReceiver} does. Called on the store's loop. */
    public void handleTransfer(NodeId sender, StateTransfer transfer, long arrivalNanos) {
        StoreContext opened = context;
        if (opened == null) {
            return;
        }
        TaskStates task = tasks.get(transfer.getKey());
        switch (transfer.getBodyCase()) {
            case QUERY, CHUNKS -> {
                long waitNanos = waits.measureWaitNanos(arrivalNanos);
                TaskStates receiver = getTask(transfer.getKey());
                receiver.recordSource(sender);
                StatePosition.Builder position = transfer.hasChunks()
                        ? receiver.handleChunks(sender, transfer.getChunks())
                        : receiver.handleQuery(transfer.getQuery());
                opened.sendTransfer(
                        sender,
                        transfer.toBuilder()
                                .setPosition(position)
                                .setWaitNanos(waitNanos)
                                .setStallNanos(waits.getStallNanos()));
            }
            case POSITION -> {
                long waitNanos = waits.measureWaitNanos(arrivalNanos) + Timing.subtractDrift(transfer.getWaitNanos());
                getScheduler(sender).getWindow().toleratePeerStalls(sender, transfer.getStallNanos());
                Upload answered = getScheduler(sender).handleReply(sender, transfer.getSentNanos(), waitNanos);
                if (task != null) {
                    task.handlePosition(sender, transfer.getPosition(), transfer.getSentNanos(), answered);
                }
            }
            case REQUEST -> {
                StateOffer.Builder offer =
                        task == null ? StateOffer.newBuilder() : task.handleRequest(sender, transfer.getRequest());
                opened.sendTransfer(sender, transfer.toBuilder().setOffer(offer));
            }
            case OFFER -> {
                if (task != null) {
                    task.handleOffer(sender, transfer.getOffer(), transfer.getSentNanos());
                }
            }
            case TURN -> {
                if (sender.site().equals(settings.self().site())) {
                    turns.handleMessage(sender, transfer.getTurn());
                }
            }
            case BODY_NOT_SET -> {}
        }
    }

    private void sendTurn(NodeId receiver, StateTurn turn) {
        if (receiver.equals(settings.self())) {
            loop.execute(() -> turns.handleMessage(receiver, turn));
        } else {
            Objects.requireNonNull(context)
                    .sendTransfer(receiver, StateTransfer.newBuilder().setTurn(turn));
        }
    }

    private void handleTurnGranted() {
        crossSiteScheduler.requestRun();
    }

    private StoreContext openFiles() {
        try {
            ChunkFile chunks = new ChunkFile(disk, loop, settings.format(), settings.limitBytes());
            LocalStates states = new LocalStates(disk, loop, chunks, this::handleCommit);
            ChunkBatch baseBatch = new ChunkBatch(settings.format());
            return new StoreContext(
                    settings.self(),
                    loop,
                    network,
                    chunks,
                    states,
                    batch,
                    baseBatch,
                    this::getScheduler,
                    this::markChanged,
                    this::requestTick);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot open the state store in %s: %s. To start without its copies, delete the files '%s' and '%s'"
                            .formatted(disk, e.getMessage(), ChunkFile.NAME, StateIndex.NAME),
                    e);
        }
    }

    private TaskStates getTask(StateKey key) {
        scheduleRound();
        TaskStates task = tasks.computeIfAbsent(
                key, _ -> new TaskStates(key, Objects.requireNonNull(context, "start must be called first")));
        task.recordUse();
        return task;
    }

    private UploadScheduler getScheduler(NodeId node) {
        return node.site().equals(settings.self().site()) ? inSiteScheduler : crossSiteScheduler;
    }

    private void handleCommit(StateKey key) {
        TaskStates task = tasks.get(key);
        if (task != null) {
            task.notifySources();
            markChanged(key);
        }
    }

    private void markChanged(StateKey key) {
        if (changedKeys.isEmpty()) {
            loop.execute(this::reportChanges);
        }
        changedKeys.add(key);
    }

    private void reportChanges() {
        Map<StateKey, StateStatus> changes = new LinkedHashMap<>();
        for (StateKey key : changedKeys) {
            TaskStates task = tasks.get(key);
            StateStatus status = task == null ? null : task.describeStatus();
            if (status != null && !status.equals(reportedStatuses.put(key, status))) {
                changes.put(key, status);
            }
        }
        changedKeys.clear();
        if (!changes.isEmpty()) {
            nodeLoop.execute(() -> changes.forEach(listener));
        }
    }

    private void scheduleRound() {
        if (roundScheduled) {
            return;
        }
        roundScheduled = true;
        loop.schedule(ROUND_INTERVAL, () -> {
            roundScheduled = false;
            // A task without a state has reported that it is idle by now.
            tasks.values().removeIf(task -> task.isEmpty() && reportedStatuses.remove(task.getKey()) != null);
            tasks.values().forEach(TaskStates::startRound);
            inSiteScheduler.tick();
            crossSiteScheduler.tick();
            Objects.requireNonNull(scrubber).verifyBatches();
            if (!tasks.isEmpty()) {
                scheduleRound();
            }
        });
    }

    private void requestTick(TaskStates task) {
        busyTasks.add(task);
        if (tickScheduled) {
            return;
        }
        tickScheduled = true;
        long delayNanos = Timing.computeTickDelay(loop.nanoTime());
        long dueNanos = loop.nanoTime() + delayNanos;
        loop.schedule(delayNanos, () -> {
            tickScheduled = false;
            waits.recordTimer(dueNanos);
            crossSiteScheduler.getWindow().tolerateStalls(waits.getStallNanos(), stalledWindowBytes);
            List<TaskStates> due = List.copyOf(busyTasks);
            busyTasks.clear();
            due.forEach(TaskStates::tick);
            inSiteScheduler.tick();
            crossSiteScheduler.tick();
            moveBytesPerSecond = crossSiteScheduler.measureMoveRate();
        });
    }

    private Consumer<StateResult> toNodeLoop(Consumer<StateResult> callback) {
        return result -> nodeLoop.execute(() -> callback.accept(result));
    }
}
