package io.edgebid.core.peer;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.PeerSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The sites that this leader has dealt with, and the bounded set among them that it may announce to. */
public final class PeerTable {
    /** Bounds a site's connections and probes, however large the city is. */
    static final int MAX_CANDIDATE_COUNT = 128;

    /** Of the moving average. It is short, so that timeouts grow early in a burst. */
    private static final int QUEUEING_SAMPLE_COUNT = 4;

    private static final Comparator<Peer> NEAREST_FIRST =
            Comparator.comparingLong(peer -> peer.getRtt().getUpperBoundNanos());

    private final LeaderContext context;
    private final Map<String, Peer> peersById = new LinkedHashMap<>();
    private final List<Peer> candidates = new ArrayList<>();
    private final SampleDelay sampleDelay = new SampleDelay();

    /** The candidates as last sorted, from which the next sort takes linear time. */
    private final List<Peer> nearestFirst = new ArrayList<>();

    private long queueingDelayNanos;
    private boolean stateStoreScanDue = true;
    private boolean stateStoreLacking;
    private long ownRadiusNanos;
    private long receiptNanos = Timing.NEVER;
    /** When this site last heard another after hearing none, although several had been asked. */
    private long isolationEndNanos = Timing.NEVER;

    /** Starts from what the previous leader knew, so that a failover does not wait for new measurements. */
    public PeerTable(LeaderContext context, List<PeerSummary> inherited) {
        this.context = context;
        for (PeerSummary summary : inherited) {
            if (context.getDirectory().containsSite(summary.getSite())) {
                Peer peer = getPeer(summary.getSite());
                peer.setRoute(summary.getLeader(), summary.getVotersList());
                peer.inheritSummary(summary);
                peer.getRtt().importWindowMicros(summary.getRttSamplesMicrosList());
                if (summary.getCandidate()) {
                    candidates.add(peer);
                    nearestFirst.add(peer);
                }
            }
        }
        if (!isSurveyRequired()) {
            setCandidates(listOtherSiteIds().stream().map(this::getPeer).toList());
        }
    }

    public Peer getPeer(String siteId) {
        Peer peer = peersById.get(siteId);
        if (peer == null) {
            peer = new Peer(
                    context.getDirectory().getSiteOrAbsent(siteId),
                    context.getSite().district());
            peersById.put(siteId, peer);
        }
        return peer;
    }

    public SampleDelay getSampleDelay() {
        return sampleDelay;
    }

    public List<Peer> getCandidates() {
        return candidates;
    }

    public List<Peer> listNearestCandidates(int count) {
        nearestFirst.sort(NEAREST_FIRST);
        return List.copyOf(nearestFirst.subList(0, Math.min(count, nearestFirst.size())));
    }

    /**
     * Returns how long to wait for a reply before trying again or elsewhere. It grows with the queueing delay seen
     * lately, since retrying early under overload only adds load.
     */
    public long getReplyTimeout(Peer peer) {
        return peer.getBaseReplyTimeout() + 2 * queueingDelayNanos;
    }

    /** Returns whether no site to which a task could move is known to lack a state store. */
    public boolean hasStateStores() {
        if (stateStoreScanDue) {
            stateStoreScanDue = false;
            stateStoreLacking = candidates.stream().anyMatch(Peer::lacksStateStore);
        }
        return !stateStoreLacking;
    }

    public boolean isSilent(Peer peer) {
        return peer.getSilenceNanos(context.getNowNanos()) > getReplyTimeout(peer);
    }

    /** Returns whether a candidate has recently stopped replying, and nothing arrives from any other. */
    public boolean isRecentlyCutOff() {
        boolean replyOverdue = false;
        for (Peer peer : candidates) {
            if (context.getAge(peer.getReceiptNanos()) < Timing.LEADER_CHANGE_TIMEOUT) {
                return false;
            }
            long silenceNanos = peer.getSilenceNanos(context.getNowNanos());
            replyOverdue |= silenceNanos >= Timing.LEADER_CHANGE_TIMEOUT && silenceNanos < Timing.OUTAGE_TIMEOUT;
        }
        return replyOverdue;
    }

    /** Describes the candidates, and the other sites that are in contact with this one. */
    public List<PeerSummary> summarize() {
        Set<Peer> candidateSet = new HashSet<>(candidates);
        return peersById.values().stream()
                .filter(peer -> candidateSet.contains(peer)
                        || (!candidates.isEmpty() && context.getAge(peer.getReceiptNanos()) < Timing.READINESS_TIMEOUT))
                .map(peer -> PeerSummary.newBuilder()
                        .setSite(peer.getId())
                        .setLeader(peer.getLeader())
                        .addAllVoters(peer.getVoters())
                        .addAllRttSamplesMicros(peer.getRtt().exportWindowMicros())
                        .setFormatVersion(peer.getFormatVersion())
                        .setLacksStateStore(peer.lacksStateStore())
                        .setPosition(peer.getPositions().getCurrent())
                        .addAllUncheckedPositions(peer.getPositions().getUnchecked())
                        .setCandidate(candidateSet.contains(peer))
                        .build())
                .toList();
    }

    /** Returns whether the city is too large for every site to be a candidate. */
    boolean isSurveyRequired() {
        return context.getDirectory().getSites().size() - 1 > MAX_CANDIDATE_COUNT;
    }

    List<String> listOtherSiteIds() {
        return context.getDirectory().getSites().stream()
                .map(Site::id)
                .filter(siteId -> !context.isLocal(siteId))
                .toList();
    }

    void setCandidates(List<Peer> newCandidates) {
        stateStoreScanDue = true;
        candidates.clear();
        candidates.addAll(newCandidates);
        // Otherwise all sites would probe the same few at a time.
        Collections.shuffle(candidates, context.getRandom());
        nearestFirst.clear();
        nearestFirst.addAll(candidates);
    }

    void replaceCandidate(Peer previous, Peer replacement) {
        stateStoreScanDue = true;
        Collections.replaceAll(candidates, previous, replacement);
        Collections.replaceAll(nearestFirst, previous, replacement);
    }

    void handleStateStoreChange() {
        stateStoreScanDue = true;
    }

    long getOwnRadiusNanos() {
        return ownRadiusNanos;
    }

    void setOwnRadiusNanos(long nanos) {
        ownRadiusNanos = nanos;
    }

    /** Leaves out the failover tables, which host nothing. */
    Collection<Peer> getPeers() {
        return peersById.values().stream()
                .filter(peer -> !TableIds.isTable(peer.getId()))
                .toList();
    }

    /** Called for each envelope. {@code silenceNanos} is how long the site had left a request unanswered while it sent nothing. */
    void recordReceipt(Peer peer, long silenceNanos) {
        long nowNanos = context.getNowNanos();
        if (nowNanos - receiptNanos >= Timing.SITE_LEASE_RENEWAL_INTERVAL
                && candidates.stream().filter(this::isSilent).count() > 1) {
            isolationEndNanos = nowNanos;
        }
        receiptNanos = nowNanos;
        if (silenceNanos >= Timing.SITE_LEASE_RENEWAL_INTERVAL && nowNanos - silenceNanos > isolationEndNanos) {
            peer.recordOutageEnd(nowNanos);
        }
    }

    void addQueueingDelay(long delayNanos) {
        queueingDelayNanos +=
                (Math.clamp(delayNanos, 0, Timing.REPLY_TIMEOUT) - queueingDelayNanos) / QUEUEING_SAMPLE_COUNT;
    }
}
