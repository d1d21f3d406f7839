package io.edgebid.core.failover;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.LeaseExtensions;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.LeaseLimits;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskState;
import java.util.List;
import java.util.stream.Stream;

/** Builds the ledger with which a failover table's controller starts under a ballot. That ledger exists only in memory. */
final class TableLedgers {
    /**
     * Makes a host's lease last 6 s, which outlasts the authority lease and an election. It is no setting, since each acting origin
     * must know the leases of all earlier ones.
     */
    private static final double DISCONNECT_TIMEOUT_S = 4;

    private TableLedgers() {}

    /** {@code site} is the context of the acting origin's own leader. */
    static LeaderContext createContext(
            LeaderContext site, String origin, long ballot, TableRows inherited, long unixMillis) {
        Site home = site.getDirectory().getSite(site.getDirectory().findHomeSiteId(TableIds.getTableId(origin)));
        SitePolicy policy = new SitePolicy(
                        null, null, null, null, null, home.policy().moveCooldownS(), null)
                .withDisconnectTimeout(DISCONNECT_TIMEOUT_S);
        Site table = new Site(TableIds.getTableId(origin), home.district(), 0, List.of(), policy);
        LedgerSnapshot.Builder snapshot = LedgerSnapshot.newBuilder()
                .setFormatVersion(Ledger.FORMAT_VERSION)
                .setTerm(ballot)
                .setMinimumEpoch(inherited.header().getEpochLimit());
        snapshot.addRecordsBuilder()
                .setPutLeaseLimits(LeaseLimits.newBuilder()
                        .setOwnExtensionNanos(LeaseExtensions.computeNanos(DISCONNECT_TIMEOUT_S)));
        snapshot.addRecordsBuilder()
                .setPutGrantedGeneration(
                        Generation.newBuilder().setSite(Takeover.UNKNOWN_HOST).setRevoked(true));
        inherited.outcomes().forEach(outcome -> snapshot.addRecordsBuilder().setPutOutcome(outcome));
        Directory directory = new Directory(Stream.concat(site.getDirectory().getSites().stream(), Stream.of(table))
                .toList());
        LeaderContext context = new LeaderContext(
                new NodeId(table.id(), site.getNode().index()),
                directory,
                Ledger.restore(table, snapshot.build(), site.getNowNanos(), _ -> {}),
                site.getRandom(),
                site.getNowNanos());
        context.setMoveDurationListener(site.getMoveDurationListener());
        context.setClock(site::readClock);
        inherited.tasks().forEach(task -> loadTask(context, task, unixMillis));
        return context;
    }

    private static void loadTask(LeaderContext table, TaskRecord task, long unixMillis) {
        TaskRecord.Builder unadopted = task.toBuilder();
        if (!TaskTable.hasEnded(task) || task.hasPlacement()) {
            unadopted
                    .clearSource()
                    .clearPreparation()
                    .clearUndecidedMove()
                    .clearRequest()
                    .clearCutoverDeadline()
                    .setState(TaskTable.hasEnded(task) ? task.getState() : TaskState.TASK_STATE_RUNNING)
                    .setPlacement(Placement.newBuilder()
                            .setSite(Takeover.UNKNOWN_HOST)
                            .setConfirmed(true)
                            .setCommitted(true)
                            .setAwaitingExecution(true)
                            .setRunningTimeMs(task.getPlacement().getRunningTimeMs())
                            .setNotReadyReason("the acting origin is waiting for its host")
                            .setUnreachableSinceUnixMillis(Math.max(1, unixMillis)));
        }
        OpenMove open = OpenMove.findInRow(task);
        if (open != null
                && table.getLedger().getOutcomes().findByKey(open.request().getIdempotencyKey()) == null) {
            open.answerRequest(table, unadopted);
        }
        table.getLedger().apply(LedgerRecord.newBuilder().setPutTask(unadopted).build(), table.getNowNanos());
    }
}
