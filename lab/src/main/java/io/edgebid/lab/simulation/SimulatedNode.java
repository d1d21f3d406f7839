package io.edgebid.lab.simulation;

import io.edgebid.api.NodeHealth;
import io.edgebid.api.RecoveryLoss;
import io.edgebid.core.leader.MoveDurationListener;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.lab.emulation.EmulatedDisk;
import io.edgebid.lab.emulation.SiteHardware;
import io.edgebid.lab.emulation.Slowdown;
import io.edgebid.lab.recorder.RunRecorder;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.node.config.ShutdownTimeouts;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.Network;
import io.edgebid.node.platform.Platform;
import io.edgebid.node.proto.LogSource;
import io.edgebid.node.replication.LogSources;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import io.edgebid.node.runtime.Node;
import io.edgebid.node.runtime.NodeSettings;
import io.edgebid.node.runtime.NodeStatus;
import io.edgebid.node.state.ChunkFormat;
import io.edgebid.node.state.StatePlatform;
import io.edgebid.node.state.StateService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** One node: a disk that lasts, and the successive processes that run the production {@link Node} on it. */
public final class SimulatedNode {
    private static final NodeStatus DEAD_STATUS = new NodeStatus(NodeHealth.Reason.NO_LEADER, false, false);
    private static final Instant START_TIME = Instant.parse("2026-01-01T00:00:00Z");
    private static final long MAX_BOOT_DELAY_NANOS = Timing.fromMillis(500);

    private final SimulatedCity city;
    private NodeSettings settings;
    private final SiteHardware hardware;
    private final SplittableRandom random;
    private final ProcessModel processModel = new ProcessModel();
    private MemoryDisk disk = new MemoryDisk();
    private MemoryDisk backup = new MemoryDisk();
    private long diskStallEndNanos;
    private Slowdown slowdown;
    private boolean throttling;
    private boolean hasStateStore;
    private long stateStoreBytes = 1L << 36;
    private Duration wallClockError = Duration.ZERO;
    private NodeProcess process;

    SimulatedNode(
            SimulatedCity city,
            NodeSettings settings,
            SiteHardware hardware,
            boolean hasStateStore,
            SplittableRandom random) {
        this.hasStateStore = hasStateStore;
        this.hardware = hardware;
        this.slowdown = Slowdown.createNone(settings.id());
        this.city = city;
        this.settings = settings;
        this.random = random;
        // Nodes boot at different moments, so that their periodic timers are out of phase.
        this.process = new NodeProcess(random.nextLong(MAX_BOOT_DELAY_NANOS));
    }

    public NodeId getId() {
        return settings.id();
    }

    public ProcessModel getProcessModel() {
        return processModel;
    }

    public MemoryDisk getDisk() {
        return disk;
    }

    public boolean isAlive() {
        return !process.loop.isKilled();
    }

    /** Returns whether the process is alive and not paused. */
    public boolean isRunning() {
        return isAlive() && !process.loop.isPaused();
    }

    /** Applies to the current process lifetime. */
    public void setMoveDurationListener(MoveDurationListener listener) {
        process.node.setMoveDurationListener(listener);
    }

    /** Returns what the process believes, which is outdated if it is paused or cut off. */
    public NodeStatus getStatus() {
        return isAlive() ? process.node.getStatus() : DEAD_STATUS;
    }

    /** Stops the process after its current task. Its clock keeps counting, and frames and timers queue. */
    public void pause() {
        reportEvent("pause");
        process.loop.setPaused(true);
    }

    /** Pauses the process for a time that its event loop counts as its own work. The caller resumes it. */
    public void pauseForWork(long durationNanos) {
        pause();
        process.loop.addProcessorNanos(durationNanos);
    }

    /** Makes each input, timer, request and negotiation step of the current process's controller take {@code stepNanos}. */
    public void setStepNanos(long stepNanos) {
        reportEvent("steps of " + stepNanos + " ns");
        process.loop.setStepNanos(stepNanos);
    }

    /** Pauses the machine as a hypervisor does that also stops its monotonic clock. */
    public void pauseWithClock(long durationNanos) {
        reportEvent("pause with a stopped clock for " + Timing.toMillis(durationNanos) + " ms");
        process.loop.pauseWithClock(durationNanos);
    }

    public void resume() {
        reportEvent("resume");
        process.loop.setPaused(false);
    }

    /** Pauses the process in the middle of its current task. Call it from a {@link SimulationListener} of that task. */
    public void pauseCurrentTask(long durationNanos) {
        reportEvent("pause inside a task for " + Timing.toMillis(durationNanos) + " ms");
        process.loop.block(durationNanos);
    }

