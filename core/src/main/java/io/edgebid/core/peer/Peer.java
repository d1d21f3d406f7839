package io.edgebid.core.peer;

import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Models;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LeaderTime;
import io.edgebid.core.proto.ModelSupport;
import io.edgebid.core.proto.PeerSummary;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.TaskSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Another site, as this site's leader knows it. Nothing here is durable. */
public final class Peer {
    /** A leader that has been silent this long is replaced even by an earlier term or time, as after a loss of data. */
    private static final long LEADER_RETENTION = Timing.fromMillis(5000);

    /** Longer than the gaps between the cuts of a flapping link. */
    private static final long FLAP_RETENTION = Timing.fromMillis(60_000);

    private final Site site;
    private final boolean inOwnDistrict;
    private final long declaredSlots;
    private final RttEstimator rtt = new RttEstimator();
    private final HeardPositions positions = new HeardPositions();
    private @Nullable LoadEstimate load;
    private @Nullable ModelSupport models;
    private List<Integer> voters;
    private int leader;
    private long radiusNanos;
    private int formatVersion;
    private boolean lacksStateStore;
    private long groupNonce;
    private long echoTerm;
    private LeaderTime latestTime = LeaderTime.getDefaultInstance();
    private long receiptNanos = Timing.NEVER;
    private long unansweredSinceNanos = Timing.NEVER;
    private long probeNanos = Timing.NEVER;
    private long sentSequenceNumber;
    private long receivedSequenceNumber;
    private long gapNanos = Timing.NEVER;
    private long outageEndNanos = Timing.NEVER;
    private boolean gapReported;

    Peer(Site site, String ownDistrict) {
        this.inOwnDistrict = !ownDistrict.isEmpty() && ownDistrict.equals(site.district());
        this.site = site;
        this.declaredSlots = site.sumCapacity().acceleratorSlots();
        this.voters = site.listInitialVoters();
        this.leader = voters.isEmpty() ? 0 : voters.getFirst();
    }

    public String getId() {
        return site.id();
    }

    public Site getSite() {
        return site;
    }

    public boolean isInOwnDistrict() {
        return inOwnDistrict;
    }

    /** Returns whether the site has lately been unreachable while others were not, and so may soon be again. */
    public boolean hasFlapped(long nowNanos) {
        return nowNanos - outageEndNanos < FLAP_RETENTION;
    }

    void recordOutageEnd(long nowNanos) {
        outageEndNanos = nowNanos;
    }

    public RttEstimator getRtt() {
        return rtt;
    }

    public LoadEstimate getLoad() {
        // Most sites of a large city are only ever probed.
        if (load == null) {
            load = new LoadEstimate(site, inOwnDistrict);
        }
        return load;
    }

    /** Returns the newest clock reading received from the peer's leader. */
    public LeaderTime getLatestTime() {
        return latestTime;
    }

    /** Returns when {@link #getLatestTime} arrived, which is later than when it was read. */
    public long getReceiptNanos() {
        return receiptNanos;
    }

    /** Returns how long the oldest message that needs a reply has had none; 0 if there is no such message. */
    public long getSilenceNanos(long nowNanos) {
        return unansweredSinceNanos == Timing.NEVER ? 0 : nowNanos - unansweredSinceNanos;
    }

    /** Returns whether an envelope was recently lost or overtaken in either direction. Slowness alone causes neither. */
    public boolean isLossy(long nowNanos) {
        return gapReported || hasRecentGap(nowNanos);
    }

    /** Returns whether the site's last probe reply showed that none of its machines can run the task. */
    public boolean lacksModel(TaskSpec spec) {
        return models != null && !Models.supports(models, spec);
    }

    public boolean isWithinLimit(long limitNanos) {
        return getRtt().getUpperBoundNanos() <= limitNanos;
    }

    /** Returns whether the site has said that it understands what ledger format {@code version} added to the protocol. */
    public boolean hasFormat(int version) {
        return formatVersion >= version;
    }

    /** Returns whether the site is known to have a node that cannot take a state from the state store. */
    public boolean lacksStateStore() {
        return lacksStateStore || (formatVersion != 0 && !hasFormat(Formats.RELEASE_0_6));
    }

    /** Returns the id of the site's group of voters; 0 if it has not stated one. */
    public long getGroupNonce() {
        return groupNonce;
    }

