package io.edgebid.core.controller;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.ShutdownMonitor;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Prober;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LeaderNotice;
import java.util.List;
import java.util.function.BiConsumer;

/** Tells the site's nodes who leads, and keeps the voters supplied with what a successor needs. */
final class LeaderNotifier {
    /**
     * A site becomes ready without its silent peers. At its first start it waits this long, as they may be starting
     * too.
     */
    private static final long FIRST_START_TIMEOUT = Timing.fromMillis(20_000);

    /** How long the voters that shut down stay for origins or witnesses to fetch the last states of their tasks. */
    private static final long HANDOVER_TIMEOUT = Timing.fromMillis(30_000);

    private final LeaderContext context;
    private final Components components;
    private final List<Integer> nodes;
    private final long silentPeerTimeout;
    private List<Integer> summarizedVoters = List.of();
    private long summaryNanos = Timing.NEVER;
    private long handoverStartNanos;
    private boolean ready;
    private boolean reconciling;
    private boolean peerWaitEnded;

    LeaderNotifier(LeaderContext context, Components components, boolean ready) {
        this.context = context;
        this.components = components;
        this.nodes = context.getSite().listNodes();
        this.ready = ready;
        this.handoverStartNanos = context.getNowNanos();
        boolean firstStart = context.getLedger().getTerm() == 1;
        this.silentPeerTimeout = firstStart ? FIRST_START_TIMEOUT : Timing.OUTAGE_TIMEOUT;
    }

    void tick(List<Integer> voters, BiConsumer<Integer, Frame.Builder> sender) {
        boolean becameReady = !ready
                && components.prober.arePeersMeasured(context.getAge(context.getStartNanos()) > silentPeerTimeout);
        ready |= becameReady;
        // A rollback that has been detected may not be committed yet, and a successor must then hear of it again.
        boolean waitEnded = !context.isAwaitingPeers() && !context.isReconciling();
        boolean summaryDue = becameReady
                || peerWaitEnded != waitEnded
                || reconciling != context.isReconciling()
                || context.getAge(summaryNanos) >= Prober.WATCHED_INTERVAL
                || !voters.equals(summarizedVoters);
        reconciling = context.isReconciling();
        peerWaitEnded = waitEnded;
        LeaderNotice notice = LeaderNotice.newBuilder()
                .setTerm(context.getLedger().getTerm())
                .setReady(ready)
                .setExtendsLeases(true)
                .setPeerWaitEnded(peerWaitEnded)
                .setReconciling(context.isReconciling())
                .setWorkerStopping(isQuorumNeeded())
                .build();
        LeaderNotice voterNotice = notice;
        if (summaryDue) {
            summaryNanos = context.getNowNanos();
            summarizedVoters = voters;
            voterNotice = notice.toBuilder()
                    .addAllPeers(components.peers.summarize())
                    .addAllNodesWithoutStateStore(components.workers.listNodesWithoutStateStore())
                    .build();
        }
        // A voter that shuts down waits for a notice that it is not needed.
        boolean anyLeaving =
                notice.getWorkerStopping() || components.workers.getShutdowns().isAnyLeaving();
        boolean releaseWithheld =
                !notice.getWorkerStopping() && components.workers.getShutdowns().isRemainingQuorumUnconfirmed();
        for (Integer node : nodes) {
            if (releaseWithheld && components.workers.getShutdowns().isLeaving(node)) {
                continue;
            }
            if (summaryDue || anyLeaving || !components.workers.isReporting(node)) {
                sender.accept(node, Frame.newBuilder().setLeaderNotice(voters.contains(node) ? voterNotice : notice));
            }
        }
    }

    /** Returns whether a node that shuts down still needs the voters, for the tasks that must stop or for their origins. */
    private boolean isQuorumNeeded() {
        ShutdownMonitor shutdowns = components.workers.getShutdowns();
        boolean stopping = shutdowns.isAnyStopping()
                || !shutdowns.listExecutionsEndingWithQuorum().isEmpty();
        if (stopping || !shutdowns.isAnyLeaving()) {
            handoverStartNanos = context.getNowNanos();
            return stopping;
        }
        return context.getAge(handoverStartNanos) < HANDOVER_TIMEOUT
                && components.host.isHandingOver(origin -> isReachable(origin)
                        || components.supervisor.getStateSender().isAwaitingWitness(origin));
    }

    private boolean isReachable(String site) {
        return context.getDirectory().containsOrigin(site)
                && components.peers.getPeer(site).getSilenceNanos(context.getNowNanos()) < Timing.OUTAGE_TIMEOUT;
    }
}
