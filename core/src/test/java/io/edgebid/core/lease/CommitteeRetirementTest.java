package io.edgebid.core.lease;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.Output;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Committee;
import io.edgebid.core.proto.CommitteeMember;
import io.edgebid.core.proto.CommitteeState;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.WorkerRecord;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The ledger has a committee of release 0.5.0 with all seven nodes, any five of which can grant fallback leases. */
class CommitteeRetirementTest {
    private static final Site SITE = new Site(
            "a",
            "",
            100,
            IntStream.range(0, 7).mapToObj(node -> new Machine(node, 4, 1000)).toList());
    private static final long LONG_UPTIME = 2 * Timing.WORKER_LEASE;

    private final LeaderContext context = new LeaderContext(
            new NodeId("a", 0),
            new Directory(List.of(SITE)),
            Ledger.restore(SITE, Ledger.EMPTY, 0, _ -> {}),
            new SplittableRandom(1),
            0);
    private final CommitteeRetirement retirement = new CommitteeRetirement(context);
    private final Committee.Builder committee = Committee.newBuilder().setId(5);
    private Committee announced = Committee.getDefaultInstance();

    @BeforeEach
    void announceSuccessor() {
        for (int node : SITE.listNodes()) {
            committee.addMembers(CommitteeMember.newBuilder().setNode(node).setIncarnation(9));
            context.write(LedgerRecord.newBuilder()
                    .setPutWorker(WorkerRecord.newBuilder().setNode(node).setIncarnation(9)));
        }
        context.write(LedgerRecord.newBuilder()
                .setPutCommitteeState(CommitteeState.newBuilder().setCurrent(committee)));
        retirement.tick();
        retirement.tick();
        List<Output.NodeFrame> frames = requireNonNull(context.takeOutput()).getNodeFrames();
        assertThat(frames).hasSize(7);
        announced = frames.getFirst().frame().getCommittee().getCommittee();
    }

    private void answer(int node, Committee known, long uptimeNanos) {
        retirement.handleStatus(
                node, CommitteeRetirement.createStatus(known, uptimeNanos).build());
        retirement.tick();
    }

    @Test
    void endsWithTheThirdMember() {
        assertThat(announced.getMembersList()).isEmpty();
        answer(0, announced, LONG_UPTIME);
        answer(1, announced, LONG_UPTIME);
        assertThat(retirement.mayHaveFallbackLease(6)).isTrue();

        answer(2, announced, LONG_UPTIME);

        assertThat(retirement.mayHaveFallbackLease(6)).isFalse();
        assertThat(context.getLedger().getCommitteeState().hasCurrent()).isFalse();
    }

    @Test
    void waitsForPromisesAndForMembersThatKnowNoSuccessor() {
        answer(0, announced, LONG_UPTIME);
        answer(1, announced, LONG_UPTIME);

        answer(2, announced, Timing.WORKER_LEASE);
        answer(3, committee.build(), LONG_UPTIME);

        assertThat(retirement.mayHaveFallbackLease(6)).isTrue();
    }
}
