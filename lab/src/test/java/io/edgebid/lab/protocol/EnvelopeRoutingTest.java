package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.SimulationListener;
import io.edgebid.lab.simulation.Transmission;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Between sites of six voters, a follower has a connection only to the other site's leader. */
class EnvelopeRoutingTest {
    private final CityFixture city =
            CityFixture.builder().addSite("a", 6, 4).addSite("b", 6, 4).startCity();

    @Test
    void newLeaderAddressesOnlyTheOtherSitesLeader() {
        city.advanceMillis(3000);
        Set<NodeId> receivers = recordReceivers();

        city.getLeader("a").kill();
        city.advanceMillis(3000);

        assertThat(receivers).containsExactly(city.getLeader("b").getId());
    }

    @Test
    void restartedSiteAddressesOneVoterAndThenTheLeader() {
        city.getLeader("b").kill();
        city.advanceMillis(1000);
        city.getNode("b", 0).restart(DiskState.INTACT);
        city.advanceMillis(10_000);
        city.listNodes("a").forEach(SimulatedNode::kill);
        Set<NodeId> receivers = recordReceivers();

        city.listNodes("a").forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(5000);

        assertThat(receivers)
                .containsExactlyInAnyOrder(
                        city.getNode("b", 0).getId(), city.getLeader("b").getId());
    }

    @Test
    void twoNewLeadersFindEachOther() {
        city.submitPinnedTask("a", createTask("camera"), 5);
        city.advanceMillis(3000);
        SimulatedNode otherLeader = city.getLeader("b");

        city.getLeader("a").cutPower();
        otherLeader.cutPower();
        city.advanceMillis(1200);

        assertThat(city.offloadTask("a", "camera").getSite()).isEqualTo("b");
    }

    /** Returns the nodes to which site a sends envelopes from now on. */
    private Set<NodeId> recordReceivers() {
        Set<NodeId> receivers = new HashSet<>();
        city.getSimulation().addListener(new SimulationListener() {
            @Override
            public void onSend(Transmission sent, boolean completed) {
                if (sent.frame().hasEnvelope() && sent.sender().site().equals("a")) {
                    receivers.add(sent.receiver());
                }
            }
        });
        return receivers;
    }
}
