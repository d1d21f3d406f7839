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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StalledFollowerTest extends AbstractCheckpointTest {
    /** In the larger site, a standby replaces it meanwhile. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void followerWithAStalledDiskKeepsItsTasksAndAnswersInTime(int machineCount) {
        city = CityFixture.builder().addSite(ORIGIN, machineCount, 16).startCity();
        SimulatedNode follower = findFollower();
        city.submitPinnedTask(ORIGIN, createTask(TASK), follower.getId().index());

        follower.stallDisk(Timing.fromMillis(20_000));
        for (String id : createIds("during", 25)) {
            CompletableFuture<ClientReply> reply = new CompletableFuture<>();
            follower.sendRequest(
                    ClientRequest.newBuilder()
                            .setIdempotencyKey(id)
                            .setSubmit(SubmitTask.newBuilder().setSpec(createTask(id)))
                            .build(),
                    reply::complete);
            city.advanceMillis(1000);
            assertThat(reply).as(id).isDone();
            assertPlaced(reply.join().getAnswer(), ORIGIN);
        }

        assertExecutionSites(TASK, ORIGIN);
        assertThat(city.getSite(ORIGIN).getFailureTolerance()).isOne();
    }
}
