package io.edgebid.lab.simulation;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.node.record.LedgerLine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The failures that random seeds found, each reduced to its cause. */
class RegressionTest {
    @Test
    void submissionThatStartedBeforeFailoverIsAnsweredAsPlaced() {
        CityFixture city = CityFixture.builder().addSite("a", 4, 1).startCity();
        for (int machine = 0; machine < 3; machine++) {
            city.submitPinnedTask("a", createTask("voter-" + machine), machine);
        }
        FrameCapture reports = city.interceptFrames(frame ->
                frame.sender().index() == 3 && frame.frame().getWorkerReport().getExecutionsCount() > 0);
        var submission = city.startSubmit("a", createTask("camera"));
        reports.awaitFrame();

        city.getLeader("a").kill();
        reports.stopCapture();

        assertThat(city.awaitAnswer(submission).getStarted()).isTrue();
    }

    @Test
    void cancelLetsDecidedPlacementStart() {
        CityFixture city = CityFixture.builder().addSites("a", "b").startCity();
        city.submitTask("a", createTask("camera"));
        var offload = city.startOffload("a", "camera");
        city.recordFrames(hasMessage(SiteMessage::hasConfirm)).awaitFrame();

        assertThat(city.cancelTask("a", "camera").getState()).isEqualTo(TaskState.TASK_STATE_CANCELLED);

        assertThat(city.awaitAnswer(offload).getStarted()).isTrue();
        assertThat(city.listRunningSites("camera")).isEmpty();
    }

    @Test
    void steadyPlacementsDoNotGetHealthyHostRevoked() {
        CityFixture city =
                CityFixture.builder().addSite("a", 3, 0).addSite("b", 3, 8).startCity();
        for (int index = 0; index < 20; index++) {
            assertThat(city.submitTask("a", createTask("camera-" + index)).getSite())
                    .isEqualTo("b");
            city.advanceMillis(400);
        }

        assertThat(city.listExecutions("camera-0")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 1000})
    void forwardingUplinkIsCommittedBeforeConfirmAndReturnedIfTaskResumes(int originUplinkMbps) {
        CityFixture city = CityFixture.builder()
                .addSite(CitySite.of("a", null, originUplinkMbps, List.of(new MachineGroup(3, 1, 1024))))
                .addSites("b")
                .startCity();
        city.submitTask("a", createTask("camera").setUplinkMbps(10).setForwardingMbps(7));
        var _ = city.startOffload("a", "camera");
        city.interceptFrames(hasMessage(SiteMessage::hasConfirm)).awaitFrame();

        assertThat(city.listLedgerLines("a"))
                .filteredOn(line -> line.machine() == null && line.event() == CapacityChange.Kind.COMMIT)
                .extracting(LedgerLine::uplinkMbps)
                .containsExactly(7L);

        city.advanceMillis(12_000);
        assertThat(city.listRunningSites("camera")).containsExactly("a");
        assertThat(city.getSite("a").getCommitted().getUplinkMbps()).isEqualTo(10);
        city.assertSafety();
    }
}
