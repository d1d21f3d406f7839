package io.edgebid.core.lease;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Models;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.ModelSupport;
import io.edgebid.core.proto.ProcessNodes;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerRecord;
import io.edgebid.core.proto.WorkerReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of the worker leases: who is alive, what each can run, and when a lease is certainly over.
 */
public final class WorkerLeases {
    /** New tasks avoid a worker that has missed two heartbeats, or left an instruction unanswered for as long as one. */
    public static final long REPORT_TIMEOUT = 2 * Timing.WORKER_HEARTBEAT_INTERVAL + Timing.REPLY_TIMEOUT;

    /** How long a live worker may take to notice a new leader. */
    private static final long FIRST_REPORT_TIMEOUT = Timing.fromMillis(150);

    /** How long a returning node's tasks wait for the copies of the large states that it has saved. */
    private static final long SAVED_EXECUTION_TIMEOUT = Timing.fromMillis(10_000);

    private final LeaderContext context;
    private final Quorum quorum;
    private final SiteLeaseHolder siteLeases;
    private final Map<Integer, WorkerSession> sessionsByNode = new LinkedHashMap<>();
    private final List<WorkerSession> sessionsByMachine = new ArrayList<>();
    private final CommitteeManager committees;
    private final WorkerCommands commands;
    private List<WorkerSession> describedSessions = List.of();
    private ModelSupport modelSupport = ModelSupport.getDefaultInstance();
    /** The latest tick at which no shutdown was ending the quorum. */
    private long quorumStayingNanos = Timing.NEVER;

    /** The same for the quorum and the fallback leases together. */
    private long leasesStayingNanos = Timing.NEVER;

    private boolean voterExiting;

    public WorkerLeases(LeaderContext context, Quorum quorum, SiteLeaseHolder siteLeases) {
        this.context = context;
        this.quorum = quorum;
        this.siteLeases = siteLeases;
        for (Machine machine : context.getSite().machines()) {
            WorkerSession session = sessionsByNode.computeIfAbsent(
                    machine.node(), node -> new WorkerSession(node, context.getStartNanos()));
            session.machines.add(sessionsByMachine.size());
            sessionsByMachine.add(session);
        }
        this.committees = new CommitteeManager(context, sessionsByNode);
        this.commands = new WorkerCommands(context, siteLeases, committees, sessionsByNode, sessionsByMachine);
    }

    public CommitteeManager getCommittees() {
        return committees;
    }

    public WorkerCommands getCommands() {
        return commands;
    }

    /** Returns whether the report comes from the incarnation that holds the node's lease. */
    public boolean handleReport(int node, WorkerReport report) {
        WorkerSession session = sessionsByNode.get(node);
        if (session == null) {
            return false;
        }
        boolean wasResponsive = isResponsive(session);
        // The order expires, or one wrong clock reading would hide every later report.
        if (report.getIncarnation() != session.incarnation
                || report.getSentNanos() >= session.reportSentNanos
                || context.getAge(session.reportReceiptNanos) > Timing.WORKER_LEASE) {
            if (!session.models.equals(report.getModelsList()) || session.runsProcesses != report.getRunsProcesses()) {
                describedSessions = List.of();
            }
            session.recordReport(report, context.getNowNanos());
            recordExecutor(session);
        }
        // A new incarnation waits for the lease of the previous one, whose process may only be paused.
        WorkerRecord record = context.getLedger().findWorker(node);
        session.registered = record != null && record.getIncarnation() == session.incarnation;
        if (record == null) {
            register(session);
        } else if (!wasResponsive) {
            renew(session);
        } else if (report.getHeartbeat()) {
            session.renewalDue = true;
        }
        return session.registered;
    }

    /** Makes the node's machines unavailable until its next report. Its lease is not affected. */
    public void markDisconnected(int node) {
        WorkerSession session = sessionsByNode.get(node);
        if (session != null) {
            session.disconnected = true;
        }
    }

    /** Returns whether a live worker may still be about to report to this leader for the first time. */
    public boolean isAwaitingFirstReports() {
        return context.getAge(context.getStartNanos()) <= FIRST_REPORT_TIMEOUT
                && sessionsByNode.values().stream()
                        .anyMatch(session -> session.reportReceiptNanos == Timing.NEVER && !session.disconnected);
    }

    public int countUnreportedNodes() {
        return (int) sessionsByNode.values().stream()
                .filter(session -> session.reportReceiptNanos == Timing.NEVER)
                .count();
    }

