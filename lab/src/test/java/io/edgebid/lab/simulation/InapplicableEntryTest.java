package io.edgebid.lab.simulation;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.api.NodeHealth.Reason;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.proto.RaftEntry;
import io.edgebid.node.proto.ReplicationMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class InapplicableEntryTest {
    /** A batch with one record, whose field 1000 is set. */
    private static final ByteString UNKNOWN_RECORD = ByteString.fromHex("0a03c03e01");

    private final CityFixture city = CityFixture.builder().addSite("a", 3, 4).startCity();

    @Test
    void followerKeepsItsTasksAndRejoinsFromTheLeadersLog() {
        SimulatedNode follower = city.getNode("a", (city.getLeader("a").getId().index() + 1) % 3);
        city.submitPinnedTask("a", createTask("resident"), follower.getId().index());
        replaceNextEntry(follower);

        for (int index = 0; index < 3; index++) {
            assertThat(city.submitTask("a", createTask("camera-" + index)).getStarted())
                    .isTrue();
            city.advanceMillis(1000);
        }

        assertThat(follower.getStatus().voter()).isFalse();
        assertThat(follower.getStatus().notReadyReason()).isEqualTo(Reason.WITHDRAWN);
        assertThat(city.getSite("a").getFailureTolerance()).isZero();
        city.runUntil(() -> follower.getStatus().voter(), 35_000);
        assertThat(follower.getStatus().notReadyReason()).isNull();
        assertThat(city.listExecutions("resident")).hasSize(1);
        assertThat(city.listRunningSites("resident")).containsExactly("a");
        city.assertSafety();
    }

    /** The copy arrives first, so the follower drops the original as a duplicate. */
    private void replaceNextEntry(SimulatedNode follower) {
        city.getSimulation().addListener(new SimulationListener() {
            private boolean replaced;

            @Override
            public void onSend(Transmission transmission, boolean completed) {
                ReplicationMessage.Builder message = transmission.parseReplication().toBuilder();
                List<RaftEntry> entries = message.getRaft().getEntriesList();
                if (!replaced && transmission.receiver().equals(follower.getId()) && !entries.isEmpty()) {
                    replaced = true;
                    message.getRaftBuilder().getEntriesBuilder(0).setData(UNKNOWN_RECORD);
                    Frame frame = Frame.newBuilder()
                            .setReplication(message.build().toByteString())
                            .build();
                    city.getSimulation()
                            .getEvents()
                            .schedule(
                                    0,
                                    () -> follower.receiveFrame(
                                            new Transmission(transmission.sender(), follower.getId(), frame)));
                }
            }
        });
    }
}
