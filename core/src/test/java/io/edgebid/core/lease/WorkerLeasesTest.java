package io.edgebid.core.lease;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.Output;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LeaseExtension;
import io.edgebid.core.proto.WorkerReport;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What keeps a worker's lease from outlasting its leader's belief in it. */
class WorkerLeasesTest implements Quorum {
    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 4, 1000)));
    private static final long RENEWAL_NANOS = Timing.fromMillis(10_000);

    private final LeaderContext context = new LeaderContext(
            new NodeId("a", 0),
            new Directory(List.of(SITE)),
            Ledger.restore(SITE, Ledger.EMPTY, 0, _ -> {}),
            new SplittableRandom(1),
            0);
    private final WorkerLeases workers = new WorkerLeases(context, this, new SiteLeaseHolder(context));

    @BeforeEach
    void registerWorker() {
        var _ = sendHeartbeat(RENEWAL_NANOS - Timing.WORKER_HEARTBEAT_INTERVAL);
    }

    @Test
    void renewalWaitsForAQuorumAlthoughItWritesNoRecord() {
        Output output = sendHeartbeat(RENEWAL_NANOS);

        assertThat(output.getNodeFrames())
                .anyMatch(sent -> sent.frame().getWorkerCommand().getWorkerLeaseNanos() == Timing.WORKER_LEASE);
        assertThat(output.getEntries()).isEmpty();
        assertThat(output.isLeadershipRequired()).isTrue();
    }

    @Test
    void extendsOnlyTheRecordedIncarnationsLeaseAndNoneDuringAReconciliation() {
        LeaseExtension request = LeaseExtension.newBuilder().setIncarnation(1).build();

        assertThat(workers.extendLeases(0, request, RENEWAL_NANOS)).isNotNull();
        assertThat(workers.extendLeases(0, request.toBuilder().setIncarnation(2).build(), RENEWAL_NANOS))
                .isNull();
        context.setReconciling(true);
        assertThat(workers.extendLeases(0, request, RENEWAL_NANOS)).isNull();
    }

    @Test
    void leaseLapsesOnlyOnceItIsOverOnAClockThatIsTwoPercentSlower() {
        var _ = sendHeartbeat(RENEWAL_NANOS);

        advanceTimeTo(RENEWAL_NANOS + (long) (1.02 * Timing.WORKER_LEASE));
        assertThat(workers.listLapsedMachines()).isEmpty();

        advanceTimeTo(RENEWAL_NANOS + (long) (1.1 * Timing.WORKER_LEASE));
        assertThat(workers.listLapsedMachines()).containsExactly(0);
    }

    @Test
    void restartedWorkerWaitsForALeaseThatBeganAtThePreviousLeadersEnd() {
        WorkerLeases successor = new WorkerLeases(context, this, new SiteLeaseHolder(context));
        long endNanos = context.getNowNanos() - Timing.WORKER_LEASE + Timing.WORKER_HEARTBEAT_INTERVAL;
        successor.setPreviousLeaderEndNanos(endNanos);
        assertThat(successor.handleReport(
                        0, WorkerReport.newBuilder().setIncarnation(2).build()))
                .isFalse();

        advanceTimeTo(endNanos + (long) (1.02 * Timing.WORKER_LEASE));
        assertThat(successor.listLapsedMachines()).isEmpty();

        advanceTimeTo(endNanos + (long) (1.1 * Timing.WORKER_LEASE));
        assertThat(successor.listLapsedMachines()).containsExactly(0);
    }

    /** In ticks, since a leader takes a longer step for its own pause. */
    private void advanceTimeTo(long endNanos) {
        while (context.getNowNanos() < endNanos) {
            context.setTime(Math.min(endNanos, context.getNowNanos() + Timing.TICK_INTERVAL));
        }
    }

    private Output sendHeartbeat(long nowNanos) {
        context.setTime(nowNanos);
        workers.handleReport(
                0,
                WorkerReport.newBuilder()
                        .setIncarnation(1)
                        .setSentNanos(nowNanos)
                        .setHeartbeat(true)
                        .build());
        workers.tick();
        workers.getCommands().flush(_ -> List.of());
        return requireNonNull(context.takeOutput());
    }

    @Override
    public List<Integer> getVoters() {
        return List.of(0);
    }

    @Override
    public int getCommitQuorum() {
        return 1;
    }

    @Override
    public int getRackTolerance() {
        return 0;
    }

    @Override
    public int getFailureTolerance() {
        return 0;
    }

    @Override
    public long getLastIndex() {
        return 0;
    }

    @Override
    public long getStoredIndex(int node) {
        return 0;
    }

    @Override
    public int getCommonFormatVersion() {
        return Ledger.FORMAT_VERSION;
    }
}
