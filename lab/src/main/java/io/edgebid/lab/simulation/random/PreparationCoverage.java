package io.edgebid.lab.simulation.random;

import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Prepare;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.random.Coverage.Situation;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Follows each prepared attempt through the delivered envelopes, to see how it ended and which failovers it spanned. */
final class PreparationCoverage {
    private record Terms(long originTerm, long winnerTerm) {}

    private final Consumer<Situation> onReached;
    private final Map<Attempt, Terms> termsByAttempt = new HashMap<>();
    /** The attempts whose winner was asked to load the model, and whether it has reported that. */
    private final Map<Attempt, Boolean> preparedByAttempt = new HashMap<>();

    PreparationCoverage(Consumer<Situation> onReached) {
        this.onReached = onReached;
    }

    void inspectEnvelope(SiteEnvelope envelope) {
        Terms terms = new Terms(envelope.getSent().getTerm(), envelope.getEcho().getTerm());
        for (SiteMessage message : envelope.getMessagesList()) {
            if (message.hasPrepare()) {
                termsByAttempt.putIfAbsent(message.getPrepare().getAttempt(), terms);
                inspectPrepare(message.getPrepare());
            } else if (message.hasStatus()) {
                inspectStatus(message.getStatus());
            } else if (message.hasConfirm()) {
                Boolean prepared = preparedByAttempt.remove(message.getConfirm().getAttempt());
                if (prepared != null) {
                    onReached.accept(
                            prepared ? Situation.CUTOVER_TO_PREPARED_WINNER : Situation.CUTOVER_TO_UNPREPARED_WINNER);
                }
                recordEnd(message.getConfirm().getAttempt(), terms, Situation.PREPARED_WINNER_CONFIRMED);
            } else if (message.hasRelease()) {
                recordEnd(message.getRelease().getAttempt(), terms, Situation.PREPARED_WINNER_RELEASED);
            }
        }
    }

    private void inspectPrepare(Prepare prepare) {
        if (prepare.getRevision() != 0
                && Boolean.TRUE.equals(preparedByAttempt.putIfAbsent(prepare.getAttempt(), false))) {
            onReached.accept(
                    prepare.getCheckpoint().hasBlob() || prepare.getCheckpoint().hasStored()
                            ? Situation.CATCH_UP_WITH_BLOB
                            : Situation.CATCH_UP_ROUND);
        }
    }

    private void inspectStatus(PlacementStatus status) {
        if (!status.getPreparation().getFailure().isEmpty()) {
            onReached.accept(Situation.FAILED_PREPARATION);
        } else if (status.getPreparation().getPreparedRevision() != 0) {
            preparedByAttempt.replace(status.getAttempt(), true);
        }
    }

    private void recordEnd(Attempt attempt, Terms terms, Situation end) {
        Terms initialTerms = termsByAttempt.remove(attempt);
        if (initialTerms == null) {
            return;
        }
        onReached.accept(end);
        if (terms.originTerm() > initialTerms.originTerm()) {
            onReached.accept(Situation.PREPARATION_ACROSS_ORIGIN_FAILOVER);
        }
        if (terms.winnerTerm() > initialTerms.winnerTerm()) {
            onReached.accept(Situation.PREPARATION_ACROSS_WINNER_FAILOVER);
        }
    }
}
