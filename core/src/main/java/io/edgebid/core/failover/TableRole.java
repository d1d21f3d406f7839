package io.edgebid.core.failover;

import io.edgebid.core.failover.AuthorityLease.Link;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskCounts;
import io.edgebid.core.model.FailoverTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BallotFence;
import io.edgebid.core.proto.BallotPromise;
import io.edgebid.core.proto.FailoverTableView;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TableReply;
import io.edgebid.core.proto.TableRequest;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this leader acts as the origin of one table. It first surveys the witnesses, so that a site which cannot win takes no
 * promise from them, then campaigns, and then acts until its authority lease ends or the origin asks for the table.
 */
final class TableRole {
    private final LeaderContext context;
    private final String origin;
    private final List<String> witnesses;
    private final boolean home;
    private final BooleanSupplier isCampaignDue;
    private final Function<Campaign, ActingOrigin> actingFactory;
    // At most one of these three is set.
    private @Nullable AuthorityLease survey;
    private @Nullable Campaign campaign;
    private @Nullable ActingOrigin acting;
    private long lastBallot;
    /** The latest tick at which the survey had no quorum of recent replies. */
    private long unreachableNanos;

    TableRole(
            LeaderContext context,
            FailoverTable table,
            BooleanSupplier isCampaignDue,
            Function<Campaign, ActingOrigin> actingFactory) {
        this.context = context;
        this.origin = table.origin();
        this.witnesses = table.witnesses();
        this.home = context.isLocal(table.home());
        this.isCampaignDue = isCampaignDue;
        this.actingFactory = actingFactory;
    }

    String getOrigin() {
        return origin;
    }

    /** Returns whether this site is the table's home, and not just a witness. */
    boolean isHome() {
        return home;
    }

    /** Returns null unless this leader serves the table's requests now. */
    @Nullable
    ActingOrigin findReadyOrigin() {
        ActingOrigin current = findActingOrigin();
        return current != null && current.isReady() ? current : null;
    }

    /** Changes nothing, so it may be called between two batches. */
    void describeTable(SiteView.Builder site) {
        FailoverTableView.Builder view =
                site.addFailoverTablesBuilder().setOrigin(origin).setHome(home);
        if (acting == null || !acting.getLease().isValid()) {
            return;
        }
        TaskCounts counts = acting.getLedger().getTasks().getCounts();
        view.setActing(true)
                .setWitnessCount(acting.getLease().countWitnesses())
                .setPendingTaskCount(counts.getPendingCount());
        if (home && acting.isReady()) {
            // The site's listing has these tasks too.
            site.setPendingTaskCount(site.getPendingTaskCount() + counts.getPendingCount())
                    .setFailingTaskCount(site.getFailingTaskCount() + counts.getFailingCount())
                    .setUnreachableTaskCount(site.getUnreachableTaskCount() + counts.getUnreachableCount())
                    .setDelayedMoveCount(site.getDelayedMoveCount() + counts.getDelayedCount());
        }
    }

    /** Returns null unless this leader has the authority lease now. */
    @Nullable
    ActingOrigin findActingOrigin() {
        if (acting != null && !acting.getLease().isValid()) {
            resign(/* handback= */ false);
        }
        return acting;
    }

    /** Returns the other site whose lease keeps this one from campaigning, or null if none is known. */
    @Nullable
    String findHolder() {
        return survey == null
                ? null
                : survey.listLinks().stream()
                        .filter(link -> isRecent(link) && !link.reply.getAvailable())
                        .map(link -> link.reply.getPromise())
                        .max(Comparator.comparingLong(BallotPromise::getBallot))
                        .map(promise -> promise.getHolder().getSite())
                        .filter(site ->
                                !context.isLocal(site) && context.getDirectory().containsSite(site))
                        .orElse(null);
    }

    void tick() {
        ActingOrigin current = findActingOrigin();
        if (current != null && current.getLease().findRivalBallot() >= lastBallot) {
            // A failed candidate has made that witness useless until this leader has a higher ballot.
            // It keeps its lease meanwhile, or that candidate would campaign beside it again.
            acting = null;
            startSurvey();
        } else if (current != null) {
            current.tick();
        } else if (campaign != null && campaign.isLost() && campaign.isBlockedByOneWitness()) {
            // Likewise. If it resigned, both would survey at once, and could split the witnesses in the same way for
            // ever.
            campaign = null;
            startSurvey();
        } else if (campaign != null && campaign.isLost()) {
            campaign.getLease().resign(/* handback= */ false);
            campaign = null;
        } else if (campaign != null) {
            campaign.tick();
        } else if (!isCampaignDue.getAsBoolean()
                && (survey == null || context.getAge(survey.getStartNanos()) > AuthorityLease.DURATION)) {
            survey = null;
        } else if (survey == null) {
            startSurvey();
        } else {
            continueSurvey(survey);
        }
    }

    void handleReply(String witness, TableReply reply) {
        ActingOrigin current = findActingOrigin();
        if (current != null) {
            current.handleReply(witness, reply);
        } else if (campaign != null) {
            campaign.handleReply(witness, reply);
            if (campaign.isWon()) {
                acting = actingFactory.apply(campaign);
                campaign = null;
            }
        } else if (survey != null
                && survey.recordReply(witness, reply)
                && survey.isQuorum(link -> isRecent(link) && link.reply.getAvailable())) {
            // Witnesses that have all been replaced know no ballot, whereas the hosts still do.
            BallotFence fence = context.getLedger().getFailoverRows().findFence(origin);
            lastBallot =
                    1 + Math.max(Math.max(lastBallot, survey.findRivalBallot()), fence == null ? 0 : fence.getBallot());
            campaign = new Campaign(context, new AuthorityLease(context, origin, witnesses, lastBallot));
            survey = null;
        }
    }

    void resign(boolean handback) {
        if (acting != null) {
            acting.getLease().resign(handback);
            acting = null;
        }
    }

    private void startSurvey() {
        unreachableNanos = context.getNowNanos();
        survey = new AuthorityLease(context, origin, witnesses, 0);
        survey.sendRenewals();
    }

    private void continueSurvey(AuthorityLease open) {
        open.sendRenewals();
        String holder = findHolder();
        if (!open.isQuorum(this::isRecent)) {
            unreachableNanos = context.getNowNanos();
        } else if (home && holder != null && context.getAge(unreachableNanos) >= Timing.LINK_TIMEOUT) {
            // Not sooner, so that a flapping link does not take the table back.
            context.sendImmediately(
                    holder,
                    SiteMessage.newBuilder()
                            .setTableRequest(
                                    TableRequest.newBuilder().setOrigin(origin).setHandback(true)));
        }
    }

    private boolean isRecent(Link link) {
        return context.getAge(link.reply.getSentNanos()) < Timing.READINESS_TIMEOUT;
    }
}