    /** Ends the process. Unsynced writes survive in the page cache. */
    public void kill() {
        reportEvent("kill");
        process.exit();
    }

    /** Ends the process, and drops or tears the unsynced writes. */
    public void cutPower() {
        reportEvent("power loss");
        // No connection is reset, so clients and peers notice only the silence.
        process.openCalls.clear();
        process.loop.kill();
        process.exit();
        if (random.nextBoolean()) {
            disk.dropUnsyncedWrites();
        } else {
            disk.tearUnsyncedWrites(random);
        }
    }

    /** Stops the process in order, as SIGTERM does. */
    public void shutDown() {
        shutDown(ShutdownTimeouts.of(ShutdownTimeouts.DEFAULT_SECONDS, 0)
                .evacuation()
                .toNanos());
    }

    /** The same with at most {@code evacuationNanos} for moving its tasks. */
    public void shutDown(long evacuationNanos) {
        reportEvent("shutdown");
        NodeProcess stopping = process;
        stopping.loop.execute(() -> stopping.node.stop(evacuationNanos, stopping::exit));
    }

    /** Gives the current process a new directory, as a change of its file does. */
    public void replaceDirectory(Directory directory) {
        reportEvent("new directory");
        Node node = process.node;
        process.loop.execute(() -> node.replaceDirectory(directory));
    }

    /** Starts a new process, after killing the current one if it is alive. */
    public void restart(DiskState diskState) {
        reportEvent("restart with disk " + diskState);
        process.exit();
        disk = switch (diskState) {
            case INTACT -> disk;
            case EMPTY -> new MemoryDisk();
            case STALE -> backup.copyFiles();
        };
        diskStallEndNanos = 0;
        process = new NodeProcess(0);
    }

    /** Applies to later processes. A node without a store handles large states as one of release 0.5.0 does. */
    public void setStateStoreEnabled(boolean enabled) {
        hasStateStore = enabled;
    }

    /** Applies to later processes. */
    public void setStateStoreBytes(long limitBytes) {
        stateStoreBytes = limitBytes;
    }

    public void setWallClockError(Duration error) {
        wallClockError = error;
    }

    /** Saves the disk for a restart with {@link DiskState#STALE}. */
    public void backUpDisk() {
        backup = disk.copyFiles();
    }

    /** Saves the log, and then the site's states, as {@code site backup} does. {@code onSaved} gets the number of missing states. */
    public void backUpRunningNode(LongConsumer onSaved) {
        backUpDisk();
        Node node = process.node;
        process.loop.execute(() -> node.collectStates(pinned -> {
            backUpFile(StateService.BACKUP_INDEX_NAME, StateService.INDEX_NAME);
            backUpFile(StateService.CHUNK_FILE_NAME, StateService.CHUNK_FILE_NAME);
            pinned.unpin().run();
            onSaved.accept(pinned.missingCount());
        }));
    }

