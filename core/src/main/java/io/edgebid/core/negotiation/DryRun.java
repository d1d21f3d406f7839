package io.edgebid.core.negotiation;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.model.Replies;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Predicts a submission's answer from this site's ledger and its peers' last reports. It writes and sends nothing. */
public record DryRun(LeaderContext context, PeerTable peers, SiteLeaseGrantor leases, CapacityPolicy capacity) {
    /** The reason that a candidate has when nothing rules it out. */
    public static final DeclineReason FITS = DeclineReason.DECLINE_REASON_NOT_ASKED;

    /** The outcome is {@code PLACED} if the task fits a candidate. */
    public Answer predictAnswer(SubmitTask submission) {
        Negotiation negotiation = new Negotiation(
                Demand.ofSubmission(submission, context.getSiteId(), context.getNowNanos()),
                context.getNowNanos(),
                _ -> {});
        String targetSite = negotiation.demand.targetSite();
        List<CandidateView> local =
                targetSite == null || context.isLocal(targetSite) ? List.of(describeOrigin(negotiation)) : List.of();
        List<CandidateView> remote = peers.getCandidates().stream()
                .filter(peer -> targetSite == null || targetSite.equals(peer.getId()))
                .sorted(Comparator.comparingLong(peer -> peer.getRtt().getUpperBoundNanos()))
                .map(peer -> Refusals.describeCandidate(negotiation, peer, peers.isSilent(peer)))
                .toList();
        TaskSpec spec = submission.getSpec();
        List<CandidateView> candidates =
                Stream.concat(local.stream(), remote.stream()).toList();
        if (hasRoom(local)
                || (hasRoom(remote) && context.getLedger().getCapacity().hasUplink(spec.getForwardingMbps()))) {
            return Answer.newBuilder()
                    .setTaskId(spec.getId())
                    .setOutcome(Outcome.OUTCOME_PLACED)
                    .addAllCandidates(candidates)
                    .build();
        }
        RefusalReason reason = hasRoom(remote)
                ? RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK
                : Refusals.combineReasons(
                        negotiation.demand,
                        context.getSiteId().equals(targetSite)
                                ? null
                                : Refusals.findExhaustionReason(
                                        negotiation, Refusals.listRemainingCandidates(peers, leases), peers::isSilent),
                        local.isEmpty() ? null : local.getFirst().getReason());
        return Replies.createRefusal(spec, reason, 0, candidates).getAnswer();
    }

    private static boolean hasRoom(List<CandidateView> candidates) {
        return candidates.stream().anyMatch(candidate -> candidate.getReason() == FITS);
    }

    private CandidateView describeOrigin(Negotiation negotiation) {
        Admission admission = capacity.admit(
                context.getSiteId(), negotiation.demand.createAnnouncement().setLastResort(true));
        DeclineReason reason = admission instanceof Admission.Declined declined ? declined.reason() : FITS;
        return capacity.describeDecline(negotiation.demand.spec(), reason);
    }
}
