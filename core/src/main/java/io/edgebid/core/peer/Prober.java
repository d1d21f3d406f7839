package io.edgebid.core.peer;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ModelCount;
import io.edgebid.core.proto.ModelSupport;
import io.edgebid.core.proto.Probe;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Measures round trips to the candidates at a bounded rate, and asks for the load of the nearest few, or of all in a burst. */
public final class Prober {
    /** Spreads the probes of all candidates, as at a burst's start, over several ticks. */
    private static final int MAX_PROBES_PER_TICK = 24;
    /** The nearest sites, on which tight limits depend. Their load is always known, and claims go to them. */
    public static final int NEIGHBOR_COUNT = 8;
    /** For neighbors, and for hosts, whose tasks must move when the link degrades. */
    public static final long WATCHED_INTERVAL = Timing.fromMillis(2000);

    /** The first outliers are usually a burst, which quick probing would make worse. */
    private static final long OUTLIER_INTERVAL = Timing.fromMillis(1000);

    /** More outliers in a row suggest a changed link, which is then probed at every tick. */
    private static final int SLOW_OUTLIER_COUNT = 2;

    /** A probe can get a reply through each voter. If each of those caused a probe, their number would grow exponentially. */
    private static final long MIN_SAMPLE_INTERVAL = Timing.fromMillis(2);

    /** Takes part in the exchange of the demand for models. */
    public interface DemandExchange {
        List<ModelCount> describeDemand();

        void recordPeerDemand(List<ModelCount> counts);
    }

    private final LeaderContext context;
    private final DemandExchange demand;
    private final PeerTable peers;
    private final Supplier<@Nullable ModelSupport> modelsSupplier;
    private final CandidateSurvey survey;
    private final CandidateSearch search;
    private final Map<Peer, List<Runnable>> sampleListeners = new HashMap<>();
    private Set<Peer> neighbors = Set.of();
    private long neighborsNanos = Timing.NEVER;
    /** How many reports the next tick may request. */
    private int reportBudget;

    private long demandNanos = Timing.NEVER;
    private long tickNanos = Timing.NEVER;
    private long turnNanos = Timing.NEVER;
    private int turnIndex;
    private int nextIndex;

    public Prober(
            LeaderContext context,
            PeerTable peers,
            Supplier<@Nullable ModelSupport> modelsSupplier,
            DemandExchange demand) {
        this.demand = demand;
        this.modelsSupplier = modelsSupplier;
        this.context = context;
        this.peers = peers;
        this.survey = new CandidateSurvey(context, peers);
        this.search = new CandidateSearch(context, peers);
    }

    /** Tells every known site about this leader, so that it resends what the previous one left unanswered. */
    public void start() {
        for (Peer peer : peers.getPeers()) {
            sendProbe(peer);
        }
        // Otherwise sites that start together would all probe the same one.
        turnIndex =
                context.getRandom().nextInt(Math.max(1, peers.getCandidates().size()));
    }

    public void tick() {
        // A probe wakes two leaders (journal/commit-path.md).
        if (context.getTimers().getDelay().isBusy() && context.getAge(tickNanos) < Timing.LEADER_CHANGE_TIMEOUT) {
            return;
        }
        tickNanos = context.getNowNanos();
        if (peers.isSurveyRequired()) {
            survey.tick(this::sendProbe);
            search.tick(peer -> sendProbe(peer, true), peer -> !isWatched(peer));
        }
        List<Peer> candidates = peers.getCandidates();
        if (context.getAge(neighborsNanos) >= WATCHED_INTERVAL) {
            neighborsNanos = context.getNowNanos();
            List<Peer> nearest = peers.listNearestCandidates(Integer.MAX_VALUE);
            neighbors = Set.copyOf(nearest.subList(0, Math.min(NEIGHBOR_COUNT, nearest.size())));
            peers.setOwnRadiusNanos(Radius.computeOwnRadius(nearest));
        }
        NavigableSet<Long> pendingLimitsNanos = new TreeSet<>();
        for (TaskRecord task : context.getLedger().getTasks().listPending()) {
            pendingLimitsNanos.add(Timing.fromLatencyLimit(task.getSpec().getLatencyLimitMs()));
            if (task.getPendingMove().hasSpec()) {
                pendingLimitsNanos.add(
                        Timing.fromLatencyLimit(task.getPendingMove().getSpec().getLatencyLimitMs()));
            }
        }
        int probeCount = 0;
        for (int visited = 0; visited < candidates.size() && probeCount < MAX_PROBES_PER_TICK; visited++) {
            nextIndex = (nextIndex + 1) % candidates.size();
            Peer peer = candidates.get(nextIndex);
            boolean reportDue = probeCount < reportBudget && isReportDue(peer);
            if (reportDue || isDue(peer, pendingLimitsNanos)) {
                sendProbe(peer, reportDue || neighbors.contains(peer));
                probeCount++;
            }
        }
        reportBudget = 0;
        probeNextInTurn(candidates);
    }

    /**
     * Notes a negotiation within a burst, so that the next tick refreshes old load reports. Each of the
     * {@code openOfferCount} announcements is about to fetch one, and takes the turn of a probe (journal/commit-path.md).
     */
    public void recordBurst(int openOfferCount) {
        peers.getSampleDelay().recordBurst(context.getNowNanos());
        reportBudget = MAX_PROBES_PER_TICK - openOfferCount;
    }

    /** Notes that no candidate within {@code limitNanos} is likely to have room for {@code demand}. */
    public void recordShortage(long limitNanos, Resources demand) {
        search.recordShortage(limitNanos, demand);
    }