    private void backUpFile(String sourceName, String targetName) {
        try (Disk.File source = disk.copyFiles().openFile(sourceName);
                Disk.File target = backup.openFile(targetName)) {
            target.truncate(0);
            target.write(0, source.readAll());
            target.sync();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts a new process on the saved disk, as after an operator's restore. */
    public void restoreBackup() throws IOException {
        reportEvent("restore");
        process.exit();
        disk = backup.copyFiles();
        LogSources.markLog(disk, LogSource.LOG_SOURCE_RESTORED);
        restart(DiskState.INTACT);
    }

    /** Makes every sync in the next {@code durationNanos} block until that time is over. */
    public void stallDisk(long durationNanos) {
        reportEvent("disk stall for " + Timing.toMillis(durationNanos) + " ms");
        diskStallEndNanos = city.getEvents().getNowNanos() + durationNanos;
    }

    /** Blocks or releases the thread of this process's state store. */
    public void setStateStoreBlocked(boolean blocked) {
        reportEvent(blocked ? "state store blocked" : "state store released");
        process.storeLoop.setBlocked(blocked);
    }

    /** Applies to this and later processes, until it is replaced. */
    public void setSlowdown(Slowdown newSlowdown) {
        if (!slowdown.equals(newSlowdown)) {
            reportEvent(newSlowdown.toString());
            slowdown = newSlowdown;
            if (!throttling) {
                startThrottlingPeriod();
            }
        }
    }

    private void startThrottlingPeriod() {
        long stoppedNanos = slowdown.computeStoppedNanos();
        throttling = stoppedNanos > 0;
        if (throttling) {
            VirtualLoop loop = process.loop;
            loop.setThrottled(true);
            city.getEvents().schedule(stoppedNanos, () -> loop.setThrottled(false));
            city.getEvents().schedule(Slowdown.PERIOD_NANOS, this::startThrottlingPeriod);
        }
    }

    /** Changes the node's directory. {@code onReplaced} runs once no process of this node uses the old one. */
    void replaceSite(Site declaration, Runnable onReplaced) {
        Directory directory = new Directory(settings.directory().getSites().stream()
                .map(site -> site.id().equals(declaration.id()) ? declaration : site)
                .toList());
        settings = new NodeSettings(settings.id(), directory, settings.policy(), settings.snapshotInterval());
        NodeProcess current = process;
        current.reloadListeners.add(onReplaced);
        current.loop.execute(() -> {
            current.node.replaceDirectory(settings.directory());
            current.notifyReloadListeners();
        });
    }

    /** Gives the operator's order to recover without a quorum. */
    public void forceRecovery(Consumer<RecoveryResult> onResult) {
        Node node = process.node;
        process.loop.execute(() -> node.forceRecovery(RecoveryLoss.ALL_TASKS, onResult));
    }

    /** Sends a request to this node alone. {@code onReply} runs at most once, and never inside this call. */
    public void sendRequest(ClientRequest request, Consumer<ClientReply> onReply) {
        city.reportEvent(() -> getId() + " request " + MessageTrace.formatMessage(request));
        Consumer<ClientReply> sendReply = reply -> scheduleAfterLocalDelay(() -> {
            city.reportEvent(() ->
                    getId() + " reply to " + request.getIdempotencyKey() + " " + MessageTrace.formatMessage(reply));
            onReply.accept(reply);
        });
        scheduleAfterLocalDelay(() -> process.acceptRequest(request, sendReply));
    }

    /** Runs {@code onAnswer} once this node's event loop has answered, which a dead process never does. */
    void sendPing(Runnable onAnswer) {
        scheduleAfterLocalDelay(() -> {
            VirtualLoop loop = process.loop;
            loop.dispatch(() -> loop.emit(() -> scheduleAfterLocalDelay(onAnswer)));
        });
    }

    void receiveFrame(Transmission transmission) {
        Node node = process.node;
        StoreLoop storeLoop = process.storeLoop;
        long arrivalNanos = process.loop.nanoTime();
        process.loop.dispatch(() -> {
            if (transmission.frame().hasStateTransfer()) {
                storeLoop.runTask(
                        () -> node.receiveStateFrame(transmission.sender(), transmission.frame(), arrivalNanos));
            } else {
                node.receive(transmission.sender(), transmission.frame(), arrivalNanos);
            }
        });
    }

    void handleDisconnection(NodeId peer, boolean redialFails) {
        Node node = process.node;
        process.loop.dispatch(() -> {
            node.handleDisconnection(peer);
            // The transport dials again at once, which fails if the peer's process has ended.
            if (redialFails) {
                node.handleDialFailure(peer);
            }
        });
    }

    private void scheduleAfterLocalDelay(Runnable action) {
        city.getEvents().schedule(city.getConditions().drawLocalDelayNanos(random), action);
    }

    private void reportEvent(String description) {
        city.reportEvent(() -> getId() + " " + description);
    }

    /** One process lifetime. */
    private final class NodeProcess implements Network, EmulatedDisk.Environment {
        final VirtualLoop loop = new VirtualLoop(city.getEvents(), random, this::handleFatalError);
        final StoreLoop storeLoop = new StoreLoop(loop);
        final Set<Consumer<ClientReply>> openCalls = new LinkedHashSet<>();
        final List<Runnable> reloadListeners = new ArrayList<>();
        final Node node;

        NodeProcess(long bootDelayNanos) {
            disk.setFaultHook(this::handleDiskOperation);
            RunRecorder recorder = new RunRecorder(
                    getId().site(),
                    loop,
                    clockNanos -> loop.toVirtualNanos(clockNanos) / 1000,
                    city.getCollector().createSink(getId(), loop));
            Disk emulatedDisk = new EmulatedDisk(disk, hardware.disk(), this, random);
            Platform platform = new Platform(loop, this, emulatedDisk, random.split(), this::handleFatalError)
                    .withWallClock(() -> START_TIME.plus(wallClockError).plusNanos(loop.getVirtualNanos()))
                    .withRecoverableErrorHandler(this::handleRecoverableError);
            TaskExecutor executor = processModel.createExecutor(loop, random, simulated -> {
                simulated.setStateListener(recorder);
                hardware.applyPrefillRates(simulated, city.getDirectory().listMachines(getId()));
            });
            StatePlatform statePlatform = hasStateStore
                    ? new StatePlatform(
                            storeLoop, this, ChunkFormat.STANDARD, stateStoreBytes, platform.random()::nextLong)
                    : null;
            node = new Node(settings, platform, statePlatform, executor, recorder);
            loop.dispatch(() -> loop.block(bootDelayNanos + 1));
            loop.execute(node::start);
        }

        @Override
        public void send(NodeId destination, Frame frame) {
            if (loop.isKilled()) {
                return;
            }
            Transmission transmission = new Transmission(getId(), destination, frame);
            if (destination.equals(getId())
                    || !(transmission.isLocal()
                            || frame.hasEnvelope()
                            || frame.hasBlobTransfer()
                            || frame.hasStateTransfer())) {
                throw new IllegalArgumentException(frame.getBodyCase() + " must not be sent to " + destination);
            }
            if (frame.getSerializedSize() > FrameLimits.MAX_FRAME_BYTES) {
                throw new IllegalArgumentException(frame.getBodyCase() + " frame must be at most "
                        + FrameLimits.MAX_FRAME_BYTES + " bytes, got " + frame.getSerializedSize());
            }
            notifyIfAlive(listener -> listener.onSend(transmission, false));
            loop.emit(() -> city.getNetwork().sendFrame(SimulatedNode.this, transmission));
            notifyIfAlive(listener -> listener.onSend(transmission, true));
        }

        /** Connections are not simulated: a send never waits for a handshake. */
        @Override
        public void keepConnected(Collection<NodeId> nodes) {}

        @Override
        public long getNowNanos() {
            return loop.getVirtualNanos();
        }

        /** A blocked task is ahead of the event queue, and its writes must not delay those that are really earlier. */
        @Override
        public long getArrivalNanos() {
            return city.getEvents().getNowNanos();
        }

        @Override
        public void sleepNanos(long durationNanos) {
            loop.block(durationNanos);
        }

        @Override
        public Slowdown getSlowdown() {
            return slowdown;
        }

        void acceptRequest(ClientRequest request, Consumer<ClientReply> sendReply) {
            if (loop.isKilled()) {
                sendReply.accept(SimulatedClient.CONNECTION_FAILED);
                return;
            }
            openCalls.add(sendReply);
            // As the kernel's time of arrival does, this makes a request age while its process is paused.
            long firstSentNanos = loop.nanoTime() - request.getAgeNanos();
            loop.dispatch(() -> node.handleRequest(
                    request,
                    () -> loop.nanoTime() - firstSentNanos,
                    reply -> loop.emit(() -> {
                        if (openCalls.remove(sendReply)) {
                            sendReply.accept(reply);
                        }
                    })));
        }

        void notifyReloadListeners() {
            reloadListeners.forEach(Runnable::run);
            reloadListeners.clear();
        }

        void exit() {
            if (!loop.isKilled()) {
                city.getNetwork().closeConnections(SimulatedNode.this);
            }
            loop.kill();
            notifyReloadListeners();
            openCalls.forEach(sendReply -> sendReply.accept(SimulatedClient.CONNECTION_FAILED));
            openCalls.clear();
        }

        private void handleDiskOperation(MemoryDisk.Operation operation, boolean completed) throws IOException {
            notifyIfAlive(listener -> listener.onDiskOperation(getId(), operation, completed));
            if (loop.isKilled()) {
                // The task in which a process was killed runs on, and must not change the disk.
                throw new IOException(getId() + " is dead");
            }
            if (!completed
                    && (operation == MemoryDisk.Operation.SYNC || operation == MemoryDisk.Operation.SYNC_DIRECTORY)) {
                loop.block(Math.max(
                        city.getConditions().drawSyncNanos(random), diskStallEndNanos - loop.getVirtualNanos()));
            }
        }

        /** Throws from an event of its own, since the Raft library catches what its callbacks throw. */
        private void handleFatalError(Throwable error) {
            if (!loop.isKilled()) {
                exit();
                city.getEvents().schedule(0, () -> {
                    throw new IllegalStateException("node " + getId() + " failed: " + error, error);
                });
            }
        }

        private void handleRecoverableError(RuntimeException error) {
            if (!city.isErrorExpected(error)) {
                handleFatalError(error);
            }
        }

        private void notifyIfAlive(Consumer<SimulationListener> notification) {
            if (!loop.isKilled()) {
                city.notifyListeners(notification);
            }
        }
    }
}
