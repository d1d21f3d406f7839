package io.edgebid.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LeaderNotice;
import io.edgebid.core.proto.PeerSummary;
import io.edgebid.node.platform.Network;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderTrackerTest {
    private final Set<Set<NodeId>> connections = new HashSet<>();

    @ParameterizedTest
    @CsvSource({"3, 3, 9", "3, 6, 8", "5, 6, 10", "6, 6, 11"})
    void eachLeaderIsConnectedToEveryVoterOfItsPeer(int firstVoterCount, int secondVoterCount, int expectedCount) {
        connectSite("a", firstVoterCount, "b", secondVoterCount);
        connectSite("b", secondVoterCount, "a", firstVoterCount);

        assertThat(connections).hasSize(expectedCount);
        for (int node = 0; node < secondVoterCount; node++) {
            assertThat(connections).contains(Set.of(new NodeId("a", 1), new NodeId("b", node)));
        }
    }

    /** Node 1 leads each site. */
    private void connectSite(String site, int voterCount, String peer, int peerVoterCount) {
        LeaderNotice notice = LeaderNotice.newBuilder()
                .setTerm(1)
                .addPeers(PeerSummary.newBuilder()
                        .setSite(peer)
                        .setLeader(1)
                        .setCandidate(true)
                        .addAllVoters(IntStream.range(0, peerVoterCount).boxed().toList()))
                .build();
        for (int node = 0; node < voterCount; node++) {
            NodeId self = new NodeId(site, node);
            Network network = new Network() {
                @Override
                public void send(NodeId destination, Frame frame) {}

                @Override
                public void keepConnected(Collection<NodeId> nodes) {
                    nodes.forEach(other -> connections.add(Set.of(self, other)));
                }
            };
            new LeaderTracker(self, network, () -> {}).handleNotice(new NodeId(site, 1), notice, voterCount, 0, 0);
        }
    }
}
