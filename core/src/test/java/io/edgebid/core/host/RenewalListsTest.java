package io.edgebid.core.host;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseHolder;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.EnvelopeRouter;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RenewalListsTest {
    private static final Site HOST = new Site("host", "", 100, List.of(new Machine(0, 4, 1000)));
    private static final Site ORIGIN = new Site("origin", "", 100, List.of(new Machine(0, 4, 1000)));

    private final LeaderContext context = new LeaderContext(
            new NodeId(HOST.id(), 0),
            new Directory(List.of(HOST, ORIGIN)),
            Ledger.restore(HOST, Ledger.EMPTY, 0, _ -> {}),
            new SplittableRandom(1),
            0);

    @Test
    void renewalsFitInFramesAndTogetherListEveryTask() {
        context.write(LedgerRecord.newBuilder()
                .setPutHeldGeneration(
                        Generation.newBuilder().setSite(ORIGIN.id()).setId(1)));
        List<Long> expectedIds = IntStream.range(0, 4000)
                .mapToObj(_ -> context.writeReservation(context.createReservation(
                                TaskSpec.getDefaultInstance(), ReservationState.RESERVATION_STATE_CONFIRMED)
                        .setOrigin(ORIGIN.id())))
                .map(Reservation::getAttemptId)
                .toList();
        SiteLeaseHolder holder = new SiteLeaseHolder(context);
        RenewalLists lists = new RenewalLists(
                context,
                reservation -> PlacementStatus.newBuilder()
                        .setAttempt(ReservationTable.toAttempt(reservation))
                        .setEndpoint("e".repeat(2000))
                        .build(),
                _ -> null);
        for (int second = 0; second < 4; second++) {
            context.setTime(Timing.fromMillis(1000.0 * second));
            holder.tick(lists::addStatuses, _ -> 0);
        }

        List<SiteEnvelope> envelopes = takeEnvelopes();

        assertThat(envelopes).allMatch(envelope -> envelope.getSerializedSize() < FrameLimits.MAX_FRAME_BYTES);
        List<LeaseRequest> allRequests = envelopes.stream()
                .flatMap(envelope -> envelope.getMessagesList().stream())
                .map(SiteMessage::getLeaseRequest)
                .toList();
        // A new leader's first request waits for no commit, so it lists nothing.
        assertThat(allRequests.getFirst().getStatusesList()).isEmpty();
        List<LeaseRequest> requests = allRequests.subList(1, allRequests.size());
        assertThat(requests.subList(0, 3))
                .flatMap(LeaseRequest::getStatusesList)
                .map(status -> status.getAttempt().getId())
                .isEqualTo(expectedIds);
        assertThat(requests).map(LeaseRequest::hasLastAttemptId).containsExactly(true, true, false, true);
        assertThat(requests)
                .map(LeaseRequest::getAfterAttemptId)
                .containsExactly(
                        0L, requests.get(0).getLastAttemptId(), requests.get(1).getLastAttemptId(), 0L);
    }

    private List<SiteEnvelope> takeEnvelopes() {
        List<SiteEnvelope> envelopes = new ArrayList<>();
        context.releaseSiteMessages(requireNonNull(context.takeOutput()));
        new EnvelopeRouter(context, new PeerTable(context, List.of()), _ -> LoadReport.getDefaultInstance(), () -> true)
                .flush(() -> List.of(0), context::getNowNanos, (_, _, envelope, _) -> envelopes.add(envelope));
        return envelopes;
    }
}
