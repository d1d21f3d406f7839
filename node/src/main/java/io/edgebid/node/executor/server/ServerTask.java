package io.edgebid.node.executor.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.edgebid.api.ProcessText;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.StoredState;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.core.worker.TaskExecutor.Progress;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.executor.command.ProcessContext;
import io.edgebid.node.executor.command.TaskLaunch;
import io.edgebid.node.executor.control.ControlSocket;
import io.edgebid.node.executor.control.Instruction;
import io.edgebid.node.executor.control.ProcessOutput;
import io.edgebid.node.executor.control.ProcessOutput.Report;
import io.edgebid.node.executor.control.SecretReferences;
import io.edgebid.node.executor.control.StagedState;
import io.edgebid.node.executor.control.TaskLogs;
import io.edgebid.node.executor.control.TaskReports;
import io.edgebid.node.executor.fencing.LeaseDeadline;
import io.edgebid.node.executor.health.ActiveClock;
import io.edgebid.node.executor.health.PortHealth;
import io.edgebid.node.executor.health.ProcessHealth;
import io.edgebid.node.executor.resource.FailedStart;
import io.edgebid.node.executor.resource.PendingReleases;
import io.edgebid.node.executor.resource.ProcessLimits;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One task of a model server, from its preparation to its stop. The worker sets what the task should be on the event
 * loop, the server's writer takes the instruction that this needs, and its reader brings the answers. None of them blocks
 * while it has this object's lock.
 */
public final class ServerTask implements PreparedExecution, TaskExecutor.Execution, TaskReports.Listener {
    /** In the only order in which a task can pass through them. */
    private enum Stage {
        NONE,
        PREPARE,
        START,
        STOP
    }

    /** A staged state for an instruction. See {@link StateFiles#copyState}. */
    record StateCopy(StagedState state, boolean changesOnly) {}

    private final ProcessContext context;
    private final String id;
    private final LeaseDeadline deadline;
    private final PortHealth port;
    private final ActiveClock clock;
    /** For the current answer, or for the next heartbeat. */
    private final AnswerTimer timer = new AnswerTimer();

    private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();
    private TaskLaunch launch;
    private TaskReports reports;
    private LongConsumer onChanged;
    private @Nullable ModelServer server;
    private TaskLogs.@Nullable Entry log;
    private Stage requested = Stage.NONE;
    private Stage sent = Stage.NONE;
    private boolean startSent;
    private boolean prepareDue;
    private boolean prepareUnanswered;
    private boolean checkpointDue;
    private @Nullable LongConsumer onCheckpointTaken;
    private boolean checkpointTaken;
    private boolean ready;
    /** The server no longer has the task, or never had it. */
    private boolean stopped;
    /** The end of its lease, and no planned stop, began its stop. */
    private boolean leaseExpired;

    private boolean stopAcknowledged;
    private boolean serverFailed;
    /** Of its creation, or its latest instruction to prepare or to start. */
    private long startNanos;

    private String failure = "";
    private boolean notificationQueued;
    private long checkpointRequestNanos;

    /** The state for the next instruction, if it is too large for the heap. */
    private @Nullable StagedState stagedState;
    /** That of which the task's file has a copy. */
    private @Nullable StagedState copiedState;
    /** For the instruction that the writer has just taken. */
    private @Nullable StateCopy stateCopy;

    private @Nullable Progress result;
    /** With its secrets. Accessed only by the writer. */
    private @Nullable String parameters;

    /** All tasks have the same {@code clock}. */
    ServerTask(ProcessContext context, ActiveClock clock, String id, TaskLaunch launch, LongConsumer onChanged) {
        this.context = context;
        this.id = id;
        this.launch = launch;
        this.onChanged = onChanged;
        this.reports = launch.createReports(context.host(), this);
        this.deadline = new LeaseDeadline(context.watchdog());
        this.clock = clock;
        this.startNanos = context.loop().nanoTime();
        this.port = new PortHealth(launch.allocation().port());
        startWait();
    }

    AnswerTimer getTimer() {
        return timer;
    }

    public String getId() {
        return id;
    }

    /** Completes on the event loop when the worker gives up a preparation. */
    CompletableFuture<?> getCancellation() {
        return cancellation;
    }

    /** Completes on the event loop once the server has freed the task's memory, before the worker learns that. */
    public CompletableFuture<?> getEnd() {
        return end;
    }

    synchronized ProcessLimits getLimits() {
        return ProcessLimits.of(launch.assignment().getSpec());
    }

    synchronized long getStartNanos() {
        return startNanos;
    }

    synchronized boolean isStopRequested() {
        return requested == Stage.STOP;
    }

    synchronized void attachServer(ModelServer newServer) {
        server = newServer;
        log = context.logs().openEntry(launch.assignment(), newServer.getOutput());
        startWait();
        newServer.addTask(this);
        queueInstruction();
    }

