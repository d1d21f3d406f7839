package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.Outcome;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The age of an ended task on a replica that got it from a snapshot. */
class SnapshotRetentionTest {
    private final CityFixture city = CityFixture.builder().addSites("origin").startCity();

    @BeforeEach
    void endTask() {
        city.submitTask("origin", createTask("chat"));
        city.cancelTask("origin", "chat");
    }

    @Test
    void idIsFreeAfter10MinutesDespiteARollingRestart() {
        // Each stores an answer, so that the log takes a snapshot.
        IntStream.range(0, 2100)
                .forEach(_ -> city.awaitReply(
                        city.startRequest("origin", ClientRequest.newBuilder().setCancelTaskId("absent"))));

        assertRetentionAcrossARollingRestart();
    }

    @Test
    void rollingRestartDoesNotRenewWhatARestartOfTheSiteRecovered() {
        restartAllNodes();

        assertRetentionAcrossARollingRestart();
    }

    @Test
    void idIsFreeAfter10MinutesDespiteARestartOfTheSite() {
        city.advanceMillis(300_000);
        restartAllNodes();
        city.advanceMillis(345_000);

        assertThat(isIdTaken()).isFalse();
    }

    @Test
    void downtimeCountsTowardsThe10Minutes() {
        city.advanceMillis(2000);
        city.listNodes("origin").forEach(SimulatedNode::cutPower);
        city.advanceMillis(580_000);
        restartAllNodes();
        assertThat(isIdTaken()).isTrue();

        city.advanceMillis(35_000);

        assertThat(isIdTaken()).isFalse();
        city.advanceMillis(620_000);
        assertThat(city.listRunningSites("chat")).containsExactly("origin");
        assertThat(isIdTaken()).isTrue();
    }

    @Test
    void refusedSubmissionLeavesAFreedIdFree() {
        city.advanceMillis(2000);
        city.listNodes("origin").forEach(SimulatedNode::cutPower);
        city.advanceMillis(620_000);
        restartAllNodes();

        assertThat(city.submitTask("origin", createTask("chat").setAcceleratorSlots(999))
                        .getOutcome())
                .isEqualTo(Outcome.OUTCOME_REFUSED);

        assertThat(isIdTaken()).isFalse();
    }

    @Test
    void fastWallClockFreesNoIdWithoutARestartOfTheSite() {
        city.advanceMillis(2000);
        city.listNodes("origin").forEach(node -> node.setWallClockError(Duration.ofHours(14)));

        assertThat(isIdTaken()).isTrue();
    }

    private void assertRetentionAcrossARollingRestart() {
        city.advanceMillis(300_000);
        for (SimulatedNode node : city.listNodes("origin")) {
            node.restart(DiskState.INTACT);
            city.advanceMillis(5000);
        }
        city.advanceMillis(260_000);
        assertThat(isIdTaken()).isTrue();
        city.advanceMillis(70_000);
        assertThat(isIdTaken()).isFalse();
    }

    private void restartAllNodes() {
        city.listNodes("origin").forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(5000);
    }

    private boolean isIdTaken() {
        ClientReply reply = city.awaitReply(city.startSubmit("origin", createTask("chat")));
        return reply.getError().getCode() == ErrorCode.ERROR_CODE_TASK_EXISTS;
    }
}