    /** Runs {@code onSample} after the next probe reply, sending a probe unless one is already on its way for that. */
    public void requestSample(Peer peer, Runnable onSample) {
        List<Runnable> listeners = sampleListeners.get(peer);
        if (listeners == null || context.getAge(peer.getProbeNanos()) > peers.getReplyTimeout(peer)) {
            sendSpacedProbe(peer);
        }
        // No lambda here or for the reply: both first run in a burst, where linking one stalls the loop.
        if (listeners == null) {
            listeners = new ArrayList<>();
            sampleListeners.put(peer, listeners);
        }
        listeners.add(onSample);
    }

    /** Probes a site that a negotiation cannot ask until it is measured. One probe per tick would outlast the negotiation. */
    public void accelerateMeasurement(Peer peer) {
        if (!peers.isSilent(peer)
                && context.getAge(peer.getProbeNanos()) >= Timing.TICK_INTERVAL / RttEstimator.WINDOW_SIZE) {
            sendProbe(peer);
        }
    }

    public void handleProbeReply(Peer peer, Probe reply) {
        peer.setModels(reply.hasModels() ? reply.getModels() : null);
        if (reply.getDemandCount() > 0) {
            demand.recordPeerDemand(reply.getDemandList());
        }
        List<Runnable> listeners = sampleListeners.remove(peer);
        if (listeners != null) {
            for (Runnable listener : listeners) {
                listener.run();
            }
        }
    }

    public void handleProbe(String site, Probe probe) {
        ModelSupport models = modelsSupplier.get();
        Probe.Builder reply = probe.toBuilder();
        if (models != null) {
            reply.setModels(models);
        }
        if (probe.getDemandRequested()) {
            reply.addAllDemand(demand.describeDemand());
        }
        context.sendImmediately(site, SiteMessage.newBuilder().setProbeReply(reply));
    }

    /** Once {@code timedOut}, a peer may be silent or its estimate still wide: noisy links may never all converge at once. */
    public boolean arePeersMeasured(boolean timedOut) {
        if (peers.isSurveyRequired() && peers.getCandidates().isEmpty()) {
            return false;
        }
        return peers.getCandidates().stream()
                .allMatch(peer -> peer.getRtt().hasConverged()
                        || (timedOut && (peers.isSilent(peer) || peer.getRtt().isMeasured())));
    }

    private boolean isReportDue(Peer peer) {
        return context.getAge(peer.getLoad().getReportNanos()) >= WATCHED_INTERVAL
                && peer.getSilenceNanos(context.getNowNanos()) == 0;
    }

    private boolean isDue(Peer peer, NavigableSet<Long> pendingLimitsNanos) {
        long age = context.getAge(peer.getProbeNanos());
        RttEstimator rtt = peer.getRtt();
        if (peer.getSilenceNanos(context.getNowNanos()) > 0) {
            return age >= Timing.LEADER_CHANGE_TIMEOUT && peers.isSilent(peer);
        }
        if (!rtt.hasConverged() || rtt.getOutlierCount() > SLOW_OUTLIER_COUNT) {
            return true;
        }
        if (rtt.getOutlierCount() > 0) {
            return age >= OUTLIER_INTERVAL;
        }
        // A few slow samples, or the margins for drift, can keep the upper bound over a limit that the link meets.
        Long limitNanos = pendingLimitsNanos.ceiling(rtt.getMedianWithoutDriftNanos());
        if (limitNanos != null && limitNanos < rtt.getUpperBoundNanos()) {
            return Timing.isDueAtTick(age, Timing.REPLY_TIMEOUT);
        }
        return age >= WATCHED_INTERVAL && (rtt.isWide() || isWatched(peer));
    }

    private boolean isWatched(Peer peer) {
        TaskTable tasks = context.getLedger().getTasks();
        return neighbors.contains(peer) || tasks.hasTasksAt(peer.getId()) || tasks.hasWinnersAt(peer.getId());
    }

    /** Probes every candidate in turn, at most as often as all neighbors together, however many there are. */
    private void probeNextInTurn(List<Peer> candidates) {
        if (candidates.isEmpty() || context.getAge(turnNanos) < WATCHED_INTERVAL / NEIGHBOR_COUNT) {
            return;
        }
        turnNanos = context.getNowNanos();
        turnIndex = (turnIndex + 1) % candidates.size();
        Peer peer = candidates.get(turnIndex);
        if (context.getAge(peer.getProbeNanos()) >= WATCHED_INTERVAL) {
            // A burst can be over before any report that it requests has arrived.
            sendProbe(peer, /* reportRequested= */ true);
        }
    }

    private void sendSpacedProbe(Peer peer) {
        long previousNanos = peer.getProbeNanos();
        if (context.getAge(previousNanos) >= MIN_SAMPLE_INTERVAL) {
            sendProbe(peer);
        } else {
            context.scheduleAt(previousNanos + MIN_SAMPLE_INTERVAL, () -> {
                if (peer.getProbeNanos() == previousNanos) {
                    sendProbe(peer);
                }
            });
        }
    }

    private void sendProbe(Peer peer) {
        sendProbe(peer, neighbors.contains(peer));
    }

    private void sendProbe(Peer peer, boolean reportRequested) {
        peer.setProbeNanos(context.getNowNanos());
        boolean demandRequested = context.getAge(demandNanos) >= Timing.PLANNING_INTERVAL;
        if (demandRequested) {
            demandNanos = context.getNowNanos();
        }
        context.sendImmediately(
                peer.getId(),
                SiteMessage.newBuilder()
                        .setProbe(Probe.newBuilder()
                                .setReportRequested(reportRequested)
                                .setDemandRequested(demandRequested)));
    }
}