    @Override
    public synchronized void update(ByteString state, long nowNanos) {
        prepareCheckpoint(Checkpoint.newBuilder().setState(state));
    }

    @Override
    public synchronized void updateFromFile(long nowNanos) {
        prepareCheckpoint(Checkpoint.newBuilder().setStored(StoredState.getDefaultInstance()));
    }

    /** Takes the hold's staged state if the assignment's checkpoint is {@code stored}. */
    private void setAssignment(Assignment assignment) {
        launch = launch.withAssignment(assignment);
        releaseStagedState();
        if (assignment.getCheckpoint().hasStored()) {
            stagedState = context.stagedStates().takeState(assignment.getHoldId());
        }
    }

    private void releaseStagedState() {
        if (stagedState != null) {
            stagedState.removeReader();
            stagedState = null;
        }
    }

    private void beginStateCopy() {
        stateCopy = stagedState == null
                ? null
                : new StateCopy(stagedState, stagedState.equals(copiedState) && !prepareUnanswered);
        copiedState = stagedState;
        stagedState = null;
    }

    /** Returns the state of the instruction that was just taken, if it is staged. The caller must release it. */
    synchronized @Nullable StateCopy takeStateCopy() {
        StateCopy taken = stateCopy;
        stateCopy = null;
        return taken;
    }

    @Override
    public synchronized TaskExecutor.@Nullable AnnouncedState takeAnnouncedState() {
        return reports.takeAnnouncedState();
    }

    @Override
    public synchronized void onStateAnnounced() {
        notifyWorker();
    }

    private void prepareCheckpoint(Checkpoint.Builder checkpoint) {
        if (requested.compareTo(Stage.PREPARE) <= 0) {
            setAssignment(
                    launch.assignment().toBuilder().setCheckpoint(checkpoint).build());
            if (isPrepared()) {
                startWait();
            }
            requested = Stage.PREPARE;
            prepareDue = true;
            queueInstruction();
        }
    }

    @Override
    public synchronized boolean isPrepared() {
        return requested == Stage.PREPARE && !prepareDue && !prepareUnanswered;
    }

    @Override
    public synchronized String getFailure() {
        return failure;
    }

    @Override
    public synchronized TaskExecutor.Execution start(
            Assignment assignment, long nowNanos, long expiryNanos, LongConsumer newOnChanged) {
        onChanged = newOnChanged;
        if (requested != Stage.STOP) {
            setAssignment(assignment);
            // The endpoint may have the fencing token.
            reports = launch.createReports(context.host(), this);
            if (log != null) {
                log.setFencingToken(assignment.getFencingToken());
            }
            deadline.setExpiry(expiryNanos);
            requested = Stage.START;
            startWait();
            queueInstruction();
        }
        return this;
    }

    @Override
    public void cancel() {
        stop();
        cancellation.complete(true);
    }

    @Override
    public void advance(long nowNanos, long expiryNanos) {
        deadline.setExpiry(expiryNanos);
    }

    @Override
    public synchronized Progress getProgress() {
        if (result != null) {
            return result;
        }
        String reason = failure.isEmpty() && server != null ? server.getHealth().getNotReadyReason() : failure;
        return reports.describeProgress(ready, reason.isEmpty() ? port.getNotReadyReason() : reason);
    }

    @Override
    public synchronized int getRestoreMs() {
        return reports.getRestoreMs();
    }

    @Override
    public synchronized boolean isWorking() {
        return ready && failure.isEmpty() && requireNonNull(server).getHealth().isWorking();
    }

    @Override
    public synchronized boolean isInterrupted() {
        return failure.isEmpty();
    }

    @Override
    public synchronized boolean hasServerFailed() {
        return serverFailed;
    }

    @Override
    public synchronized boolean hasAcknowledgedStop() {
        return stopAcknowledged;
    }

    @Override
    public void requestCheckpoint(long nowNanos, LongConsumer onTaken) {
        synchronized (this) {
            if (ready) {
                // The answer to an earlier request may be older than this one, so the server is asked again.
                onCheckpointTaken = onTaken;
                checkpointTaken = false;
                checkpointDue = true;
                checkpointRequestNanos = clock.readNanos();
                queueInstruction();
                return;
            }
        }
        onTaken.accept(nowNanos);
    }

    @Override
    public synchronized void stop() {
        if (requested == Stage.STOP) {
            return;
        }
        requested = Stage.STOP;
        startWait();
        if (sent == Stage.NONE) {
            markStopped();
            return;
        }
        if (!startSent) {
            // It will never publish, so its lease is no reason to kill the server.
            deadline.remove();
        }
        queueInstruction();
    }

