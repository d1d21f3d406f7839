package io.edgebid.core.peer;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.SiteMessages;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LeaderTime;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.state.InlineStateQueue;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Wraps messages in envelopes and routes them to other sites' leaders. Each envelope doubles as a round trip sample. */
public final class EnvelopeRouter {
    /** Bounds the work that one envelope causes. */
    private static final int MAX_MESSAGES_PER_ENVELOPE = 512;
    /** Clock drift over a longer delay would make the sample useless. */
    private static final long MAX_ECHO_DELAY = Timing.fromMillis(250);

    /** Takes one envelope for the given nodes of a site, each of which relays it to its leader. */
    public interface Sink {
        void send(String site, List<Integer> nodes, SiteEnvelope envelope, boolean background);
    }

    private final LeaderContext context;
    private final PeerTable peers;
    private final Function<String, LoadReport> reportSupplier;
    private final BooleanSupplier hasStateStores;
    private final InlineStateQueue states = new InlineStateQueue();
    /** The sites that have sent states, and wait for an echo before they send more. */
    private final Set<String> unacknowledgedSites = new LinkedHashSet<>();

    /** As of the latest envelope. */
    private int ownVoterCount;

    public EnvelopeRouter(
            LeaderContext context,
            PeerTable peers,
            Function<String, LoadReport> reportSupplier,
            BooleanSupplier hasStateStores) {
        this.hasStateStores = hasStateStores;
        this.context = context;
        this.peers = peers;
        this.reportSupplier = reportSupplier;
    }

    /** Learns from the header of an envelope. Returns whether it comes from a new leader of that site. */
    public boolean receive(Peer peer, SiteEnvelope envelope, long arrivalNanos) {
        long previousTerm = peer.getLatestTime().getTerm();
        int previousLeader = peer.getLeader();
        // A site that has not been heard before may just have been starting, and a busy one still sends something.
        boolean wasQuiet = previousTerm != 0 && context.getAge(peer.getReceiptNanos()) >= Timing.READINESS_TIMEOUT;
        peers.recordReceipt(peer, wasQuiet ? peer.getSilenceNanos(context.getNowNanos()) : 0);
        boolean lackedStateStore = peer.lacksStateStore();
        boolean newer = peer.update(envelope, arrivalNanos);
        if (peer.lacksStateStore() != lackedStateStore) {
            peers.handleStateStoreChange();
        }
        peer.getPositions().recordPosition(envelope.getPosition(), context.getNowNanos());
        LeaderTime echo = envelope.getEcho();
        if (echo.getTerm() == context.getLedger().getTerm() && echo.getNanos() <= context.getNowNanos()) {
            peer.getPositions().recordEcho(echo.getNanos());
            long silenceNanos = peer.getSilenceNanos(context.getNowNanos());
            if (peer.acknowledge(echo.getNanos())
                    && peer.getRtt().isMeasured()
                    && peer.getLatestTime().getTerm() == previousTerm) {
                peers.addQueueingDelay(silenceNanos - peer.getRtt().getMedianNanos());
            }
            // A state is acknowledged at once, so the echo's delay is a queue too: that of the peer's event loop.
            states.recordAcknowledgement(
                    peer.getId(), echo.getNanos(), Math.max(0, arrivalNanos - echo.getNanos()), context.getNowNanos());
            if (envelope.getEchoDelayNanos() <= MAX_ECHO_DELAY) {
                long delayNanos = Timing.subtractDrift(envelope.getEchoDelayNanos());
                long rttNanos = Math.max(0, arrivalNanos - echo.getNanos() - delayNanos);
                // Each end waits for a processor as it sends and as it receives, partly where no timestamp shows it.
                long schedulingNanos =
                        context.getTimers().getDelay().getBusyDelayNanos() + envelope.getSchedulingDelayNanos();
                long uncertainNanos = envelope.getEchoDelayNanos() - delayNanos + 2 * schedulingNanos;
                boolean queued = peers.getSampleDelay().isCausedByBurst(context.getNowNanos());
                peers.getSampleDelay().recordSample(rttNanos, peer.getRtt());
                peer.getRtt()
                        .addSample(
                                echo.getNanos(),
                                rttNanos,
                                Math.min(uncertainNanos, rttNanos),
                                newer && hasProbeReply(envelope),
                                queued);
            }
        }
        if (InlineStateQueue.containsState(envelope.getMessagesList())) {
            unacknowledgedSites.add(peer.getId());
        }
        boolean leaderChanged = previousTerm == 0
                ? peer.getLeader() != previousLeader
                : peer.getLatestTime().getTerm() != previousTerm;
        if (leaderChanged) {
            states.handleLeaderChange(peer.getId());
        }
        return leaderChanged;
    }

