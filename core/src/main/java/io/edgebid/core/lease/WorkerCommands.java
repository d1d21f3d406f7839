package io.edgebid.core.lease;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.Output;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.ModelCatalog;
import io.edgebid.core.proto.ModelInstruction;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.SiteLeaseDuration;
import io.edgebid.core.proto.StopExecution;
import io.edgebid.core.proto.StopReason;
import io.edgebid.core.proto.StoredState;
import io.edgebid.core.proto.TakeCheckpoint;
import io.edgebid.core.proto.WorkerCommand;
import io.edgebid.core.proto.WorkerReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/** The ordered commands in which a leader sends its workers their instructions and their leases. */
public final class WorkerCommands {
    /** A command's further starts and preparations are left out, as if they were lost. Sending them at once would flood the connection. */
    private static final int MAX_START_BYTES = 2 << 20;

    private final LeaderContext context;
    private final SiteLeaseHolder siteLeases;

    private final Map<Integer, WorkerSession> sessionsByNode;
    private final List<WorkerSession> sessionsByMachine;
    private final List<WorkerSession> sessionsWithCommand = new ArrayList<>();
    private final Map<WorkerSession, WorkerCommand.Builder> immediateCommands = new LinkedHashMap<>();
    private Set<Integer> assignedMachines = new LinkedHashSet<>();
    private long sequenceNumber;
    private BooleanSupplier hasStateStores = () -> false;

    WorkerCommands(
            LeaderContext context,
            SiteLeaseHolder siteLeases,
            Map<Integer, WorkerSession> sessionsByNode,
            List<WorkerSession> sessionsByMachine) {
        this.context = context;
        this.siteLeases = siteLeases;
        this.sessionsByNode = sessionsByNode;
        this.sessionsByMachine = sessionsByMachine;
    }

    /** {@code check} says whether this site and its neighbors have no node of release 0.5.0. */
    public void setStateStoreCheck(BooleanSupplier check) {
        hasStateStores = check;
    }

    /** The caller repeats this until the worker reports the execution. */
    public void startExecution(Assignment assignment) {
        // Executions that the ledger has lost may still run.
        if (context.isReconciling()) {
            return;
        }
        WorkerSession session = sessionsByMachine.get(assignment.getMachine());
        if (!canRestore(session, assignment) || !reserveBytes(session, assignment)) {
            return;
        }
        if (assignment.hasLease()) {
            session.siteLeases.add(assignment.getLease());
        }
        expectReport(session);
        assignedMachines.add(assignment.getMachine());
        getCommand(session).addStarts(assignment).setWorkerLeaseNanos(Timing.WORKER_LEASE);
    }

    /** The caller repeats this until the worker has accepted the revision. */
    public void prepareExecution(Assignment assignment) {
        WorkerSession session = sessionsByMachine.get(assignment.getMachine());
        if (canRestore(session, assignment) && reserveBytes(session, assignment)) {
            assignedMachines.add(assignment.getMachine());
            getCommand(session).addPreparations(assignment);
        }
    }

    public void requestCheckpoint(Reservation reservation, long requestId) {
        getImmediateCommand(sessionsByMachine.get(reservation.getMachine()))
                .addCheckpointRequests(TakeCheckpoint.newBuilder()
                        .setExecutionId(reservation.getExecutionId())
                        .setId(requestId));
    }

    public void stopExecution(Reservation reservation, StopReason reason) {
        WorkerSession session = sessionsByMachine.get(reservation.getMachine());
        expectReport(session);
        WorkerCommand.Builder command =
                reason == StopReason.STOP_REASON_SUSPENDED ? getImmediateCommand(session) : getCommand(session);
        command.addStops(StopExecution.newBuilder()
                .setExecutionId(reservation.getExecutionId())
                .setReason(reason));
    }

    /** Suspends the execution once the rest of its state can be sent to its winner at once. */
    public void stopExecutionInTurn(Reservation reservation) {
        WorkerSession session = sessionsByMachine.get(reservation.getMachine());
        expectReport(session);
        getImmediateCommand(session)
                .addStops(StopExecution.newBuilder()
                        .setExecutionId(reservation.getExecutionId())
                        .setAwaitsTurn(true));
    }

    /** A worker that misses this keeps its copies until the origin leaves the directory. */
    public void removeStatesOfOrigin(String origin) {
        sessionsByNode.forEach((node, session) -> context.sendToNode(
                node, toFrame(session.incarnation, WorkerCommand.newBuilder().setRemovedSite(origin))));
    }

    public void removeStateCopies(int node, List<StoredState> copies) {
        WorkerSession session = sessionsByNode.get(node);
        if (session != null) {
            context.sendToNode(
                    node,
                    toFrame(session.incarnation, WorkerCommand.newBuilder().addAllObsoleteCopies(copies)));
        }
    }

    /** Returns the machines that have been given a task since the last call, and so need memory for it. */
    public Set<Integer> takeAssignedMachines() {
        if (assignedMachines.isEmpty()) {
            return Set.of();
        }
        Set<Integer> taken = assignedMachines;
        assignedMachines = new LinkedHashSet<>();
        return taken;
    }

    public void instructCache(ModelInstruction instruction) {
        getCommand(sessionsByMachine.get(instruction.getMachine())).addModelInstructions(instruction);
    }