    @Override
    public synchronized void kill() {
        leaseExpired |= requested != Stage.STOP;
        stop();
        ModelServer target = server;
        if (target != null && !deadline.isRemoved()) {
            long delayNanos = deadline.getExpiryNanos()
                    - LeaseDeadline.SERVER_KILL_MARGIN
                    - context.loop().nanoTime();
            // Not on the event loop, where a sync could delay it until the watchdog kills every task of the node.
            CompletableFuture.delayedExecutor(delayNanos, NANOSECONDS, Runnable::run)
                    .execute(() -> {
                        if (!deadline.isRemoved()) {
                            target.kill("before its lease ended");
                        }
                    });
        }
    }

    /** Ends the task with {@code cause}, unless it is already stopping. */
    synchronized void fail(String cause) {
        if (requested != Stage.STOP) {
            failure = cause;
            if (server == null) {
                ProcessOutput.writeLog(launch.formatName(), cause);
            } else {
                logLine(cause);
            }
            stop();
            notifyWorker();
        }
    }

    /** Called at each step of the worker. */
    synchronized void checkTimeouts() {
        if (server != null && !server.getHealth().hasBeenReady()) {
            // The load has its own timeout.
            startWait();
        }
        long nowNanos = clock.readNanos();
        long waitNanos = nowNanos - timer.getRequestNanos();
        Model model = launch.model();
        if (requested == Stage.STOP) {
            if (!stopped && timer.hasTimedOut(nowNanos)) {
                reports.recordStopTimeout(context.stopTimeoutMs());
                requireNonNull(server).kill("within stop_timeout_ms, " + context.stopTimeoutMs());
            }
        } else if (ready) {
            if (ProcessHealth.hasPassed(model.heartbeatTimeoutS(), waitNanos)) {
                fail("the task reported nothing within heartbeat_timeout_s, " + model.heartbeatTimeoutS());
            }
        } else if (server == null) {
            if (waitNanos >= MILLISECONDS.toNanos(PendingReleases.computeTimeoutMs(context.stopTimeoutMs(), model))) {
                fail(new FailedStart(PendingReleases.WAIT_REASON).getFailure());
            }
        } else if (!isPrepared() && timer.hasTimedOut(nowNanos)) {
            fail("the task was not %s within startup_timeout_s, %s"
                    .formatted(requested == Stage.START ? "ready" : "prepared", model.getStartupTimeoutS()));
        }
    }

    /** Returns the next instruction, which then counts as sent, or null if there is none. Blocks if it needs a secret. */
    @Nullable
    Instruction takeInstruction(SecretReferences secrets) {
        try {
            if (parameters == null || isAwaitingStart()) {
                parameters = secrets.resolveReferences(
                        getLaunch().assignment().getSpec().getParameters());
            }
            return takeInstruction(parameters, secrets);
        } catch (IOException e) {
            fail(new FailedStart(String.valueOf(e.getMessage())).getFailure());
            return null;
        }
    }

    public synchronized void handleReport(Report report) {
        if (stopped || sent == Stage.NONE) {
            logLine("report ignored: the server does not have this task: " + report.name());
            return;
        }
        if (ready && requested == Stage.START) {
            startWait();
        }
        switch (report.name()) {
            case "prepared" -> handlePrepared();
            case "stopped" -> handleStopped();
            case "failed" ->
                fail(ProcessText.SERVER_REPORT_PREFIX
                        + requireNonNull(server).getOutput().toPublicText(report.getText()));
            case "heartbeat" -> {}
            default -> handleExecutionReport(report);
        }
    }

    /** Unless this task has {@code failed}, the server ended because of another, so this one restarts without a failure. */
    synchronized void handleServerEnd(String reason, boolean failed) {
        if (requested == Stage.STOP && startSent && failure.isEmpty() && !leaseExpired) {
            reports.recordInterruptedStop("the model server ended before it had stopped the task");
        }
        if (failure.isEmpty() && (failed || requested == Stage.PREPARE)) {
            failure = reason;
            serverFailed = failed;
        }
        requested = Stage.STOP;
        markStopped();
    }

    public void removeDeadline() {
        deadline.remove();
    }

    @Override
    public synchronized void onReady() {
        ready = true;
        port.startChecking(requireNonNull(server).getHealth().getInit());
        context.monitor().addReadyPort(port);
        recordAnswer(timer.getRequestNanos());
        if (requested == Stage.START) {
            startWait();
        }
        notifyWorker();
    }

    @Override
    public synchronized void onCompleted() {
        stop();
        notifyWorker();
    }

    @Override
    public synchronized boolean hasCompleted() {
        return reports.hasCompleted();
    }

    @Override
    public String toPublicEndpoint(String endpoint) {
        return context.host().toPublicEndpoint(endpoint);
    }