    /** Renews the leases asked for since the last tick, together. */
    public void tick() {
        for (WorkerSession session : sessionsByNode.values()) {
            if (session.renewalDue || hasOutdatedSiteLease(session)) {
                renew(session);
            }
        }
        committees.tick();
        if (!isShutdownEndingQuorum()) {
            quorumStayingNanos = context.getNowNanos();
        }
        if (!isShutdownEndingAllLeases()) {
            leasesStayingNanos = context.getNowNanos();
        }
        voterExiting = isAnyLeaving()
                && listEvacuatingNodes().isEmpty()
                && quorum.getVoters().stream()
                        .anyMatch(node -> isReporting(node)
                                && requireNonNull(sessionsByNode.get(node)).isLeaving());
    }

    /** What a worker's copy lacks of a renewal is missing in a failover, so it does not wait for the next heartbeat. */
    private boolean hasOutdatedSiteLease(WorkerSession session) {
        return isPresent(session)
                && session.grantedExpiriesByLease.entrySet().stream()
                        .anyMatch(granted -> granted.getValue() + Timing.WORKER_HEARTBEAT_INTERVAL
                                <= siteLeases.getExpiryNanos(granted.getKey()));
    }

    /** Lists the machines whose lease is over or was released. */
    public List<Integer> listLapsedMachines() {
        List<Integer> lapsedMachines = new ArrayList<>();
        for (WorkerSession session : sessionsByNode.values()) {
            if (hasLapsed(session)) {
                lapsedMachines.addAll(session.machines);
            }
        }
        return lapsedMachines;
    }

    /** Returns whether a lapsed machine may still run this site's own tasks, under a fallback lease. */
    public boolean mayRunOwnTasks(int machine) {
        return mayRunOwnTasks(sessionsByMachine.get(machine));
    }

    private boolean mayRunOwnTasks(WorkerSession session) {
        return !(session.registered && session.released) && committees.mayHaveFallbackLease(session.node);
    }

