package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The bounds that overload and overlapping faults still break. See journal/bug-bounds-under-overload.md. */
class MissedBoundsTest extends AbstractCheckpointTest {
    @Test
    @ExpectedToFail(
            value = "A node without processor time looks like a dead one",
            withExceptions = AssertionError.class)
    void starvedNodeKeepsItsTasks() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 4).startCity();
        SimulatedNode node = findFollower();
        city.submitPinnedTask(ORIGIN, createTask(TASK), node.getId().index());

        // Each pause is shorter than a lease, and each turn is shorter than a round trip.
        for (int turn = 0; turn < 5; turn++) {
            node.pause();
            city.advanceMillis(1700);
            node.resume();
            city.advanceMillis(0.01);
        }
        city.advanceMillis(5000);

        assertExecutionSites(TASK, ORIGIN);
    }

    @Test
    @ExpectedToFail(value = "An answer needs two disks", withExceptions = AssertionError.class)
    void answerIsDefiniteDuringTwoDiskStalls() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 4).startCity();
        SimulatedNode healthy = findFollower();
        city.listNodes(ORIGIN).stream()
                .filter(node -> !node.equals(healthy))
                .forEach(node -> node.stallDisk(Timing.fromMillis(2500)));

        CompletableFuture<ClientReply> reply = submitAt(healthy);
        city.advanceMillis(2000);

        assertThat(reply).isCompletedWithValueMatching(ClientReply::hasAnswer);
    }

    @Test
    @ExpectedToFail(
            value = "A new leader cannot know when its predecessor last renewed a lease",
            withExceptions = AssertionError.class)
    void taskRestartsWithinFourSecondsDespiteAFailover() {
        city = CityFixture.builder().addSite(ORIGIN, 5, 4).startCity();
        city.submitPinnedTask(ORIGIN, createTask(TASK), 4);

        city.getNode(ORIGIN, 4).cutPower();
        city.advanceMillis(2000);
        city.getLeader(ORIGIN).cutPower();
        city.advanceMillis(2000);

        assertExecutionSites(TASK, ORIGIN, ORIGIN);
    }

    private static CompletableFuture<ClientReply> submitAt(SimulatedNode node) {
        CompletableFuture<ClientReply> reply = new CompletableFuture<>();
        node.sendRequest(
                ClientRequest.newBuilder()
                        .setIdempotencyKey("key")
                        .setSubmit(SubmitTask.newBuilder().setSpec(createTask(TASK)))
                        .build(),
                reply::complete);
        return reply;
    }
}
