package io.edgebid.core.negotiation;

import io.edgebid.core.model.Readiness;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Bid;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.Placement;

/** The manager's view of one attempt: one task announced to one site. */
final class Offer {
    enum State {
        ANNOUNCED,
        BID,
        AWARDED,
        ACCEPTED,
        DECLINED_REVISABLY,
        CLOSED
    }

    final Negotiation negotiation;
    final Peer peer;
    final Announcement announcement;
    final int round;
    final long announcedNanos;
    private State state = State.ANNOUNCED;
    private long changeNanos;
    private long firstChangeNanos;
    long requestNanos;
    /** The latest revision. */
    Bid bid = Bid.getDefaultInstance();

    DeclineReason reason = DeclineReason.DECLINE_REASON_NO_REPLY;

    /** The site's free memory by the report that came with the last change, such as a decline. */
    private long freeMemoryMib;

    Offer(Negotiation negotiation, Peer peer, Announcement announcement, long nowNanos) {
        this.negotiation = negotiation;
        this.peer = peer;
        this.announcement = announcement;
        this.round = negotiation.roundCount;
        this.announcedNanos = nowNanos;
        this.changeNanos = nowNanos;
        peer.getLoad().addAnnounced(negotiation.resources);
        negotiation.trace.addOffer(this);
    }

    State getState() {
        return state;
    }

    long getChangeNanos() {
        return changeNanos;
    }

    /** Returns when the first reply arrived, if one did. */
    long getFirstChangeNanos() {
        return firstChangeNanos;
    }

    void setState(State newState, long nowNanos) {
        if (state == State.ANNOUNCED) {
            firstChangeNanos = nowNanos;
            peer.getLoad().removeAnnounced(negotiation.resources);
        }
        state = newState;
        changeNanos = nowNanos;
        freeMemoryMib = peer.getLoad().getReportedRoom().memoryMib();
    }

    /**
     * Returns whether the site would decline again although its report has room for the task. A report cannot show that the
     * weights of the task's model server do not fit, so only freed memory can change that answer.
     */
    boolean isDeclineUnexplained() {
        boolean concernsMemory = switch (reason) {
            case DECLINE_REASON_MEMORY,
                    DECLINE_REASON_HOSTING_LIMIT,
                    DECLINE_REASON_RESERVED,
                    DECLINE_REASON_WATERMARK -> true;
            default -> false;
        };
        return concernsMemory
                && peer.getLoad().fitsReported(negotiation.resources)
                && negotiation.demand.findExceededQuota(peer.getLoad().getReport()) == null
                && peer.getLoad().getReportedRoom().memoryMib() <= freeMemoryMib;
    }

    boolean hasBid() {
        return state == State.BID || state == State.ACCEPTED;
    }

    /** Returns whether a sample taken during this negotiation puts the site within the latency limit. */
    boolean isLatencyVerified() {
        return peer.getRtt().isVerifiedWithin(negotiation.limitNanos, negotiation.startNanos);
    }

    Attempt toAttempt() {
        return bid.getAttempt().toBuilder()
                .setTaskId(announcement.getSpec().getId())
                .setId(announcement.getAttemptId())
                .build();
    }

    Readiness getReadiness() {
        return new Readiness(
                bid.getPreparationRequired(),
                bid.getReadyNanos(),
                bid.getQueueNanos(),
                Timing.fromMillis(announcement.getRestoreMs()));
    }

    Placement toPlacement() {
        return Placement.newBuilder()
                .setSite(peer.getId())
                .setAttemptId(announcement.getAttemptId())
                .setHoldId(bid.getAttempt().getHoldId())
                .setMachine(bid.getMachine())
                .setRttMs(peer.getRtt().getMedianMillis())
                .build();
    }
}