    /** Frees the lapsed leases for the next incarnation. The caller has cleared their executions from the ledger. */
    public void removeLapsedWorkers() {
        for (WorkerSession session : sessionsByNode.values()) {
            if (hasLapsed(session) && !mayRunOwnTasks(session)) {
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
        return supportsModel(machine, spec) && spec.getAcceleratorSlots() <= getMaxSlotsPerExecution(machine);
    }

    /** Returns null unless the machine has reported that it runs the task's model as a server. */
    public @Nullable ModelServerLimits findModelServer(int machine, TaskSpec spec) {
        return findModelServer(machine, spec.getModel());
    }

    public @Nullable ModelServerLimits findModelServer(int machine, String model) {
        List<ModelServerLimits> servers = sessionsByMachine.get(machine).modelServers;
        for (int index = 0; index < servers.size(); index++) {
            if (servers.get(index).getModel().equals(model)) {
                return servers.get(index);
            }
        }
        return null;
    }

    /** Returns whether the machine's worker has reported a release that ignores the commands of {@code formatVersion}. */
    public boolean lacksFormat(int machine, int formatVersion) {
        WorkerSession session = sessionsByMachine.get(machine);
        return session.reportReceiptNanos != Timing.NEVER && session.formatVersion < formatVersion;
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
        WorkerSession session = sessionsByMachine.get(machine);
        List<Reservation> others = context.getLedger()
                .getReservations()
                .streamHosted(session.machines::contains)
                .filter(other -> mayUseExecutor(other) && other.getHoldId() != reservation.getHoldId())
                .toList();
        long usedSlotCount = others.stream()
                .filter(other -> other.getMachine() == machine)
                .mapToLong(other -> other.getSpec().getAcceleratorSlots())
                .sum();
        return others.size() < session.maxExecutionCount
                && reservation.getSpec().getAcceleratorSlots()
                        <= Math.max(0, context.getSite().machines().get(machine).acceleratorSlots() - usedSlotCount);
    }

    /** A preparation has its slots and its process before it has an execution, and so may any winner without an epoch. */
    private static boolean mayUseExecutor(Reservation reservation) {
        return ReservationTable.isCommitment(reservation)
                && (reservation.getExecutionId() != 0
                        || reservation.getPreparationRevision() != 0
                        || reservation.getEpoch() == 0);
    }

    /** Returns false if the site has available machines and none of them has a command for the model. */
    public boolean supportsModel(TaskSpec spec) {
        boolean anyAvailable = false;
        for (WorkerSession session : sessionsByNode.values()) {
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
        List<WorkerSession> available = new ArrayList<>();
        for (WorkerSession session : sessionsByNode.values()) {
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

    /** Returns whether the machine's executor can keep the model loaded without a task, and prepare a task of it. */
    public boolean keepsModel(int machine, String model) {
        WorkerSession session = sessionsByMachine.get(machine);
        return session.runsProcesses
                ? findModelServer(machine, model) != null
                : session.reportReceiptNanos != Timing.NEVER
                        && (session.models.isEmpty() || session.models.contains(model));
    }

    public boolean runsProcesses(int machine) {
        return sessionsByMachine.get(machine).runsProcesses;
    }

    /** Returns whether any node of the site has told this leader, or an earlier one, that it runs tasks as processes. */
    public boolean runsProcesses() {
        List<Integer> recordedNodes = context.getLedger().listProcessNodes();
        for (WorkerSession session : sessionsByNode.values()) {
            if (session.runsProcesses
                    || (recordedNodes.contains(session.node)
                            && context.getSite()
                                    .machines()
                                    .get(session.machines.getFirst())
                                    .isPresent())) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the machine has had time to answer this leader and has not. */
    public boolean isSilent(int machine) {
        return !isResponsive(sessionsByMachine.get(machine))
                && context.getObservedAge(Timing.NEVER) > FIRST_REPORT_TIMEOUT;
    }

    /** Returns whether the machine's tasks may have stopped. An instruction that is merely overdue is no evidence of that. */
    public boolean isAbsent(int machine) {
        return isSilent(machine) && !isPresent(sessionsByMachine.get(machine));
    }

    /** Returns whether the machine is stopping its tasks in order to shut down. */
    public boolean isShuttingDown(int machine) {
        return sessionsByMachine.get(machine).shuttingDown;
    }

    /** Returns whether the machine's node has got SIGTERM. Its tasks may still be running. */
    public boolean isLeaving(int machine) {
        return sessionsByMachine.get(machine).isLeaving();
    }

    /** Lists the nodes that keep running their tasks until this leader has moved them. */
    public List<Integer> listEvacuatingNodes() {
        return sessionsByNode.values().stream()
                .filter(WorkerSession::awaitsEvacuation)
                .map(session -> session.node)
                .toList();
    }

    /** Tells the node to stop the tasks that it still has. */
    public void endEvacuation(int node) {
        WorkerSession session = requireNonNull(sessionsByNode.get(node));
        session.evacuationEnded = true;
        renew(session);
    }

    /** Returns whether the site has a live node that has not got SIGTERM. */
    public boolean isAnyRemaining() {
        return sessionsByNode.values().stream()
                .anyMatch(session -> !session.isLeaving() && !isAbsent(session.machines.getFirst()));
    }

    /** Returns whether a worker is shutting down, and has not yet handed over its tasks. */
    public boolean isAnyStopping() {
        return sessionsByNode.values().stream().anyMatch(session -> session.isLeaving() && session.registered);
    }

    /** Returns whether a node has got SIGTERM and has not exited. */
    public boolean isAnyLeaving() {
        return sessionsByNode.values().stream().anyMatch(session -> session.isLeaving() && isReporting(session.node));
    }

    /** Returns whether no process holds the lease of the machine's node. */
    public boolean isDead(int machine) {
        WorkerSession session = sessionsByMachine.get(machine);
        return context.getLedger().findWorker(session.node) == null || (hasLapsed(session) && mayRunOwnTasks(session));
    }

    /** Returns whether the node's heartbeats reach this leader. */
    public boolean isReporting(int node) {
        WorkerSession session = sessionsByNode.get(node);
        return session != null
                && context.getAge(session.reportReceiptNanos) < Timing.WORKER_HEARTBEAT_INTERVAL + FIRST_REPORT_TIMEOUT;
    }

    public int countSpareExecutions(int machine) {
        WorkerSession session = sessionsByMachine.get(machine);
        int spareCount = session.maxExecutionCount;
        for (int sibling : session.machines) {
            spareCount -= context.getLedger().getCapacity().getTaskCount(sibling);
        }
        return spareCount;
    }

    private boolean isPresent(WorkerSession session) {
        return session.registered
                && !session.disconnected
                && !session.shuttingDown
                && context.getAge(session.reportReceiptNanos) < REPORT_TIMEOUT;
    }

    private boolean isAvailable(WorkerSession session) {
        return isResponsive(session) && !session.evacuating && !isShutdownEndingAllLeases();
    }

    /** Returns whether the nodes that shut down leave neither a quorum nor fallback leases, so that every task is killed. */
    private boolean isShutdownEndingAllLeases() {
        return isShutdownEndingQuorum()
                && countStayingNodes(sessionsByNode.keySet()) < committees.getGrantingCountAfterShutdown();
    }

    /** Returns whether the nodes that shut down leave no quorum, so that every guest is killed. */
    private boolean isShutdownEndingQuorum() {
        List<Integer> voters = quorum.getVoters();
        return countStayingNodes(voters) <= voters.size() / 2 && isAnyLeaving();
    }

    /** Returns whether the tasks of {@code origin} must stop on every machine, since voters are about to exit and end their leases. */
    public boolean isLeaseLossImminent(String origin) {
        return voterExiting && hasShutdownLongBeenEndingLeases(origin);
    }

    /** A late heartbeat, or a new leader's lack of reports, makes {@link #isShutdownEndingLeases} true for a moment. */
    public boolean hasShutdownLongBeenEndingLeases(String origin) {
        return context.getObservedAge(context.isLocal(origin) ? leasesStayingNanos : quorumStayingNanos)
                        > REPORT_TIMEOUT
                && isShutdownEndingLeases(origin);
    }

    /** Lists the executions of the remaining nodes that the exit of those that shut down would kill. */
    public List<Reservation> listExecutionsEndingWithQuorum() {
        return isShutdownEndingQuorum()
                ? context.getLedger()
                        .getReservations()
                        .streamHosted(machine ->
                                machine < sessionsByMachine.size() && !isLeaving(machine) && !isDead(machine))
                        .filter(reservation ->
                                reservation.getExecutionId() != 0 && isShutdownEndingLeases(reservation.getOrigin()))
                        .toList()
                : List.of();
    }

    /** Fallback leases cover only the site's own tasks. */
    public boolean isShutdownEndingLeases(String origin) {
        return context.isLocal(origin) ? isShutdownEndingAllLeases() : isShutdownEndingQuorum();
    }

    private int countStayingNodes(Collection<Integer> nodes) {
        int stayingCount = 0;
        for (int node : nodes) {
            stayingCount += isStaying(node) ? 1 : 0;
        }
        return stayingCount;
    }

    private boolean isStaying(int node) {
        WorkerSession session = sessionsByNode.get(node);
        return session != null && !session.isLeaving() && !session.disconnected && isReporting(node);
    }

    private boolean isResponsive(WorkerSession session) {
        return isPresent(session)
                && (session.unansweredSinceNanos == Timing.NEVER
                        || context.getAge(session.unansweredSinceNanos) < Timing.WORKER_HEARTBEAT_INTERVAL);
    }

    /** A leader that was paused first gives its workers time to report, so that their tasks restart where they are. */
    private boolean hasLapsed(WorkerSession session) {
        if (session.registered && session.released) {
            return true;
        }
        return context.getAge(session.grantNanos) > Timing.addDrift(Timing.WORKER_LEASE)
                && context.getObservedAge(Timing.NEVER) > REPORT_TIMEOUT
                && !awaitsSavedExecutions(session)
                && context.getLedger().findWorker(session.node) != null;
    }

    private void recordExecutor(WorkerSession session) {
        List<Integer> nodes = context.getLedger().listProcessNodes();
        if (nodes.contains(session.node) != session.runsProcesses) {
            ProcessNodes.Builder changed = ProcessNodes.newBuilder();
            nodes.stream().filter(node -> node != session.node).forEach(changed::addNodes);
            if (session.runsProcesses) {
                changed.addNodes(session.node);
            }
            context.write(LedgerRecord.newBuilder().setPutProcessNodes(changed));
        }
    }

    private boolean awaitsSavedExecutions(WorkerSession session) {
        return !session.registered
                && context.getAge(session.savedSinceNanos) < SAVED_EXECUTION_TIMEOUT
                && context.getAge(session.reportReceiptNanos) < REPORT_TIMEOUT;
    }

    private void register(WorkerSession session) {
        if (session.shuttingDown || awaitsSavedExecutions(session)) {
            return;
        }
        context.write(LedgerRecord.newBuilder()
                .setPutWorker(WorkerRecord.newBuilder().setNode(session.node).setIncarnation(session.incarnation)));
        session.registered = true;
        session.grantNanos = session.reportReceiptNanos;
        session.unansweredSinceNanos = Timing.NEVER;
        // Instructions for the previous incarnation name executions that the ledger no longer has.
        commands.getCommand(session).clear();
        renew(session);
    }

    private void renew(WorkerSession session) {
        session.renewalDue = false;
        if (!session.registered) {
            return;
        }
        session.grantNanos = Math.max(session.grantNanos, session.reportReceiptNanos);
        commands.getCommand(session).setWorkerLeaseNanos(Timing.WORKER_LEASE);
        for (int machine : session.machines) {
            for (Reservation reservation : context.getLedger().getReservations().listHostedOnMachine(machine)) {
                if (reservation.getGenerationId() != 0) {
                    session.siteLeases.add(siteLeases.getLeaseId(reservation));
                }
            }
        }
        session.grantedExpiriesByLease.clear();
        session.siteLeases.forEach(
                lease -> session.grantedExpiriesByLease.put(lease, siteLeases.getExpiryNanos(lease)));
    }
}
