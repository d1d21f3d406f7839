package io.edgebid.core.lease;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.Output;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Models;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.ModelSupport;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import io.edgebid.core.proto.SiteLeaseDuration;
import io.edgebid.core.proto.StopExecution;
import io.edgebid.core.proto.StopReason;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerCommand;
import io.edgebid.core.proto.WorkerRecord;
import io.edgebid.core.proto.WorkerReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of the worker leases: who is alive, the ordered commands that carry the grants, and when a lease is
 * certainly over.
 */
public final class WorkerLeases {
    /** New tasks avoid a worker that has missed two heartbeats, or left an instruction unanswered for as long as one. */
    private static final long REPORT_TIMEOUT = Timing.fromMillis(1200);

    private static final long INSTRUCTION_TIMEOUT = Timing.fromMillis(500);
    /** How long a live worker may take to notice a new leader. */
    private static final long FIRST_REPORT_TIMEOUT = Timing.fromMillis(150);

    /** A command's further starts are left out, as if they were lost. Sending them at once would flood the connection. */
    private static final int MAX_START_BYTES = 2 << 20;

    private static final class Session {
        final int node;
        final List<Integer> machines = new ArrayList<>();
        final Set<LeaseId> siteLeases = new LinkedHashSet<>();
        WorkerCommand.@Nullable Builder command;
        int startBytes;
        long incarnation;
        boolean registered;
        boolean disconnected;
        boolean shuttingDown;
        boolean released;
        boolean runsProcesses;
        int formatVersion;
        /** Empty if the node can run any model. */
        List<String> models = List.of();

        int maxExecutionCount = Integer.MAX_VALUE;
        int maxSlotsPerExecution = Integer.MAX_VALUE;

        long reportSentNanos;
        long reportReceiptNanos = Timing.NEVER;
        long unansweredSinceNanos = Timing.NEVER;
        long grantNanos;
        boolean renewalDue;

        Session(int node, long grantNanos) {
            this.node = node;
            this.grantNanos = grantNanos;
        }

        boolean supportsModel(TaskSpec spec) {
            if (!runsProcesses && spec.getProcessRequired()) {
                return reportReceiptNanos == Timing.NEVER;
            }
            return models.isEmpty() || models.contains(spec.getModel());
        }
    }

    private final LeaderContext context;
    private final SiteLeaseHolder siteLeases;
    private final Map<Integer, Session> sessionsByNode = new LinkedHashMap<>();
    private final List<Session> sessionsByMachine = new ArrayList<>();
    private final List<Session> sessionsWithCommand = new ArrayList<>();
    private final Map<Session, WorkerCommand.Builder> suspensions = new LinkedHashMap<>();
    private List<Session> describedSessions = List.of();
    private ModelSupport modelSupport = ModelSupport.getDefaultInstance();
    private long sequenceNumber;

    public WorkerLeases(LeaderContext context, SiteLeaseHolder siteLeases) {
        this.context = context;
        this.siteLeases = siteLeases;
        for (Machine machine : context.getSite().machines()) {
            Session session =
                    sessionsByNode.computeIfAbsent(machine.node(), node -> new Session(node, context.getStartNanos()));
            session.machines.add(sessionsByMachine.size());
            sessionsByMachine.add(session);
        }
    }

    /** Returns whether the report comes from the incarnation that holds the node's lease. */
    public boolean handleReport(int node, WorkerReport report) {
        Session session = sessionsByNode.get(node);
        if (session == null) {
            return false;
        }
        boolean wasAvailable = isAvailable(session);
        // The order expires, or one wrong clock reading would hide every later report.
        if (report.getIncarnation() != session.incarnation
                || report.getSentNanos() >= session.reportSentNanos
                || context.getAge(session.reportReceiptNanos) > Timing.WORKER_LEASE) {
            session.incarnation = report.getIncarnation();
            session.reportSentNanos = report.getSentNanos();
            session.shuttingDown = report.getShuttingDown();
            session.released = report.getLeaseReleased();
            if (!session.models.equals(report.getModelsList()) || session.runsProcesses != report.getRunsProcesses()) {
                describedSessions = List.of();
            }
            session.models = report.getModelsList();
            session.runsProcesses = report.getRunsProcesses();
            session.formatVersion = report.getFormatVersion();
            session.maxExecutionCount = toLimit(report.getMaxExecutionCount());
            session.maxSlotsPerExecution = toLimit(report.getMaxSlotsPerExecution());
            session.reportReceiptNanos = context.getNowNanos();
            session.disconnected = false;
            session.unansweredSinceNanos = Timing.NEVER;
        }
        // A new incarnation waits for the lease of the previous one, whose process may only be paused.
        WorkerRecord record = context.getLedger().findWorker(node);
        session.registered = record != null && record.getIncarnation() == session.incarnation;
        if (record == null) {
            register(session);
        } else if (!wasAvailable) {
            renew(session);
        } else if (report.getHeartbeat()) {
            session.renewalDue = true;
        }
        return session.registered;
    }

