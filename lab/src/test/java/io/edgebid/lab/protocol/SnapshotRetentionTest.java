package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The age of an ended task on a replica that got it from a snapshot. */
class SnapshotRetentionTest {
    @Test
    @ExpectedToFail(
            value = "Known issue: a snapshot's row ages leave out the time since it was taken",
            withExceptions = AssertionError.class)
    void idIsFreeAfter10MinutesDespiteARollingRestart() {
        CityFixture city = CityFixture.builder().addSites("origin").startCity();
        city.submitTask("origin", createTask("chat"));
        city.cancelTask("origin", "chat");
        // Each stores an answer, so that the log takes a snapshot.
        IntStream.range(0, 2100)
                .forEach(_ -> city.awaitReply(
                        city.startRequest("origin", ClientRequest.newBuilder().setCancelTaskId("absent"))));
        city.advanceMillis(300_000);
        for (SimulatedNode node : city.listNodes("origin")) {
            node.restart(DiskState.INTACT);
            city.advanceMillis(5000);
        }
        city.advanceMillis(330_000);

        ClientReply reply = city.awaitReply(city.startSubmit("origin", createTask("chat")));

        assertThat(reply.getError().getCode()).isNotEqualTo(ErrorCode.ERROR_CODE_TASK_EXISTS);
    }
}
