package io.edgebid.core.failover;

import static java.util.Objects.requireNonNullElseGet;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.WitnessedTable;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BallotPromise;
import io.edgebid.core.proto.LeaderId;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.TableReply;
import io.edgebid.core.proto.TableRequest;
import io.edgebid.core.proto.TableRow;
import io.edgebid.core.proto.TableWrite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A witness's side of one table: it promises ballots, grants the authority lease, and stores the holder's writes. */
final class TableWitness {
    /** Between the campaigns of two witnesses, so that the first has usually won before the second asks. */
    private static final long RANK_DELAY = Timing.fromMillis(300);
    /** How long the witnesses leave the table to its origin after a handback. */
    private static final long HANDBACK_DELAY = Timing.fromMillis(1000);

    private final LeaderContext context;
    private final String origin;
    private final List<String> witnesses;
    /** An earlier leader may have granted until this term began. */
    private long grantEndNanos;

    private long campaignNanos;

    TableWitness(LeaderContext context, String origin, List<String> witnesses) {
        this.context = context;
        this.origin = origin;
        this.witnesses = witnesses;
        recordGrant();
    }

    /** For a table of which the directory no longer makes this site a witness. */
    static void retireWitness(LeaderContext context, BallotPromise promise) {
        if (promise.getVerifiedNonce() != 0) {
            // If this site becomes a witness again, it lacks what its replacement has acknowledged.
            context.write(LedgerRecord.newBuilder()
                    .setPutBallotPromise(promise.toBuilder().clearVerifiedNonce()));
        }
        WitnessedTable table = context.getLedger().getFailoverRows().findTable(promise.getOrigin());
        if (table != null && table.getVersion().getBallot() != 0) {
            // The rows have the tasks' parameters. The delay lets an operator undo a wrong directory.
            context.schedule(
                    Timing.RETENTION,
                    () -> context.write(LedgerRecord.newBuilder()
                            .setWriteTable(TableWrite.newBuilder()
                                    .setOrigin(promise.getOrigin())
                                    .setLast(true))));
        }
    }

    /**
     * Returns whether this site has the table, and has granted no lease for long enough to campaign itself. A leader whose predecessor
     * was acting does not wait, since the hosts' leases may not outlast two elections.
     */
    boolean isCampaignDue() {
        LeaderId holder = getTable().getPromise().getHolder();
        boolean inherited = context.isLocal(holder.getSite())
                && holder.getTerm() < context.getLedger().getTerm();
        return getTable().getVersion().getBallot() != 0
                && (inherited
                        || context.getAge(campaignNanos) >= RANK_DELAY * (1 + witnesses.indexOf(context.getSiteId())));
    }

    /** Returns a reply to send once the current output has committed, or null. */
    @Nullable
    TableReply handleRequest(TableRequest request) {
        BallotPromise promise = getTable().getPromise();
        if (!context.getLedger().hasFormat(Formats.RELEASE_0_6)
                || !request.getTableWitnessesList().equals(witnesses)
                || mayHaveForgottenGrant(promise)) {
            return null;
        }
        boolean held = request.getBallot() == promise.getBallot()
                && request.getSender().equals(promise.getHolder());
        if (request.getResigned()) {
            if (held) {
                grantEndNanos = context.getNowNanos();
                campaignNanos = grantEndNanos + (request.getHandback() ? HANDBACK_DELAY : 0);
            }
            return null;
        }
        boolean available = promise.getBallot() == 0
                || context.getNowNanos() >= grantEndNanos
                || isSuccessor(request.getSender(), promise.getHolder());
        boolean granted = held || (available && request.getBallot() > promise.getBallot());
        TableReply.Builder reply = TableReply.newBuilder();
        if (granted) {
            recordGrant();
            storeRequest(request, promise);
            if (request.hasAfterRowKey()) {
                addPage(request.getAfterRowKey(), reply);
            }
        }
        context.requireLeadership();
        WitnessedTable table = getTable();
        return reply.setOrigin(origin)
                .setRequester(request.getSender())
                .setSentNanos(request.getSentNanos())
                .setPromise(table.getPromise())
                .setGranted(granted)
                .setAvailable(available)
                .setGroupNonce(context.getLedger().getGroupNonce())
                .setVersion(table.getVersion())
                .setStagedVersion(table.getStagedVersion())
                .setStagedRowCount(table.getStagedRowCount())
                .build();
    }

    /** A site that has restarted as a whole may have lost a promise with its disks, whose lease it must wait out. */
    private boolean mayHaveForgottenGrant(BallotPromise promise) {
        return promise.getVerifiedNonce() != context.getLedger().getGroupNonce()
                && context.getAge(context.getStartNanos()) <= Timing.addDrift(AuthorityLease.DURATION);
    }

    /** A leader confirms its leadership before each grant and reply, so one of the same voters need not wait for its lease. */
    private static boolean isSuccessor(LeaderId candidate, LeaderId holder) {
        return candidate.getSite().equals(holder.getSite())
                && candidate.getGroupNonce() == holder.getGroupNonce()
                && candidate.getTerm() >= holder.getTerm();
    }

    private void recordGrant() {
        grantEndNanos = context.getNowNanos() + Timing.addDrift(AuthorityLease.DURATION);
        campaignNanos = grantEndNanos;
    }

    private void storeRequest(TableRequest request, BallotPromise stored) {
        BallotPromise.Builder promise = stored.toBuilder()
                .setOrigin(origin)
                .setBallot(request.getBallot())
                .setHolder(request.getSender());
        if (request.getVerifiedNonce() == context.getLedger().getGroupNonce()) {
            promise.setVerifiedNonce(request.getVerifiedNonce());
        }
        if (!promise.build().equals(stored)) {
            context.write(LedgerRecord.newBuilder().setPutBallotPromise(promise));
        }
        for (TableWrite write : request.getWritesList()) {
            if (write.getOrigin().equals(origin) && getTable().canApply(write)) {
                context.write(LedgerRecord.newBuilder().setWriteTable(write));
                context.endTransaction();
            }
        }
    }

    private void addPage(String afterKey, TableReply.Builder reply) {
        List<TableRow> rows = FrameLimits.takePrefix(
                getTable().streamRowsAfter(afterKey).iterator(), TableReplicator.MAX_MESSAGE_BYTES);
        reply.setAfterRowKey(afterKey)
                .addAllRows(rows)
                .setTruncated(!rows.isEmpty()
                        && getTable()
                                .streamRowsAfter(rows.getLast().getRowKey())
                                .findAny()
                                .isPresent());
    }

    private WitnessedTable getTable() {
        return requireNonNullElseGet(context.getLedger().getFailoverRows().findTable(origin), WitnessedTable::new);
    }
}
