package io.edgebid.core.failover;

import io.edgebid.core.failover.AuthorityLease.Link;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.WitnessedTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.TableReply;
import io.edgebid.core.proto.TableRequest;
import io.edgebid.core.proto.TableRow;
import io.edgebid.core.proto.TableVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Wins the promises for one ballot, and then reads the newest table among the witnesses that gave them. */
final class Campaign {
    /** Without a quorum or a page for this long, another leader has won or a witness has failed. */
    private static final long PROGRESS_TIMEOUT = Timing.fromMillis(1500);

    private final LeaderContext context;
    private final AuthorityLease lease;
    private final List<TableRow> rows = new ArrayList<>();
    private @Nullable Link source;
    private TableVersion version = TableVersion.getDefaultInstance();
    private long progressNanos;
    private long readNanos = Timing.NEVER;
    private boolean complete;

    Campaign(LeaderContext context, AuthorityLease lease) {
        this.context = context;
        this.lease = lease;
        this.progressNanos = context.getNowNanos();
        lease.sendRenewals();
    }

    AuthorityLease getLease() {
        return lease;
    }

    boolean isWon() {
        return complete && lease.isValid();
    }

    boolean isLost() {
        return context.getAge(progressNanos) > PROGRESS_TIMEOUT
                || (source == null
                        && lease.listLinks().stream().filter(this::hasRefused).count() > 1);
    }

    /** Returns whether two witnesses have promised, and the quorum needs the third, which has promised to another candidate. */
    boolean isBlockedByOneWitness() {
        return source == null
                && lease.listLinks().stream()
                                .filter(link -> link.reply.getGranted())
                                .count()
                        > 1
                && lease.listLinks().stream().anyMatch(this::hasRefused);
    }

    List<TableRow> getRows() {
        return rows;
    }

    TableVersion getVersion() {
        return version;
    }

    void handleReply(String site, TableReply reply) {
        if (!lease.recordReply(site, reply)) {
            return;
        }
        if (source == null && lease.isValid()) {
            // A copy at this site saves the transfer.
            source = lease.listLinks().stream()
                    .filter(link -> link.reply.getGranted())
                    .max(Comparator.comparing((Link link) -> link.reply.getVersion(), WitnessedTable::compareVersions)
                            .thenComparing(link -> context.isLocal(link.site)))
                    .orElseThrow();
            version = source.reply.getVersion();
            complete = version.getBallot() == 0;
        } else if (source != null
                && site.equals(source.site)
                && reply.getVersion().equals(version)
                && reply.hasAfterRowKey()
                && reply.getAfterRowKey().equals(getLastKey())) {
            rows.addAll(reply.getRowsList());
            complete = !reply.getTruncated();
        } else {
            return;
        }
        progressNanos = context.getNowNanos();
        requestPage();
    }

    void tick() {
        if (context.getAge(readNanos) >= Timing.LEADER_CHANGE_TIMEOUT) {
            requestPage();
        }
        lease.sendRenewals();
    }

    private boolean hasRefused(Link link) {
        return !link.reply.getGranted() && link.reply.getPromise().getBallot() >= lease.getBallot();
    }

    private void requestPage() {
        if (source != null && !complete) {
            readNanos = context.getNowNanos();
            lease.sendRequest(source, TableRequest.newBuilder().setAfterRowKey(getLastKey()));
        }
    }

    private String getLastKey() {
        return rows.isEmpty() ? "" : rows.getLast().getRowKey();
    }
}