    /**
     * Returns whether a received envelope is its sender's newest, and left recently. Its echo bounds its age, however long it
     * waited in the buffers of a paused node.
     */
    public boolean isCurrent(Peer peer, SiteEnvelope envelope) {
        LeaderTime echo = envelope.getEcho();
        return peer.getLatestTime().equals(envelope.getSent())
                && echo.getTerm() == context.getLedger().getTerm()
                && context.getAge(echo.getNanos()) - envelope.getEchoDelayNanos() < Timing.READINESS_TIMEOUT;
    }

    /** Sends every message that waits for no commit. */
    public void flush(Supplier<List<Integer>> voters, LongSupplier clock, Sink sink) {
        SiteMessages messages = context.getSendableMessages();
        if (messages.isEmpty() && states.isEmpty() && unacknowledgedSites.isEmpty()) {
            return;
        }
        SiteEnvelope.Builder header = createHeader(voters);
        messages.drain((site, siteMessages) -> {
            stampHeader(header, clock);
            sendWithinWindow(site, header, siteMessages, sink);
        });
        stampHeader(header, clock);
        states.takeMessages(context.getNowNanos(), messages::add);
        messages.drain((site, siteMessages) -> sendAll(site, header, siteMessages, sink));
        for (String site : List.copyOf(unacknowledgedSites)) {
            send(peers.getPeer(site), header.clone(), List.of(), sink);
        }
    }

    /** The same for one addressee in this process, which can then react within the current batch. */
    public void flushLocally(String site, Supplier<List<Integer>> voters, Sink sink) {
        List<SiteMessage> messages = context.getSendableMessages().takeMessages(site);
        if (messages.isEmpty() && !unacknowledgedSites.contains(site)) {
            return;
        }
        SiteEnvelope.Builder header = createHeader(voters);
        stampHeader(header, context::getNowNanos);
        sendWithinWindow(site, header, messages, sink);
        if (unacknowledgedSites.contains(site)) {
            send(peers.getPeer(site), header, List.of(), sink);
        }
    }

    private SiteEnvelope.Builder createHeader(Supplier<List<Integer>> voters) {
        SiteEnvelope.Builder header = SiteEnvelope.newBuilder()
                .setLeader(context.getNode().index())
                .addAllVoters(voters.get())
                .setFormatVersion(context.getLedger().getFormatVersion())
                .setLacksStateStore(!hasStateStores.getAsBoolean())
                .setSchedulingDelayNanos(context.getTimers().getDelay().getBusyDelayNanos())
                .setRadiusNanos(peers.getOwnRadiusNanos());
        ownVoterCount = header.getVotersCount();
        // The next leader may lack a nonce that has not committed, and would take its positions for lost.
        if (context.getCommittedPosition().getGroupNonce() != 0) {
            header.setPosition(context.getCommittedPosition());
        }
        return header;
    }

    private void sendWithinWindow(String site, SiteEnvelope.Builder header, List<SiteMessage> messages, Sink sink) {
        // An older site acknowledges only with its next message.
        boolean windowed = peers.getPeer(site).hasFormat(Formats.RELEASE_0_6);
        sendAll(site, header, windowed ? states.filterMessages(site, messages, context.getNowNanos()) : messages, sink);
    }

    private void stampHeader(SiteEnvelope.Builder header, LongSupplier clock) {
        context.setTime(clock.getAsLong());
        header.setSent(
                LeaderTime.newBuilder().setTerm(context.getLedger().getTerm()).setNanos(context.getNowNanos()));
    }

    private void sendAll(String site, SiteEnvelope.Builder header, List<SiteMessage> messages, Sink sink) {
        for (int start = 0; start < messages.size(); start += MAX_MESSAGES_PER_ENVELOPE) {
            int end = Math.min(messages.size(), start + MAX_MESSAGES_PER_ENVELOPE);
            for (List<SiteMessage> part :
                    FrameLimits.splitList(messages.subList(start, end), FrameLimits.MAX_LIST_BYTES)) {
                send(peers.getPeer(site), header.clone(), part, sink);
            }
        }
    }

