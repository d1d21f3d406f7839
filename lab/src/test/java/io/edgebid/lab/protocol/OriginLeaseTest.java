package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.SitePolicy.OnOriginUnreachable;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks with {@code on_origin_unreachable: return}, each beside one with {@code continue} at the same host. */
class OriginLeaseTest extends AbstractProtocolTest {
    private static final String OTHER_TASK = "continuing";

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 600, 900})
    void taskReturnsWithinSixSecondsOfItsOriginsCut(int delayMillis) {
        startTasksAtHost(SitePolicy.NONE, createReturningTask(TASK), createTask(OTHER_TASK));
        city.advanceMillis(delayMillis);

        city.partitionSites(ORIGIN);
        city.advanceMillis(6000);
        assertRunningAt(TASK, ORIGIN);

        city.advanceMillis(20_000);
        city.healCuts();
        city.advanceMillis(3000);
        assertExecutionSites(TASK, HOST, ORIGIN);
        assertExecutionSites(OTHER_TASK, HOST);
        assertCommittedTaskCount(HOST, 1);
    }

    @Test
    void siteDefaultAppliesUnlessTheTaskSaysOtherwise() {
        startTasksAtHost(
                SitePolicy.NONE.withOnOriginUnreachable(OnOriginUnreachable.RETURN),
                createTask(TASK),
                createTask(OTHER_TASK).setOriginLeaseRequired(false));

        city.partitionSites(ORIGIN);
        city.advanceMillis(6000);

        assertRunningAt(TASK, ORIGIN);
        assertRunningAt(OTHER_TASK, HOST);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750})
    void cutOfTwoSecondsStopsNothing(int delayMillis) {
        startTasksAtHost(SitePolicy.NONE, createReturningTask(TASK), createTask(OTHER_TASK));
        city.advanceMillis(delayMillis);

        city.cutLink(ORIGIN, HOST);
        city.advanceMillis(2000);
        city.healCuts();
        city.advanceMillis(10_000);

        assertExecutionSites(TASK, HOST);
        assertRunningAt(TASK, HOST);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void failoverStopsNothing(String site) {
        startTasksAtHost(SitePolicy.NONE, createReturningTask(TASK), createTask(OTHER_TASK));

        city.getLeader(site).cutPower();
        city.advanceMillis(10_000);

        assertExecutionSites(TASK, HOST);
        assertRunningAt(TASK, HOST);
    }

    @Test
    void taskReturnsToAnOriginThatHearsItsHostButIsNotHeard() {
        startTasksAtHost(SitePolicy.NONE, createReturningTask(TASK), createTask(OTHER_TASK));

        city.changeLinks(faults -> faults.withPartition(List.of(ORIGIN), null, true));
        city.advanceMillis(10_000);

        assertRunningAt(TASK, ORIGIN);
    }

    @Test
    void newOriginLeaseDoesNotRestartATaskOfTheEndedOne() {
        startTasksAtHost(SitePolicy.NONE, createReturningTask(TASK), createTask(OTHER_TASK));
        city.partitionSites(ORIGIN);
        city.advanceMillis(6000);
        FrameCapture releases = city.interceptFrames(isFrom(ORIGIN).and(hasMessage(SiteMessage::hasRelease)));
        city.healCuts();
        city.advanceMillis(2000);

        assertPlaced(submitToHost(ORIGIN, createReturningTask("later"), HOST), HOST);
        city.advanceMillis(1000);

        assertCommittedTaskCount(HOST, 3);
        assertExecutionSites(TASK, HOST, ORIGIN);
        releases.deliverFrames();
    }

    @Test
    void taskStopsWhileItsOriginIsDown() {
        startTasksAtHost(SitePolicy.NONE, createReturningTask(TASK), createTask(OTHER_TASK));

        city.listNodes(ORIGIN).forEach(SimulatedNode::pause);
        city.advanceMillis(8000);
        assertThat(city.listRunningSites(TASK)).isEmpty();
        assertThat(city.listRunningSites(OTHER_TASK)).containsExactly(HOST);

        city.listNodes(ORIGIN).forEach(SimulatedNode::resume);
        city.advanceMillis(3000);
        assertRunningAt(TASK, HOST);
    }

    @Test
    void cancelEndsWithoutAWitness() {
        startTasksAtHost(SitePolicy.NONE, createReturningTask(TASK), createTask(OTHER_TASK));
        city.partitionSites(ORIGIN);

        assertThat(city.cancelTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_CANCELLING);
        city.advanceMillis(4000);

        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_CANCELLED);
        assertThat(city.listRunningSites(TASK)).isEmpty();
    }

    /** Every release declines an announcement whose task has an unknown field. */
    @Test
    void onlyTheAnnouncementOfAReturningTaskHasTheField() {
        startCity(SitePolicy.NONE);
        FrameCapture announcements = city.recordFrames(hasMessage(SiteMessage::hasAnnouncement));

        submitToHost(ORIGIN, createTask(OTHER_TASK).setOriginLeaseRequired(false), HOST);
        submitToHost(ORIGIN, createReturningTask(TASK), HOST);

        assertThat(announcements.listMessages())
                .filteredOn(SiteMessage::hasAnnouncement)
                .extracting(message -> message.getAnnouncement().getSpec().hasOriginLeaseRequired())
                .containsExactly(false, true);
    }

    private static TaskSpec.Builder createReturningTask(String id) {
        return createTask(id).setOriginLeaseRequired(true);
    }

    /** The site {@link #SPARE} is the witness. */
    private void startCity(SitePolicy originPolicy) {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 4, originPolicy))
                .addSite(createSiteWithOneWorker(HOST, 4))
                .addSite(SPARE, 3, 0)
                .startCity();
    }

    private void startTasksAtHost(SitePolicy originPolicy, TaskSpec.Builder... tasks) {
        startCity(originPolicy);
        for (TaskSpec.Builder task : tasks) {
            assertPlaced(submitToHost(ORIGIN, task, HOST), HOST);
        }
        city.advanceMillis(3000);
    }
}
