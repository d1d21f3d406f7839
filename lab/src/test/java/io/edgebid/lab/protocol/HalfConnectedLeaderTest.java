package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that keeps its quorum but loses other links hands over before a lease ends, and only then. */
class HalfConnectedLeaderTest extends AbstractProtocolTest {
    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void standbysKeepTheirTasks(boolean outboundCut, boolean inboundCut) {
        NodeId leader = startSite(6);

        city.interceptFrames(sent ->
                (outboundCut && sent.sender().equals(leader) && sent.receiver().index() >= 3)
                        || (inboundCut
                                && sent.receiver().equals(leader)
                                && sent.sender().index() >= 3));
        city.advanceMillis(40_000);

        createIds(TASK, 6).forEach(taskId -> assertExecutionSites(taskId, ORIGIN));
        createIds(TASK, 6).forEach(taskId -> assertRunningAt(taskId, ORIGIN));
    }

    @Test
    void deadOrIsolatedStandbysMoveNoLeadership() {
        NodeId leader = startSite(6);

        city.getNode(ORIGIN, 4).cutPower();
        city.isolateNode(city.getNode(ORIGIN, 5));
        city.advanceMillis(10_000);
        city.healCuts();
        city.advanceMillis(5000);

        assertThat(city.getLeader(ORIGIN).getId()).isEqualTo(leader);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 400, 800, 1200, 1600})
    void guestsSurviveTheLossOfTheLeadersUplink(int delayMillis) {
        NodeId leader = startHost().getId();
        city.advanceMillis(delayMillis);

        city.interceptFrames(sent ->
                !sent.isLocal() && List.of(sent.sender(), sent.receiver()).contains(leader));
        city.advanceMillis(15_000);

        assertExecutionSites(TASK, HOST);
        assertRunningAt(TASK, HOST);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 400, 800, 1200, 1600})
    void guestsSurviveAOneWayLossOfTheLeadersUplink(int delayMillis) {
        NodeId leader = startHost().getId();
        city.advanceMillis(delayMillis);

        CityFixture.FrameCapture cut =
                city.interceptFrames(sent -> !sent.isLocal() && sent.sender().equals(leader));
        city.advanceMillis(15_000);
        cut.stopCapture();

        assertExecutionSites(TASK, HOST);
    }

    @Test
    void cutOfAWholeSiteMovesNoLeadership() {
        SimulatedNode leader = startHost();

        city.partitionSites(HOST);
        city.advanceMillis(10_000);
        city.healCuts();
        city.advanceMillis(5000);

        assertThat(city.getLeader(HOST)).isSameAs(leader);
    }

    /** Its leader cannot tell this from the loss of its own packets alone, but a successor that was never heard stays. */
    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750, 1000, 1250, 1500, 1750})
    void oneWayCutOfAWholeSiteCostsAtMostOneHandover(int delayMillis) {
        startHost();
        assertPlaced(submitToHost(HOST, createTask("own"), HOST), HOST);
        TaskSpec.Builder returning = createTask("returning").setOriginLeaseRequired(true);
        assertPlaced(submitToHost(HOST, returning, SPARE), SPARE);
        city.advanceMillis(3000 + delayMillis);
        CityFixture.FrameCapture notices =
                city.recordFrames(isFrom(HOST).and(sent -> sent.frame().hasLeaderNotice()));

        city.changeLinks(faults -> faults.withPartition(List.of(HOST), null, /* oneWay= */ true));
        city.advanceMillis(10_000);
        assertThat(city.listRunningSites("returning")).containsExactly(HOST);
        city.advanceMillis(90_000);

        assertThat(notices.listFrames().stream()
                        .map(sent -> sent.frame().getLeaderNotice().getTerm())
                        .distinct())
                .hasSizeLessThanOrEqualTo(2);
        assertExecutionSites("own", HOST);
    }

    private NodeId startSite(int machineCount) {
        city = CityFixture.builder().addSite(ORIGIN, machineCount, 4).startCity();
        for (int machine = 0; machine < machineCount; machine++) {
            city.submitPinnedTask(ORIGIN, createTask(TASK + "-" + machine), machine);
        }
        city.advanceMillis(3000);
        return city.getLeader(ORIGIN).getId();
    }

    private SimulatedNode startHost() {
        city = CityFixture.builder().addSites(ORIGIN, HOST, SPARE).startCity();
        assertPlaced(submitToHost(ORIGIN, createTask(TASK), HOST), HOST);
        city.advanceMillis(10_000);
        return city.getLeader(HOST);
    }
}