    @Override
    public void onEndpoint(String endpoint) {
        port.recordEndpoint(endpoint);
    }

    @Override
    public synchronized void logLine(String line) {
        requireNonNull(server).getOutput().logLine(launch.formatName() + ": " + line);
    }

    private synchronized TaskLaunch getLaunch() {
        return launch;
    }

    /** A secret may be rotated during a preparation. */
    private synchronized boolean isAwaitingStart() {
        return !startSent && requested != Stage.STOP;
    }

    private synchronized @Nullable Instruction takeInstruction(String resolvedParameters, SecretReferences secrets) {
        if (stopped) {
            return null;
        }
        secrets.retainParameters(id, resolvedParameters);
        Stage previous = sent;
        sent = requested;
        if (requested == Stage.STOP) {
            return previous == Stage.STOP ? null : new Instruction("stop", id, null);
        }
        if (requested == Stage.START && !startSent) {
            startSent = true;
            startNanos = context.loop().nanoTime();
            beginStateCopy();
            return new Instruction("start", id, launch.createInput(resolvedParameters, /* withFencingToken= */ true));
        }
        if (checkpointDue) {
            checkpointDue = false;
            return new Instruction("checkpoint", id, null);
        }
        if (requested == Stage.PREPARE && prepareDue && !prepareUnanswered) {
            prepareDue = false;
            beginStateCopy();
            prepareUnanswered = true;
            startNanos = context.loop().nanoTime();
            return new Instruction(
                    "prepare", id, launch.createInput(resolvedParameters, /* withFencingToken= */ false));
        }
        return null;
    }

    private void handlePrepared() {
        if (prepareUnanswered) {
            recordAnswer(timer.getRequestNanos());
        }
        prepareUnanswered = false;
        if (requested == Stage.PREPARE) {
            startWait();
            queueInstruction();
            notifyWorker();
        }
    }

    private void handleStopped() {
        if (sent == Stage.STOP) {
            stopAcknowledged = true;
            recordAnswer(timer.getRequestNanos());
            markStopped();
        } else {
            // It may not have read a start yet, so only the answer to a stop shows that the task cannot publish.
            fail("the model server stopped the task without an instruction");
        }
    }

    private void handleExecutionReport(Report report) {
        if (!startSent) {
            logLine("report ignored: expected prepared, failed or stopped before a start, got " + report.name());
            return;
        }
        boolean checkpoint = report.name().equals("checkpoint");
        if (report.name().equals("checkpoint_file")) {
            checkpoint = true;
            ControlSocket socket = requireNonNull(server).getSocket();
            reports.handleStateFile(
                    socket.getStateFiles(),
                    id,
                    report.getText(),
                    () -> socket.sendInstruction(new Instruction("saved", id, null)));
        } else if (!checkpoint || !report.value().isEmpty()) {
            reports.handleReport(report);
        }
        if (checkpoint && onCheckpointTaken != null && !checkpointDue) {
            checkpointTaken = true;
            recordAnswer(checkpointRequestNanos);
            notifyWorker();
        }
    }

    private void startWait() {
        timer.startWait(
                clock.readNanos(),
                requested == Stage.STOP
                        ? MILLISECONDS.toNanos(context.stopTimeoutMs())
                        : Math.round(launch.model().getStartupTimeoutS() * 1e9));
    }

    private void recordAnswer(long requestNanos) {
        requireNonNull(server).recordAnswer(this, requestNanos, clock.readNanos());
    }

    private void queueInstruction() {
        if (server != null) {
            server.queueTask(this, /* urgent= */ requested == Stage.STOP);
        }
    }

    private void markStopped() {
        stopped = true;
        deadline.remove();
        releaseStagedState();
        context.monitor().removePort(port);
        if (log != null) {
            log.closeLater(CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
        }
        if (server != null) {
            server.removeTask(this);
        }
        notifyWorker();
    }

    /** Queues at most one call, however fast the server reports. */
    private void notifyWorker() {
        if (!notificationQueued) {
            notificationQueued = true;
            context.executeUnlessClosed(this::deliverChanges);
        }
    }

    private void deliverChanges() {
        LongConsumer onTaken = null;
        boolean ended;
        LongConsumer listener;
        synchronized (this) {
            notificationQueued = false;
            if (checkpointTaken) {
                checkpointTaken = false;
                onTaken = onCheckpointTaken;
                onCheckpointTaken = null;
            }
            ended = stopped;
            result = ended ? reports.describeEnd(failure) : null;
            listener = onChanged;
        }
        if (ended) {
            end.complete(true);
        } else if (onTaken != null) {
            onTaken.accept(context.loop().nanoTime());
        }
        if (!cancellation.isDone()) {
            listener.accept(context.loop().nanoTime());
        }
    }
}
