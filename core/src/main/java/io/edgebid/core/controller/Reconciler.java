package io.edgebid.core.controller;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.ForgottenLeases;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.GroupEpochs;
import io.edgebid.core.model.Replies;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.CommitteeState;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.WorkerReport;
import java.util.List;

/**
 * Brings a site back whose ledger may lack committed entries, as after a restore, a forced recovery or a rollback.
 *
 * <p>An origin starts a new epoch only if it knows that every earlier execution has stopped. This one knows neither its
 * executions nor its leases. So it {@linkplain LeaderContext#isReconciling starts nothing} until its workers run only what the
 * ledger names, and every lease that it may have granted is over. A new leader begins again.
 */
final class Reconciler {
    private final LeaderContext context;
    private final Ledger ledger;
    private final RetainedLeases retainedLeases;
    private final ForgottenLeases leases;
    private long unknownExecutionNanos = Timing.NEVER;

    /** Revises the ledger, which must precede every other decision of the term. */
    Reconciler(LeaderContext context) {
        this.context = context;
        this.ledger = context.getLedger();
        context.setReconciling(true);
        // A voter of release 0.4.0 does not derive the term from the history id.
        context.write(LedgerRecord.newBuilder().setPutMinimumTerm(ledger.getTerm()));
        context.write(LedgerRecord.newBuilder().setPutMinimumEpoch(ledger.getHistoryId()));
        this.retainedLeases = new RetainedLeases(context);
        removeGuests();
        CommitteeState committees = ledger.getCommitteeState();
        if (GroupEpochs.isRestored(ledger.getGroupEpoch())
                && committees.hasCurrent()
                && GroupEpochs.getHistoryId(committees.getGroupEpoch()) != ledger.getHistoryId()) {
            // It has ended with the processes that were stopped for the restore.
            context.write(LedgerRecord.newBuilder().setPutCommitteeState(CommitteeState.getDefaultInstance()));
        }
        this.leases = new ForgottenLeases(context, retainedLeases::isVerified);
    }

    /** Another origin's task may have moved or restarted since. That origin places it again, under a new epoch. */
    private void removeGuests() {
        for (Reservation reservation :
                ledger.getReservations().streamHosted(_ -> true).toList()) {
            if (!context.isLocal(reservation.getOrigin())
                    && reservation.getState() != ReservationState.RESERVATION_STATE_COMPLETED
                    && !isConfirmedByThisGroup(reservation)) {
                if (reservation.getExecutionId() == 0) {
                    context.removeReservation(reservation);
                } else {
                    context.writeReservation(
                            reservation.toBuilder().setState(ReservationState.RESERVATION_STATE_RELEASING));
                }
                context.endTransaction();
            }
        }
    }

    /** A rollback can be reported long after this group's start, when an origin has confirmed its guest again. */
    private boolean isConfirmedByThisGroup(Reservation reservation) {
        return reservation.getGroupNonce() != 0 && reservation.getGroupNonce() == ledger.getGroupNonce();
    }

    /** Counts a worker without a lease too, since the ledger may name another process of its node. */
    void handleWorkerReport(WorkerReport report) {
        if (context.isReconciling() && report.getExecutionsList().stream().anyMatch(this::isUnknownAndRunning)) {
            unknownExecutionNanos = context.getNowNanos();
        }
    }

    private boolean isUnknownAndRunning(ExecutionStatus status) {
        return (status.getPhase() == ExecutionPhase.EXECUTION_PHASE_STARTED
                        || status.getPhase() == ExecutionPhase.EXECUTION_PHASE_READY)
                && ledger.getReservations().findByExecutionId(status.getExecutionId()) == null;
    }

    /** Takes a message of another site, and returns whether the controller may handle it too. */
    boolean filterMessage(String site, SiteMessage message, boolean stale) {
        if (message.hasLeaseRequest() && !stale) {
            retainedLeases.handleLeaseRequest(site, message.getLeaseRequest(), leases.getMaxExtensionNanos());
        }
        if (message.hasWitnessReply()) {
            leases.handleReply(site, message.getWitnessReply());
        }
        // As a host, this site would offer capacity that an unknown execution still uses.
        return !context.isReconciling()
                || switch (message.getBodyCase()) {
                    case ANNOUNCEMENT, AWARD, PREPARE, CHECKPOINT_REQUEST, CONFIRM, CLAIMS -> false;
                    case SUSPEND -> isKeptGuest(site, message.getSuspend().getAttempt());
                    // An attempt without an id acknowledges a late result, and frees no capacity.
                    case RELEASE ->
                        message.getRelease().getAttempt().getId() == 0
                                || isKeptGuest(site, message.getRelease().getAttempt());
                    case RELAYED_RELEASE ->
                        !context.isLocal(message.getRelayedRelease().getHost());
                    default -> true;
                };
    }

    private boolean isKeptGuest(String origin, Attempt attempt) {
        Reservation reservation = ledger.getReservations().findByAttempt(origin, attempt);
        return reservation != null && isConfirmedByThisGroup(reservation);
    }

    void tick(SiteLeaseGrantor grantor, SiteLeaseGrantor.Listener listener) {
        if (context.isReconciling()) {
            retainedLeases.tick(grantor, listener, leases.getMaxExtensionNanos());
            leases.tick(grantor, host -> grantor.isHandingOver(host) || retainedLeases.isUndecided(host));
            context.setReconciling(!areWorkersKnown() || !leases.areOver());
        }
        if (!context.isReconciling() && ledger.mayLackEntries()) {
            context.write(LedgerRecord.newBuilder().setPutRevocation(ledger.createHistoryLease()));
            context.write(LedgerRecord.newBuilder().setPutRollbackDetected(false));
        }
    }

    /** Within one lease, each worker reports its executions or loses the lease that an earlier leader gave it. */
    private boolean areWorkersKnown() {
        return context.getObservedAge(Timing.NEVER) > Timing.addDrift(Timing.WORKER_LEASE)
                && context.getAge(unknownExecutionNanos) > WorkerLeases.REPORT_TIMEOUT;
    }

    /** Says what the site waits for, and what an operator can do. */
    ClientReply describeWait() {
        String detail =
                "site %s was restored, recovered or rolled back, and waits until the executions that it has forgotten have stopped"
                        .formatted(context.getSiteId());
        List<String> sites = leases.listAwaitedSites();
        List<String> unlistedSites = sites.stream()
                .filter(site -> !context.getDirectory().containsSite(site))
                .toList();
        if (!unlistedSites.isEmpty()) {
            detail += "; copy the city's current files to all machines, since only other sites list these: "
                    + String.join(", ", unlistedSites);
        } else if (!sites.isEmpty()) {
            detail +=
                    ("; reconnect all but one of the sites below, or stop each and run 'edgebid site remove SITE --force"
                                    + " --site %s': %s")
                            .formatted(context.getSiteId(), String.join(", ", sites));
        }
        return Replies.createError(ErrorCode.ERROR_CODE_UNAVAILABLE, detail);
    }
}
