package io.edgebid.core.lease;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LeaseExtension;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.SiteLeaseDuration;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.WorkerRecord;
import io.edgebid.core.proto.WorkerReport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of the worker leases: who is alive, and when a lease is certainly over.
 */
public final class WorkerLeases {
    /** New tasks avoid a worker that has missed two heartbeats, or left an instruction unanswered for as long as one. */
    public static final long REPORT_TIMEOUT = 2 * Timing.WORKER_HEARTBEAT_INTERVAL + Timing.REPLY_TIMEOUT;

    /** How long a live worker may take to notice a new leader. */
    private static final long FIRST_REPORT_TIMEOUT = Timing.fromMillis(150);

    /** How long a returning node's tasks wait for the copies of the large states that it has saved. */
    private static final long SAVED_EXECUTION_TIMEOUT = Timing.fromMillis(10_000);

    private final LeaderContext context;

    private final SiteLeaseHolder siteLeases;
    private final Map<Integer, WorkerSession> sessionsByNode = new LinkedHashMap<>();
    private final BitSet nodesWithoutStateStore = new BitSet();
    private final List<WorkerSession> sessionsByMachine = new ArrayList<>();
    private final CommitteeRetirement committees;
    private final WorkerCommands commands;
    private final WorkerCapabilities capabilities;
    private final ShutdownMonitor shutdowns;
    private final StarvedWorkers starvedWorkers = new StarvedWorkers();
    private int previousLeader = -1;
    private long previousLeaderEndNanos;

    public WorkerLeases(LeaderContext context, Quorum quorum, SiteLeaseHolder siteLeases) {
        this.context = context;
        this.previousLeaderEndNanos = context.getStartNanos();
        this.siteLeases = siteLeases;
        for (Machine machine : context.getSite().machines()) {
            WorkerSession session = sessionsByNode.computeIfAbsent(machine.node(), WorkerSession::new);
            session.machines.add(sessionsByMachine.size());
            sessionsByMachine.add(session);
        }
        this.committees = new CommitteeRetirement(context);
        this.commands = new WorkerCommands(context, siteLeases, sessionsByNode, sessionsByMachine);
        this.capabilities = new WorkerCapabilities(context, sessionsByNode, sessionsByMachine, this::isAvailable);
        this.shutdowns = new ShutdownMonitor(context, quorum, this, sessionsByNode);
    }

    public WorkerCapabilities getCapabilities() {
        return capabilities;
    }

    public ShutdownMonitor getShutdowns() {
        return shutdowns;
    }

    public CommitteeRetirement getCommittees() {
        return committees;
    }

