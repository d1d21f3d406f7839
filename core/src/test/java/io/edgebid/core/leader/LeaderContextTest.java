package io.edgebid.core.leader;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.SiteMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LeaderContextTest {
    private static final Site SITE = new Site("host", "", 100, List.of(new Machine(0, 4, 1000)));

    private final LeaderContext context = new LeaderContext(
            new NodeId("host", 0),
            new Directory(List.of(SITE)),
            Ledger.restore(SITE, Ledger.EMPTY, 0, _ -> {}),
            new SplittableRandom(1),
            0);

    @Test
    void committedStatusOvertakesNoEarlierStatusToTheSameOrigin() {
        context.send("origin", createStatus(1));
        context.sendCommittedStatus("origin", createStatus(2));
        context.sendCommittedStatus("other", createStatus(3));
        assertThat(takeSendableEpochs()).containsExactly(3L);

        context.releaseSiteMessages(requireNonNull(context.takeOutput()));
        context.sendCommittedStatus("origin", createStatus(4));

        assertThat(takeSendableEpochs()).containsExactly(1L, 2L, 4L);
    }

    @Test
    void committedStatusWaitsForNoLaterCommitThanTheEarlierStatus() {
        context.send("origin", createStatus(1));
        Output first = requireNonNull(context.takeOutput());
        context.sendCommittedStatus("origin", createStatus(2));
        context.send("origin", createStatus(3));
        Output second = requireNonNull(context.takeOutput());

        context.releaseSiteMessages(first);
        context.sendCommittedStatus("origin", createStatus(4));
        assertThat(takeSendableEpochs()).containsExactly(1L, 2L);

        context.releaseSiteMessages(second);
        assertThat(takeSendableEpochs()).containsExactly(3L, 4L);
    }

    private List<Long> takeSendableEpochs() {
        List<Long> epochs = new ArrayList<>();
        context.getSendableMessages()
                .drain((_, messages) -> messages.forEach(
                        message -> epochs.add(message.getStatus().getEpoch())));
        return epochs;
    }

    private static SiteMessage.Builder createStatus(long epoch) {
        return SiteMessage.newBuilder().setStatus(PlacementStatus.newBuilder().setEpoch(epoch));
    }
}