    /** Returns the latest term of this site that the peer has heard. */
    public long getEchoTerm() {
        return echoTerm;
    }

    HeardPositions getPositions() {
        return positions;
    }

    /** Takes what an earlier leader of this site has heard in the peer's envelopes. */
    void inheritSummary(PeerSummary summary) {
        formatVersion = summary.getFormatVersion();
        lacksStateStore = summary.getLacksStateStore();
        summary.getUncheckedPositionsList().forEach(position -> positions.recordPosition(position, Timing.NEVER));
        positions.recordPosition(summary.getPosition(), Timing.NEVER);
        groupNonce = summary.getPosition().getGroupNonce();
    }

    int getFormatVersion() {
        return formatVersion;
    }

    void setModels(@Nullable ModelSupport newModels) {
        models = newModels;
    }

    boolean hasRecentGap(long nowNanos) {
        return nowNanos - gapNanos < Timing.OUTAGE_TIMEOUT;
    }

    long takeSequenceNumber() {
        return ++sentSequenceNumber;
    }

    long getBaseReplyTimeout() {
        return 2 * rtt.getMedianNanos() + Timing.REPLY_TIMEOUT;
    }

    long getDeclaredSlots() {
        return declaredSlots;
    }

    /** Returns the {@link Radius} that the site advertises; 0 if it has not. */
    long getRadiusNanos() {
        return radiusNanos;
    }

    int getLeader() {
        return leader;
    }

    public List<Integer> getVoters() {
        return voters;
    }

    long getProbeNanos() {
        return probeNanos;
    }

    void setProbeNanos(long nanos) {
        probeNanos = nanos;
    }

    void expectReply(long nowNanos) {
        if (unansweredSinceNanos == Timing.NEVER) {
            unansweredSinceNanos = nowNanos;
        }
    }

    /** Notes that the peer has received what was sent at {@code sentNanos}. Returns whether that ends a wait. */
    boolean acknowledge(long sentNanos) {
        boolean answered = unansweredSinceNanos != Timing.NEVER && sentNanos >= unansweredSinceNanos;
        if (answered) {
            unansweredSinceNanos = Timing.NEVER;
        }
        return answered;
    }

    /** Takes the routing and load from the envelope, unless a newer one has arrived. Returns whether it did. */
    boolean update(SiteEnvelope envelope, long nowNanos) {
        LeaderTime sent = envelope.getSent();
        boolean newer = nowNanos - receiptNanos > LEADER_RETENTION
                || (sent.getTerm() == latestTime.getTerm()
                        ? sent.getNanos() > latestTime.getNanos()
                        : sent.getTerm() > latestTime.getTerm());
        if (newer) {
            if (sent.getTerm() == latestTime.getTerm() && envelope.getSequenceNumber() > receivedSequenceNumber + 1) {
                gapNanos = nowNanos;
            }
            receivedSequenceNumber = 0;
            gapReported = envelope.getGapSeen();
            formatVersion = envelope.getFormatVersion();
            lacksStateStore = envelope.getLacksStateStore();
            groupNonce = envelope.getPosition().getGroupNonce();
            echoTerm = envelope.getEcho().getTerm();
            radiusNanos = envelope.getRadiusNanos();
            latestTime = sent;
            receiptNanos = nowNanos;
            setRoute(envelope.getLeader(), envelope.getVotersList());
        }
        // The envelopes of one large batch have the same time.
        if (sent.equals(latestTime)) {
            receivedSequenceNumber = Math.max(receivedSequenceNumber, envelope.getSequenceNumber());
            if (envelope.hasReport()) {
                getLoad().setReport(envelope.getReport(), nowNanos);
            }
        }
        return newer;
    }

    void setRoute(int newLeader, List<Integer> newVoters) {
        if (isNode(newLeader)) {
            leader = newLeader;
        }
        if (!newVoters.equals(voters)
                && !newVoters.isEmpty()
                && newVoters.stream().allMatch(this::isNode)) {
            voters = newVoters;
        }
    }

    /** A peer whose directory is newer may name a node that this site refuses. An appended one connects by itself. */
    private boolean isNode(int index) {
        if (site.isAppendedIndex(index)) {
            return true;
        }
        return index >= 0
                && index < site.machines().size()
                && site.machines().get(index).node() == index
                && site.machines().get(index).isPresent();
    }
}
