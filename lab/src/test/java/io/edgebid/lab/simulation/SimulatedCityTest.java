package io.edgebid.lab.simulation;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulatedCityTest {
    private final CityFixture city = CityFixture.builder().addSites("a", "b").startCity();

    @Test
    void interceptedFrameHasNoEffectUntilDelivered() {
        city.submitTask("a", createTask("camera"));
        FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        var offload = city.startOffload("a", "camera");
        confirms.awaitFrame();
        city.advanceMillis(500);
        assertThat(city.listRunningSites("camera")).isEmpty();

        confirms.deliverFrames();

        assertThat(city.awaitAnswer(offload).getStarted()).isTrue();
        assertThat(city.listRunningSites("camera")).containsExactly("b");
        city.assertSafety();
    }

    @Test
    void clientFailsOverFromPausedLeader() {
        city.listNodes("a").forEach(_ -> city.getSite("a"));
        city.getLeader("a").pause();

        assertThat(city.submitTask("a", createTask("camera")).getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
    }

    @Test
    void clientReportsUnknownOutcomeWhenAllDisksStall() {
        city.listNodes("a").forEach(node -> node.stallDisk(3_000_000_000L));

        assertThat(city.awaitReply(city.startSubmit("a", createTask("camera")))).matches(RequestSender::isUnavailable);
    }

    @ParameterizedTest
    @CsvSource({"INTACT, 2", "STALE, 1", "EMPTY, 0"})
    void siteRestartsWithTheChosenDisks(DiskState disk, int expectedTaskCount) {
        city.submitTask("a", createTask("first"));
        city.listNodes("a").forEach(SimulatedNode::backUpDisk);
        city.submitTask("a", createTask("second"));

        city.listNodes("a").forEach(SimulatedNode::cutPower);
        city.listNodes("a").forEach(node -> node.restart(disk));
        city.advanceMillis(5000);

        assertThat(city.getSite("a").getCommitted().getAcceleratorSlots()).isEqualTo(expectedTaskCount);
    }
}