    /** Stops an execution that the ledger does not know, in order. */
    public void stopUnknownExecution(int node, long executionId) {
        getCommand(requireNonNull(sessionsByNode.get(node)))
                .addStops(StopExecution.newBuilder()
                        .setExecutionId(executionId)
                        .setReason(StopReason.STOP_REASON_CANCELLED));
    }

    /** The worker learns it with its next lease. */
    public void setDigestMatched(int node, boolean matched) {
        requireNonNull(sessionsByNode.get(node)).digestMatched = matched;
    }

    public void forgetExecution(int node, long executionId) {
        getCommand(requireNonNull(sessionsByNode.get(node))).addForgetExecutionIds(executionId);
    }

    /** Tells a worker that has released its lease that it may exit, once the records written so far have committed. */
    public void acknowledgeRelease(int node, WorkerReport report) {
        context.sendToNode(
                node,
                toFrame(report.getIncarnation(), WorkerCommand.newBuilder().setReleaseAcknowledged(true)));
    }

    /** Tells a worker, which need not have a lease, to delete a saved execution once the records so far have committed. */
    public void acknowledgeSavedExecution(int node, long incarnation, long executionId) {
        // A deposed leader could find nothing to record.
        context.requireLeadership();
        context.sendToNode(node, toFrame(incarnation, WorkerCommand.newBuilder().addRecordedExecutionIds(executionId)));
    }

    /** Returns the suspensions and checkpoint requests. They depend on no record, so they need not wait for a commit. */
    public List<Output.NodeFrame> takeImmediateFrames() {
        List<Output.NodeFrame> frames = new ArrayList<>();
        immediateCommands.forEach((session, command) -> frames.add(new Output.NodeFrame(
                session.node, toFrame(session.incarnation, command).build())));
        immediateCommands.clear();
        return frames;
    }

    public boolean hasCommands() {
        return !sessionsWithCommand.isEmpty();
    }

    /**
     * Sends each worker one command with everything decided for it since the last call.
     *
     * @param preparationLister lists the hold ids of the preparations that a node may keep
     */
    public void flush(IntFunction<List<Long>> preparationLister) {
        for (WorkerSession session : sessionsWithCommand) {
            WorkerCommand.Builder command = requireNonNull(session.command);
            if (session.registered) {
                if (command.getWorkerLeaseNanos() > 0) {
                    addGrant(session, command);
                }
                command.addAllPreparedHoldIds(preparationLister.apply(session.node));
                sequenceNumber++;
                context.sendToNode(
                        session.node, toFrame(session.incarnation, command.setSequenceNumber(sequenceNumber)));
            }
            session.command = null;
            session.startBytes = 0;
            session.siteLeases.clear();
        }
        sessionsWithCommand.clear();
    }

    private Frame.Builder toFrame(long incarnation, WorkerCommand.Builder command) {
        return Frame.newBuilder()
                .setWorkerCommand(command.setTerm(context.getLedger().getTerm()).setIncarnation(incarnation));
    }

    /** The worker counts from when it sent its report, and this leader from the later moment when that arrived. */
    private void addGrant(WorkerSession session, WorkerCommand.Builder command) {
        context.requireLeadership();
        session.grantNanos = Math.max(session.grantNanos, session.reportReceiptNanos);
        command.setLeaseStartNanos(session.reportSentNanos)
                .setDigestMatched(session.digestMatched)
                .setEvacuationContinues(session.awaitsEvacuation())
                .setBlobsAccepted(true)
                // A new leader takes a site that it has not heard yet for upgraded.
                .setStateStore(
                        context.getAge(context.getStartNanos()) > Timing.LINK_TIMEOUT && hasStateStores.getAsBoolean());
        for (LeaseId lease : session.siteLeases) {
            long durationNanos = Timing.subtractDrift(siteLeases.getExpiryNanos(lease) - session.reportReceiptNanos);
            if (durationNanos > 0) {
                Generation generation = context.getLedger().findHeldGeneration(lease.getOrigin());
                command.addSiteLeases(SiteLeaseDuration.newBuilder()
                        .setLease(lease)
                        .setDurationNanos(durationNanos)
                        .addAllWitnesses(generation == null ? List.of() : generation.getWitnessesList()));
            }
        }
    }

    /** A worker of release 0.5.0 would start the task without a stored state. */
    private static boolean canRestore(WorkerSession session, Assignment assignment) {
        return !session.lacksStateStore || !assignment.getCheckpoint().hasStored();
    }

    private static boolean reserveBytes(WorkerSession session, Assignment assignment) {
        session.startBytes += FrameLimits.computeElementBytes(assignment);
        return session.startBytes <= MAX_START_BYTES;
    }

    private WorkerCommand.Builder getImmediateCommand(WorkerSession session) {
        return immediateCommands.computeIfAbsent(session, _ -> WorkerCommand.newBuilder());
    }

    private void expectReport(WorkerSession session) {
        if (session.unansweredSinceNanos == Timing.NEVER) {
            session.unansweredSinceNanos = context.getNowNanos();
        }
    }

    WorkerCommand.Builder getCommand(WorkerSession session) {
        if (session.command == null) {
            session.command = WorkerCommand.newBuilder();
            sessionsWithCommand.add(session);
        }
        return session.command;
    }

    /** The caller repeats this until the worker reports its digest. */
    public void sendCatalog(int node, ModelCatalog catalog) {
        WorkerSession session = sessionsByNode.get(node);
        if (session != null) {
            getCommand(session).setCatalog(catalog);
        }
    }
}