    /** Makes the node's machines unavailable until its next report. Its lease is not affected. */
    public void markDisconnected(int node) {
        Session session = sessionsByNode.get(node);
        if (session != null) {
            session.disconnected = true;
        }
    }

    public int countUnreportedNodes() {
        return (int) sessionsByNode.values().stream()
                .filter(session -> session.reportReceiptNanos == Timing.NEVER)
                .count();
    }

    /** Tells a worker that has released its lease that it may exit, once the records written so far have committed. */
    public void acknowledgeRelease(int node, WorkerReport report) {
        context.sendToNode(
                node,
                toFrame(report.getIncarnation(), WorkerCommand.newBuilder().setReleaseAcknowledged(true)));
    }

    /** Renews the leases asked for since the last tick, together. */
    public void tick() {
        for (Session session : sessionsByNode.values()) {
            if (session.renewalDue) {
                renew(session);
            }
        }
    }

    /** Lists the machines whose lease is over or was released. */
    public List<Integer> listLapsedMachines() {
        List<Integer> lapsedMachines = new ArrayList<>();
        for (Session session : sessionsByNode.values()) {
            if (hasLapsed(session)) {
                lapsedMachines.addAll(session.machines);
            }
        }
        return lapsedMachines;
    }

    /** Frees the lapsed leases for the next incarnation. The caller has cleared their executions from the ledger. */
    public void removeLapsedWorkers() {
        for (Session session : sessionsByNode.values()) {
            if (hasLapsed(session)) {
                context.write(LedgerRecord.newBuilder().setRemoveWorkerNode(session.node));
                session.registered = false;
                if (context.getAge(session.reportReceiptNanos) < REPORT_TIMEOUT) {
                    register(session);
                }
            }
        }
    }

    /** Passes on the current site leases without waiting for the next heartbeats. */
    public void renewAll() {
        sessionsByNode.values().forEach(this::renew);
    }

    /** Returns whether a task placed on the machine is likely to start at once. */
    public boolean isAvailable(int machine) {
        return isAvailable(sessionsByMachine.get(machine));
    }

    /** Returns whether the machine has a command for the model, which is assumed until it has reported. */
    public boolean supportsModel(int machine, TaskSpec spec) {
        return sessionsByMachine.get(machine).supportsModel(spec);
    }

    /** Returns whether the machine is available, and its executor accepts the task's model and size. */
    public boolean canStart(int machine, TaskSpec spec) {
        return isAvailable(machine) && supportsTask(machine, spec);
    }

    public boolean supportsTask(int machine, TaskSpec spec) {
        return supportsModel(machine, spec)
                && spec.getAcceleratorSlots() <= getMaxSlotsPerExecution(machine)
                && (!spec.getBlobsRequired() || supportsBlobs(sessionsByMachine.get(machine)));
    }

    /** Like its models, this is assumed of a worker until it has reported. */
    private boolean supportsBlobs(Session session) {
        return context.getLedger().hasFormat(Checkpoints.BLOB_FORMAT_VERSION)
                && (session.formatVersion >= Checkpoints.BLOB_FORMAT_VERSION
                        || session.reportReceiptNanos == Timing.NEVER);
    }

    public int getMaxSlotsPerExecution(int machine) {
        return sessionsByMachine.get(machine).maxSlotsPerExecution;
    }

    /** Returns whether the machine's node has a reservation for each execution that it can run. */
    public boolean isAtExecutionLimit(int machine) {
        return countSpareExecutions(machine) <= 0;
    }

