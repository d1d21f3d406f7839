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
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.LeaseLimits;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.PendingMoveRecord;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.Preparation;
import io.edgebid.core.proto.StoredOutcome;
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
        Site home = site.getDirectory().getSite(origin);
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
        Preparation move = task.hasPreparation() ? task.getPreparation() : task.getUndecidedMove();
        if (move.hasRequest()) {
            answerRequest(table, unadopted, move.getRequest(), move.getWinner());
        } else if (task.hasRequest()) {
            answerRequest(table, unadopted, task.getRequest(), task.getPlacement());
        }
        table.getLedger().apply(LedgerRecord.newBuilder().setPutTask(unadopted).build(), table.getNowNanos());
    }

    /** A request with a winner is answered as after any fault: placed and not started, with a pending move. */
    private static void answerRequest(
            LeaderContext table, TaskRecord.Builder task, OpenRequest request, Placement winner) {
        if (table.getLedger().getOutcomes().findByKey(request.getIdempotencyKey()) != null) {
            return;
        }
        PendingMoveRecord.Builder pending =
                PendingMoveRecord.newBuilder().setCause(winner.getCause()).setSourceSite(request.getSourceSite());
        if (winner.getCause() == MoveCause.MOVE_CAUSE_UPDATE) {
            pending.setSpec(winner.hasSpec() ? winner.getSpec() : task.getSpec());
            task.setVersion(task.getVersion() + 1);
        }
        if (request.hasTarget()) {
            pending.setTarget(request.getTarget());
        }
        Answer.Builder answer = Answer.newBuilder()
                .setTaskId(task.getSpec().getId())
                .setOutcome(Outcome.OUTCOME_PLACED)
                .setSite(winner.getSite())
                .setMachine(winner.getMachine())
                .setRttMs(winner.getRttMs())
                .setRoundCount(request.getRoundCount());
        table.write(LedgerRecord.newBuilder().setPutTask(task.setPendingMove(pending)));
        table.write(LedgerRecord.newBuilder()
                .setPutOutcome(StoredOutcome.newBuilder()
                        .setIdempotencyKey(request.getIdempotencyKey())
                        .setFingerprint(request.getFingerprint())
                        .setRequestClass(request.getRequestClass())
                        .setReply(ClientReply.newBuilder()
                                .setAnswer(answer)
                                .build()
                                .toByteString())));
    }
}
