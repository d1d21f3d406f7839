package io.edgebid.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerTest {
    private final Peer peer = new Peer(new Site("b", "", 0, List.of(new Machine(0, 1, 1))).padMachines(2), "");

    @Test
    void routesToAnAppendedNodeButNotToARemovedOne() {
        peer.setRoute(2, List.of(0, 2));
        peer.setRoute(1, List.of(0, 1));

        assertThat(peer.getLeader()).isEqualTo(2);
        assertThat(peer.getVoters()).containsExactly(0, 2);
    }
}