    /**
     * Returns whether the executor has the slots and the process for a new execution of this reservation. Admission saw to
     * that, unless the machine's declared slots or its node's limit have fallen since.
     */
    public boolean hasRoomToStart(ReservationOrBuilder reservation) {
        int machine = reservation.getMachine();
        if (countSpareExecutions(machine) >= 0
                && context.getLedger().getCapacity().getFreeOnMachine(machine).acceleratorSlots() >= 0) {
            return true;
        }
        Session session = sessionsByMachine.get(machine);
        List<Reservation> others = context.getLedger()
                .getReservations()
                .streamHosted(session.machines::contains)
                .filter(other -> other.getExecutionId() != 0 && other.getHoldId() != reservation.getHoldId())
                .toList();
        long usedSlotCount = others.stream()
                .filter(other -> other.getMachine() == machine)
                .mapToLong(other -> other.getSpec().getAcceleratorSlots())
                .sum();
        return others.size() < session.maxExecutionCount
                && reservation.getSpec().getAcceleratorSlots()
                        <= Math.max(0, context.getSite().machines().get(machine).acceleratorSlots() - usedSlotCount);
    }

    /** Returns false if the site has available machines and none of them has a command for the model. */
    public boolean supportsModel(TaskSpec spec) {
        boolean anyAvailable = false;
        for (Session session : sessionsByNode.values()) {
            if (isAvailable(session)) {
                if (session.supportsModel(spec)) {
                    return true;
                }
                anyAvailable = true;
            }
        }
        return !anyAvailable;
    }

    /** Describes what the available machines can run, or returns null if there are none. */
    public @Nullable ModelSupport describeModels() {
        List<Session> available = new ArrayList<>();
        for (Session session : sessionsByNode.values()) {
            if (isAvailable(session)) {
                available.add(session);
            }
        }
        // Each probe asks, and the answer seldom changes.
        if (!available.equals(describedSessions)) {
            describedSessions = available;
            modelSupport = ModelSupport.newBuilder()
                    .setSimulates(available.stream().anyMatch(session -> !session.runsProcesses))
                    .setRunsAnyModel(
                            available.stream().anyMatch(session -> session.runsProcesses && session.models.isEmpty()))
                    .addAllModelHashes(available.stream()
                            .flatMap(session -> session.models.stream())
                            .distinct()
                            .map(Models::hashName)
                            .toList())
                    .build();
        }
        return available.isEmpty() ? null : modelSupport;
    }

