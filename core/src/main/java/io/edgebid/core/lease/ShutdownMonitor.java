package io.edgebid.core.lease;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskSpec;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Which nodes have got SIGTERM, and whose leases their exit would end. */
public final class ShutdownMonitor {
    private final LeaderContext context;
    private final Quorum quorum;
    private final WorkerLeases workers;
    private final VoterProgress progress;
    private final Map<Integer, WorkerSession> sessionsByNode;
    /** Each check of a machine's availability asks about these, so a scan of all sessions would make an admission quadratic. */
    private final Set<WorkerSession> leavingSessions = new LinkedHashSet<>();

    /** The latest tick at which no shutdown was ending the quorum. */
    private long quorumStayingNanos = Timing.NEVER;

    /** The first tick at which every worker that shuts down had released its lease, which writes an entry. */
    private long releaseNanos;

    private boolean released;

    private boolean voterExiting;

    ShutdownMonitor(
            LeaderContext context, Quorum quorum, WorkerLeases workers, Map<Integer, WorkerSession> sessionsByNode) {
        this.context = context;
        this.quorum = quorum;
        this.workers = workers;
        this.progress = new VoterProgress(context, quorum);

        this.sessionsByNode = sessionsByNode;
    }

    void handleReport(WorkerSession session) {
        if (session.isLeaving()) {
            leavingSessions.add(session);
        } else {
            leavingSessions.remove(session);
        }
    }

    void tick() {
        progress.tick();

        if (!released) {
            releaseNanos = context.getNowNanos();
        }
        released = isAnyLeaving() && !isAnyStopping();
        if (!isShutdownEndingQuorum()) {
            quorumStayingNanos = context.getNowNanos();
        }
        voterExiting = isAnyLeaving()
                && listEvacuatingNodes().isEmpty()
                && quorum.getVoters().stream()
                        .anyMatch(node -> workers.isReporting(node)
                                && requireNonNull(sessionsByNode.get(node)).isLeaving());
    }

    /** Lists the nodes that keep running their tasks until this leader has moved them. */
    public List<Integer> listEvacuatingNodes() {
        return sessionsByNode.values().stream()
                .filter(WorkerSession::awaitsEvacuation)
                .map(session -> session.node)
                .toList();
    }

    /** Returns whether the site has a live node that has not got SIGTERM. */
    public boolean isAnyRemaining() {
        return sessionsByNode.values().stream()
                .anyMatch(session -> !session.isLeaving() && !workers.isAbsent(session.machines.getFirst()));
    }

    /** Returns whether a worker is shutting down, and has not yet handed over its tasks. */
    public boolean isAnyStopping() {
        return leavingSessions.stream().anyMatch(session -> session.registered);
    }

    /** Returns whether the node has got SIGTERM. */
    public boolean isLeaving(int node) {
        WorkerSession session = sessionsByNode.get(node);
        return session != null && session.isLeaving();
    }

    /** Returns whether a node has got SIGTERM and has not exited. */
    public boolean isAnyLeaving() {
        return !leavingSessions.isEmpty()
                && leavingSessions.stream().anyMatch(session -> workers.isReporting(session.node));
    }

    /** Returns whether the nodes that shut down leave no quorum, so that every task is killed. */
    public boolean isShutdownEndingQuorum() {
        return isAnyLeaving() && !isQuorumStaying(node -> !progress.isStalled(node));
    }

    /** Returns whether the nodes that stay could commit without those that shut down, and have yet to become voters or to show it. */
    public boolean isRemainingQuorumUnconfirmed() {
        return isAnyLeaving()
                && (!isShutdownEndingQuorum() || canStandbysKeepQuorum())
                && !isQuorumStaying(node -> progress.hasStoredEntriesUntil(node, releaseNanos));
    }

    /** A group of three replaces no voter for a shutdown. */
    private boolean canStandbysKeepQuorum() {
        return quorum.getCommitQuorum() > 2
                && sessionsByNode.keySet().stream()
                                .filter(node -> isStaying(node) && !progress.isStalled(node))
                                .count()
                        >= quorum.getCommitQuorum();
    }

    private boolean isQuorumStaying(Predicate<Integer> canCommit) {
        return quorum.getVoters().stream()
                        .filter(canCommit)
                        .filter(this::isStaying)
                        .count()
                >= quorum.getCommitQuorum();
    }

    /** Returns whether this site's shutdown would end the lease of its task at another site, since no witness renews that. */
    public boolean isShutdownEndingRemoteLease(TaskSpec spec) {
        return (spec.getOriginLeaseRequired()
                        || context.getDirectory().getSites().size() <= 2)
                && isShutdownEndingQuorum();
    }

    /** Returns whether the tasks must stop on every machine, since voters are about to exit and end their leases. */
    public boolean isLeaseLossImminent() {
        return voterExiting && hasShutdownLongBeenEndingQuorum();
    }

    /** A late heartbeat, or a new leader's lack of reports, makes {@link #isShutdownEndingQuorum} true for a moment. */
    public boolean hasShutdownLongBeenEndingQuorum() {
        return context.getObservedAge(quorumStayingNanos) > WorkerLeases.REPORT_TIMEOUT && isShutdownEndingQuorum();
    }

    /** Lists the executions of the remaining nodes that the exit of those that shut down would kill. */
    public List<Reservation> listExecutionsEndingWithQuorum() {
        return isShutdownEndingQuorum()
                ? context.getLedger()
                        .getReservations()
                        .streamHosted(machine ->
                                machine < context.getSite().machines().size()
                                        && !workers.isLeaving(machine)
                                        && !workers.isDead(machine))
                        .filter(reservation -> reservation.getExecutionId() != 0)
                        .toList()
                : List.of();
    }

    private boolean isStaying(int node) {
        WorkerSession session = sessionsByNode.get(node);
        return session != null && !session.isLeaving() && !session.disconnected && workers.isReporting(node);
    }
}