    private void send(Peer peer, SiteEnvelope.Builder envelope, List<SiteMessage> messages, Sink sink) {
        unacknowledgedSites.remove(peer.getId());
        boolean background = true;
        boolean reportRequired = false;
        for (SiteMessage message : messages) {
            switch (message.getBodyCase()) {
                case ANNOUNCEMENT, AWARD, PREPARE, CHECKPOINT_REQUEST, CONFIRM, SUSPEND -> {
                    background = false;
                    peer.expectReply(context.getNowNanos());
                }
                case BID, DECLINE -> {
                    background = false;
                    reportRequired = true;
                }
                case STATUS -> {
                    background = false;
                    // Otherwise an origin that filled this site would take it for full after its tasks have ended.
                    reportRequired |= message.getStatus().getPhase() == PlacementPhase.PLACEMENT_PHASE_GONE;
                }
                case RELEASE -> {
                    background = false;
                    if (message.getRelease().getAcknowledgementRequired()) {
                        peer.expectReply(context.getNowNanos());
                    }
                }
                case RELAYED_RELEASE, EVICTION, EVICTION_REFUSAL -> background = false;
                case PROBE, WITNESS_REQUEST, LISTING_REQUEST -> peer.expectReply(context.getNowNanos());
                case TABLE_REQUEST -> {
                    if (!message.getTableRequest().getHandback()
                            && !message.getTableRequest().getResigned()) {
                        peer.expectReply(context.getNowNanos());
                    }
                }
                case LEASE_REQUEST -> {
                    peer.expectReply(context.getNowNanos());
                    reportRequired |=
                            message.getLeaseRequest().getLease().getOrigin().equals(peer.getId());
                }
                case PROBE_REPLY -> reportRequired |= message.getProbeReply().getReportRequested();
                case CLAIM_QUOTES -> reportRequired = true;
                case LEASE_GRANT,
                        MOVE_NOTICE,
                        WITNESS_REPLY,
                        FAILURE_REPORT,
                        DRAIN,
                        CLAIMS,
                        RELAYED_STATUS,
                        STATE_AUDIT,
                        PROGRESS,
                        TABLE_REPLY,
                        LISTING,
                        BODY_NOT_SET -> {}
            }
        }
        if (reportRequired) {
            envelope.setReport(reportSupplier.apply(peer.getId()));
        }
        if (peer.getReceiptNanos() != Timing.NEVER) {
            envelope.setEcho(peer.getLatestTime()).setEchoDelayNanos(context.getAge(peer.getReceiptNanos()));
        }
        if (!peer.getPositions().getUnchecked().isEmpty()) {
            envelope.addAllUncheckedPositions(peer.getPositions().getUnchecked());
        }
        envelope.setSequenceNumber(peer.takeSequenceNumber()).setGapSeen(peer.hasRecentGap(context.getNowNanos()));
        sink.send(
                peer.getId(),
                chooseNodes(peer),
                envelope.addAllMessages(messages).build(),
                background);
    }

    /**
     * Addresses the known leader, or other voters too while that leader is silent or unknown. Between groups of over three,
     * each of those costs a new leader a handshake, and a slow one a relayed copy, so they take turns (journal/full-size-runs.md).
     */
    public List<Integer> chooseNodes(Peer peer) {
        boolean allConnected = Math.max(ownVoterCount, peer.getVoters().size()) <= Site.MIN_VOTER_COUNT;
        // Without a receipt, the route is the previous leader's or a guess. Any node relays.
        if ((peer.getReceiptNanos() != Timing.NEVER || !allConnected) && !peers.isSilent(peer)) {
            return List.of(peer.getLeader());
        }
        long silenceNanos = peer.getSilenceNanos(context.getNowNanos());
        if (silenceNanos < Timing.READINESS_TIMEOUT || peer.getVoters().isEmpty()) {
            List<Integer> followers = new ArrayList<>(peer.getVoters());
            followers.removeAll(List.of(peer.getLeader()));
            if (allConnected || followers.isEmpty()) {
                return peer.getVoters();
            }
            return List.of(
                    peer.getLeader(), followers.get((int) (silenceNanos / Timing.REPLY_TIMEOUT % followers.size())));
        }
        // After a longer silence, all known voters may have been replaced.
        List<Machine> machines =
                peer.getSite().machines().stream().filter(Machine::isPresent).toList();
        int randomNode =
                machines.get(context.getRandom().nextInt(machines.size())).node();
        return Stream.concat(peer.getVoters().stream(), Stream.of(randomNode))
                .distinct()
                .toList();
    }

    private static boolean hasProbeReply(SiteEnvelope envelope) {
        for (SiteMessage message : envelope.getMessagesList()) {
            if (message.hasProbeReply()) {
                return true;
            }
        }
        return false;
    }
}