    /** Returns whether any node of the site has told this leader that it runs tasks as processes. */
    public boolean runsProcesses() {
        for (Session session : sessionsByNode.values()) {
            if (session.runsProcesses) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the machine has had time to answer this leader and has not. */
    public boolean isSilent(int machine) {
        return !isAvailable(machine) && context.getObservedAge(Timing.NEVER) > FIRST_REPORT_TIMEOUT;
    }

    /** Returns whether the machine's tasks may have stopped. An instruction that is merely overdue is no evidence of that. */
    public boolean isAbsent(int machine) {
        return isSilent(machine) && !isPresent(sessionsByMachine.get(machine));
    }

    public boolean isShuttingDown(int machine) {
        return sessionsByMachine.get(machine).shuttingDown;
    }

    /** Returns whether a worker is shutting down, and has not yet handed over its tasks. */
    public boolean isAnyStopping() {
        return sessionsByNode.values().stream().anyMatch(session -> session.shuttingDown && session.registered);
    }

    /** Returns whether no process holds the lease of the machine's node. */
    public boolean isDead(int machine) {
        return context.getLedger().findWorker(sessionsByMachine.get(machine).node) == null;
    }

    /** Returns whether the node's heartbeats reach this leader. */
    public boolean isReporting(int node) {
        Session session = sessionsByNode.get(node);
        return session != null
                && context.getAge(session.reportReceiptNanos) < Timing.WORKER_HEARTBEAT_INTERVAL + FIRST_REPORT_TIMEOUT;
    }

    /** The caller repeats this until the worker reports the execution. */
    public void startExecution(Assignment assignment) {
        Session session = sessionsByMachine.get(assignment.getMachine());
        session.startBytes += FrameLimits.computeElementBytes(assignment);
        if (session.startBytes > MAX_START_BYTES) {
            return;
        }
        if (assignment.hasLease()) {
            session.siteLeases.add(assignment.getLease());
        }
        expectReport(session);
        getCommand(session).addStarts(assignment).setWorkerLeaseNanos(Timing.WORKER_LEASE);
    }

    public void stopExecution(Reservation reservation, StopReason reason) {
        Session session = sessionsByMachine.get(reservation.getMachine());
        expectReport(session);
        WorkerCommand.Builder command = reason == StopReason.STOP_REASON_SUSPENDED
                ? suspensions.computeIfAbsent(session, _ -> WorkerCommand.newBuilder())
                : getCommand(session);
        command.addStops(StopExecution.newBuilder()
                .setExecutionId(reservation.getExecutionId())
                .setReason(reason));
    }

    public void forgetExecution(int node, long executionId) {
        getCommand(requireNonNull(sessionsByNode.get(node))).addForgetExecutionIds(executionId);
    }

    /** Returns the commands that suspend tasks. A suspension depends on no record, so it need not wait for a commit. */
    public List<Output.NodeFrame> takeSuspensions() {
        List<Output.NodeFrame> frames = new ArrayList<>();
        suspensions.forEach((session, command) -> frames.add(new Output.NodeFrame(
                session.node, toFrame(session.incarnation, command).build())));
        suspensions.clear();
        return frames;
    }

    public boolean hasCommands() {
        return !sessionsWithCommand.isEmpty();
    }

    /** Sends each worker one command with everything decided for it since the last call. */
    public void flush() {
        for (Session session : sessionsWithCommand) {
            WorkerCommand.Builder command = requireNonNull(session.command);
            if (session.registered) {
                if (command.getWorkerLeaseNanos() > 0) {
                    addGrant(session, command);
                }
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
    private void addGrant(Session session, WorkerCommand.Builder command) {
        context.requireLeadership();
        session.grantNanos = Math.max(session.grantNanos, session.reportReceiptNanos);
        command.setLeaseStartNanos(session.reportSentNanos)
                .setBlobsAccepted(context.getLedger().hasFormat(Checkpoints.BLOB_FORMAT_VERSION));
        for (LeaseId lease : session.siteLeases) {
            long durationNanos = Timing.subtractDrift(siteLeases.getExpiryNanos(lease) - session.reportReceiptNanos);
            if (durationNanos > 0) {
                command.addSiteLeases(
                        SiteLeaseDuration.newBuilder().setLease(lease).setDurationNanos(durationNanos));
            }
        }
    }

    /** A report has 0 for no limit, and -1 for a limit of 0. */
    private static int toLimit(int reported) {
        return reported == 0 ? Integer.MAX_VALUE : Math.max(0, reported);
    }

    private int countSpareExecutions(int machine) {
        Session session = sessionsByMachine.get(machine);
        int spareCount = session.maxExecutionCount;
        for (int sibling : session.machines) {
            spareCount -= context.getLedger().getCapacity().getTaskCount(sibling);
        }
        return spareCount;
    }

    private boolean isPresent(Session session) {
        return session.registered
                && !session.disconnected
                && !session.shuttingDown
                && context.getAge(session.reportReceiptNanos) < REPORT_TIMEOUT;
    }

    private boolean isAvailable(Session session) {
        return isPresent(session)
                && (session.unansweredSinceNanos == Timing.NEVER
                        || context.getAge(session.unansweredSinceNanos) < INSTRUCTION_TIMEOUT);
    }

    /** A leader that was paused first gives its workers time to report, so that their tasks restart where they are. */
    private boolean hasLapsed(Session session) {
        if (session.registered && session.released) {
            return true;
        }
        return context.getAge(session.grantNanos) > Timing.addDrift(Timing.WORKER_LEASE)
                && context.getObservedAge(Timing.NEVER) > REPORT_TIMEOUT
                && context.getLedger().findWorker(session.node) != null;
    }

    private void register(Session session) {
        if (session.shuttingDown) {
            return;
        }
        context.write(LedgerRecord.newBuilder()
                .setPutWorker(WorkerRecord.newBuilder().setNode(session.node).setIncarnation(session.incarnation)));
        session.registered = true;
        session.grantNanos = session.reportReceiptNanos;
        session.unansweredSinceNanos = Timing.NEVER;
        // Instructions for the previous incarnation name executions that the ledger no longer has.
        getCommand(session).clear();
        renew(session);
    }

    private void renew(Session session) {
        session.renewalDue = false;
        if (!session.registered) {
            return;
        }
        session.grantNanos = Math.max(session.grantNanos, session.reportReceiptNanos);
        getCommand(session).setWorkerLeaseNanos(Timing.WORKER_LEASE);
        for (int machine : session.machines) {
            for (Reservation reservation : context.getLedger().getReservations().listHostedOnMachine(machine)) {
                if (reservation.getGenerationId() != 0) {
                    session.siteLeases.add(siteLeases.getLeaseId(reservation));
                }
            }
        }
    }

    private void expectReport(Session session) {
        if (session.unansweredSinceNanos == Timing.NEVER) {
            session.unansweredSinceNanos = context.getNowNanos();
        }
    }

    private WorkerCommand.Builder getCommand(Session session) {
        if (session.command == null) {
            session.command = WorkerCommand.newBuilder();
            sessionsWithCommand.add(session);
        }
        return session.command;
    }
}