    public StarvedWorkers getStarvedWorkers() {
        return starvedWorkers;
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
            capabilities.handleReport(session, report);
            session.recordReport(report, context.getNowNanos());
            nodesWithoutStateStore.set(node, session.lacksStateStore);
            shutdowns.handleReport(session);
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

    /**
     * Returns the answer to a worker whose renewal is overdue, or null if it has no lease. The caller sends it once a quorum has
     * confirmed the leadership. It depends on no record, since a worker applies it only to leases that have not ended.
     */
    public @Nullable LeaseExtension extendLeases(int node, LeaseExtension request, long nowNanos) {
        WorkerSession session = sessionsByNode.get(node);
        WorkerRecord record = context.getLedger().findWorker(node);
        // A reconciliation counts on each worker to report or lose its lease.
        if (session == null
                || record == null
                || record.getIncarnation() != request.getIncarnation()
                || context.isReconciling()) {
            return null;
        }
        session.grantNanos = Math.max(session.grantNanos, nowNanos);
        LeaseExtension.Builder extension =
                request.toBuilder().setWorkerLeaseNanos(Timing.WORKER_LEASE).clearSiteLeases();
        for (SiteLeaseDuration lease : request.getSiteLeasesList()) {
            long durationNanos = Timing.subtractDrift(siteLeases.getExpiryNanos(lease.getLease()) - nowNanos);
            if (durationNanos > 0) {
                extension.addSiteLeases(lease.toBuilder().setDurationNanos(durationNanos));
            }
        }
        return extension.build();
    }

    /** Makes the node's machines unavailable until its next report. Its lease is not affected. */
    public void markDisconnected(int node) {
        WorkerSession session = sessionsByNode.get(node);
        if (session != null) {
            session.disconnected = true;
        }
    }

    /** Notes which other node led before, whose failure may be the cause of this term. */
    public void setPreviousLeader(int node) {
        previousLeader = node;
    }

    /** Notes that no earlier leader has granted a lease since {@code endNanos}, as when the whole site was down. */
    public void setPreviousLeaderEndNanos(long endNanos) {
        previousLeaderEndNanos = endNanos;
    }

    /**
     * Returns whether this leader does not know all of its room yet: a live worker may be about to report for the first time, or
     * all have restarted and wait for their earlier leases to end.
     */
    public boolean isAwaitingWorkers() {
        long termNanos = context.getAge(context.getStartNanos());
        return (termNanos <= REPORT_TIMEOUT && sessionsByNode.values().stream().anyMatch(this::isAwaitingFirstReport))
                || (termNanos <= Timing.addDrift(Timing.WORKER_LEASE) + Timing.TICK_INTERVAL
                        && sessionsByNode.values().stream().noneMatch(session -> session.registered)
                        && countUnreportedNodes() < sessionsByNode.size());
    }

    /** A change of term is no evidence against a worker with a lease, so that has as long as under the previous leader. */
    private boolean isAwaitingFirstReport(WorkerSession session) {
        boolean presumedLive =
                session.node != previousLeader && context.getLedger().findWorker(session.node) != null;
        return session.reportReceiptNanos == Timing.NEVER
                && !session.disconnected
                && (presumedLive || context.getAge(context.getStartNanos()) <= FIRST_REPORT_TIMEOUT);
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
        starvedWorkers.update(sessionsByNode.values());
        committees.tick();
        shutdowns.tick();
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

    /** Returns whether a lapsed machine may still run this site's own tasks, under a fallback lease of release 0.5.0. */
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

    /** Returns whether the machine is available, and its executor accepts the task's model and size. */
    public boolean canStart(int machine, TaskSpec spec) {
        return isAvailable(machine) && capabilities.supportsTask(machine, spec);
    }

    /** Returns whether the machine's worker has reported a release that ignores the commands of {@code formatVersion}. */
    public boolean lacksFormat(int machine, int formatVersion) {
        WorkerSession session = sessionsByMachine.get(machine);
        return session.reportReceiptNanos != Timing.NEVER && session.formatVersion < formatVersion;
    }

    /** Returns whether the site can take a task whose state is in the state store, as far as its workers have reported. */
    public boolean hasStateStores() {
        return context.getLedger().hasFormat(Formats.RELEASE_0_6) && nodesWithoutStateStore.isEmpty();
    }

    /** Returns the rate at which the states of moves leave this site, or 0 unless some wait for its uplink. */
    public long sumMoveBytesPerSecond() {
        return sessionsByNode.values().stream()
                .filter(session -> context.getAge(session.reportReceiptNanos) < REPORT_TIMEOUT)
                .mapToLong(session -> session.moveBytesPerSecond)
                .sum();
    }

    public List<Integer> listNodesWithoutStateStore() {
        return nodesWithoutStateStore.stream().boxed().toList();
    }

    /** Takes what the previous leader knew, until those nodes report. */
    public void inheritNodesWithoutStateStore(List<Integer> nodes) {
        sessionsByNode.forEach((node, session) -> {
            session.lacksStateStore = nodes.contains(node);
            nodesWithoutStateStore.set(node, session.lacksStateStore);
        });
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

    /** Tells the node to stop the tasks that it still has. */
    public void endEvacuation(int node) {
        WorkerSession session = requireNonNull(sessionsByNode.get(node));
        session.evacuationEnded = true;
        renew(session);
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

    private boolean isPresent(WorkerSession session) {
        return session.registered
                && !session.disconnected
                && !session.shuttingDown
                && context.getAge(session.reportReceiptNanos) < REPORT_TIMEOUT;
    }

    private boolean isAvailable(WorkerSession session) {
        return isResponsive(session) && !session.evacuating && !shutdowns.isShutdownEndingQuorum();
    }

    private boolean isResponsive(WorkerSession session) {
        return isPresent(session)
                && (session.unansweredSinceNanos == Timing.NEVER
                        || context.getAge(session.unansweredSinceNanos) < Timing.WORKER_HEARTBEAT_INTERVAL);
    }

    /**
     * A leader that is new, or was paused, first gives a silent worker time to report, so that its tasks restart where they are
     * and from the states that it has saved.
     */
    private boolean hasLapsed(WorkerSession session) {
        if (session.registered && session.released) {
            return true;
        }
        boolean restarted = !session.registered && context.getAge(session.reportReceiptNanos) < REPORT_TIMEOUT;
        long inheritedGrantNanos = restarted ? previousLeaderEndNanos : context.getStartNanos();
        return context.getAge(Math.max(session.grantNanos, inheritedGrantNanos)) > Timing.addDrift(Timing.WORKER_LEASE)
                && (restarted || context.getObservedAge(Timing.NEVER) > REPORT_TIMEOUT)
                && !awaitsSavedExecutions(session)
                && context.getLedger().findWorker(session.node) != null;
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
            for (Reservation reservation : context.getLedger().getReservations().listOnePerLease(machine)) {
                session.siteLeases.add(siteLeases.getLeaseId(reservation));
            }
        }
        session.grantedExpiriesByLease.clear();
        session.siteLeases.forEach(
                lease -> session.grantedExpiriesByLease.put(lease, siteLeases.getExpiryNanos(lease)));
    }
}
