package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_REFUSED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A full origin moves a task with a loose limit for a submission that can run nowhere else. */
class MakeRoomTest extends AbstractProtocolTest {
    @BeforeEach
    void startCityWithFullOrigin() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 3))
                .addSite(createSiteWithOneWorker(HOST, 4))
                .startCity();
        city.submitTask(ORIGIN, createTightTask("immovable"));
        placeTasks(ORIGIN, "loose", 2, ORIGIN);
    }

    @Test
    void movesAsManyTasksAsTheSubmissionNeeds() {
        assertPlaced(city.submitTask(ORIGIN, createTightTask(TASK).setAcceleratorSlots(2)), ORIGIN);

        createIds("loose", 2).forEach(id -> assertExecutionSites(id, ORIGIN, HOST));
        assertExecutionSites("immovable", ORIGIN);
    }

    @Test
    void freedCapacityGoesToTheSubmissionThatWaitsForIt() {
        var confirms = city.recordFrames(hasMessage(SiteMessage::hasConfirm));
        var submission = city.startSubmit(ORIGIN, createTightTask(TASK));
        confirms.awaitFrame();
        for (int index = 0; !submission.isDone(); index++) {
            var _ = city.startSubmit(ORIGIN, createTask("competitor-" + index));
            city.advanceMillis(1);
        }

        assertPlaced(city.awaitAnswer(submission), ORIGIN);
    }

    @Test
    void movesNothingIfThatCannotFreeEnough() {
        assertThat(city.submitTask(ORIGIN, createTightTask(TASK).setAcceleratorSlots(3))
                        .getOutcome())
                .isEqualTo(OUTCOME_REFUSED);

        assertNothingInterrupted();
    }

    @Test
    void dropsNoTaskWhenEveryOtherSiteIsFull() {
        placeTasks(HOST, "own", 4, HOST);

        assertThat(city.submitTask(ORIGIN, createTightTask(TASK).setPriority(9)).getOutcome())
                .isEqualTo(OUTCOME_REFUSED);

        assertNothingInterrupted();
    }

    @Test
    void answersInTimeWhenTheOtherSiteIsCutOff() {
        city.partitionSites(HOST);

        assertThat(city.submitTask(ORIGIN, createTightTask(TASK)).getOutcome()).isEqualTo(OUTCOME_REFUSED);

        assertNothingInterrupted();
    }

    @Test
    void pendingTaskDoesNotRepeatEvictionsThatAreShedBack() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 2, new SitePolicy(null, null, null, null, null, 1.0, null)))
                .addSite(createCappedSpare())
                .addSite(createSiteWithOneWorker(HOST, 2))
                .startCity();
        placeTasks(ORIGIN, "small", 2, ORIGIN);
        // With a higher priority instead of a tighter limit, its claim would keep the evicted task from coming back.
        assertPlaced(
                city.submitTask(ORIGIN, createTask(TASK).setAcceleratorSlots(2).setLatencyLimitMs(50)), HOST);

        city.partitionSites(HOST);
        city.advanceMillis(30_000);

        // SPARE has room for only one of the two, which therefore moves there and back.
        assertThat(createIds("small", 2))
                .map(id -> city.listExecutions(id).size())
                .containsExactlyInAnyOrder(1, 3);
        city.advanceMillis(30_000);
        assertThat(city.listExecutions("small-0").size()
                        + city.listExecutions("small-1").size())
                .isEqualTo(6);
        city.healCuts();
        city.advanceMillis(10_000);
        assertRunningAt(TASK, HOST);
    }

    @Test
    void evictsOtherTasksIfTheFirstChoiceCannotAllLeave() {
        city = CityFixture.builder()
                .addSite(CitySite.of(
                        ORIGIN, null, 1000, List.of(new MachineGroup(3, 0, 0), new MachineGroup(1, 3, 16_384))))
                .addSite(CitySite.of(
                        SPARE, null, 1000, List.of(new MachineGroup(3, 0, 0), new MachineGroup(1, 4, 8192))))
                .startCity();
        createIds("large", 2)
                .forEach(id -> assertPlaced(
                        city.submitTask(
                                ORIGIN, createTask(id).setMemoryMib(5000).setPriority(1)),
                        ORIGIN));
        assertPlaced(
                city.submitTask(ORIGIN, createTask("small").setMemoryMib(100).setPriority(2)), ORIGIN);
        city.advanceMillis(5000);

        assertPlaced(
                city.submitTask(
                        ORIGIN, createTightTask(TASK).setAcceleratorSlots(2).setPriority(9)),
                ORIGIN);

        assertExecutionSites("small", ORIGIN, SPARE);
    }

    @Test
    void largeSiteMovesItsLeastUrgentTaskFromAnyMachine() {
        int slotCount = 70;
        city = CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 100_000, List.of(new MachineGroup(4, slotCount, 1 << 20))))
                .addSite(createSiteWithOneWorker(SPARE, 4))
                .startCity();
        placeTasks(ORIGIN, "usual", 4 * slotCount - 1, ORIGIN);
        assertPlaced(city.submitTask(ORIGIN, createTask("least-urgent").setPriority(0)), ORIGIN);

        assertPlaced(city.submitTask(ORIGIN, createTightTask(TASK).setPriority(9)), ORIGIN);
        assertPlaced(city.submitTask(ORIGIN, createTightTask("second").setPriority(9)), ORIGIN);

        assertExecutionSites("least-urgent", ORIGIN, SPARE);
    }

    @Test
    void evictsNothingIfTheOtherSitesReportRoomForOnlySome() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 2))
                .addSite(createSiteWithOneWorker(SPARE, 1))
                .startCity();
        placeTasks(ORIGIN, "small", 2, ORIGIN);
        city.advanceMillis(5000);

        Answer answer = city.submitTask(ORIGIN, createTightTask(TASK).setAcceleratorSlots(2));
        city.advanceMillis(3000);

        assertThat(answer.getOutcome()).isEqualTo(Outcome.OUTCOME_REFUSED);
        createIds("small", 2).forEach(id -> assertExecutionSites(id, ORIGIN));
    }

    @Test
    void newLeaderDoesNotRepeatEvictionsThatAreShedBack() {
        startPendingTaskBesideACappedSpare();

        city.getLeader(ORIGIN).kill();
        city.advanceMillis(15_000);

        assertThat(listExecutionCounts()).containsExactlyInAnyOrder(1, 3);
    }

    @Test
    void newLeaderRetriesAFailedPlanAfterTheInitialDelay() {
        startPendingTaskBesideACappedSpare();

        city.getLeader(ORIGIN).kill();
        city.advanceMillis(45_000);

        assertThat(listExecutionCounts().stream().mapToInt(count -> count).sum())
                .isEqualTo(6);
    }

    @Test
    void newTaskDoesNotInheritTheBackoffOfACancelledOneWithItsId() {
        startPendingTaskBesideACappedSpare();
        city.cancelTask(ORIGIN, TASK);
        city.healCuts();
        city.advanceMillis(8000);
        SubmitTask.Builder submission =
                SubmitTask.newBuilder().setSpec(createTightTask(TASK).setAcceleratorSlots(2));

        assertPlaced(
                sendRequest(ORIGIN, ClientRequest.newBuilder().setPutTask(submission))
                        .getAnswer(),
                ORIGIN);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a plan can fail in part after its other tasks have moved",
            withExceptions = AssertionError.class)
    void planThatCannotSucceedMovesNoTask() {
        startPendingTaskBesideACappedSpare();

        assertThat(listExecutionCounts()).containsExactly(1, 1);
    }

    private void startPendingTaskBesideACappedSpare() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 2, new SitePolicy(null, null, null, null, null, 1.0, null)))
                .addSite(createCappedSpare())
                .addSite(createSiteWithOneWorker(HOST, 2))
                .startCity();
        placeTasks(ORIGIN, "small", 2, ORIGIN);
        city.submitTask(ORIGIN, createTask(TASK).setAcceleratorSlots(2).setLatencyLimitMs(50));
        city.partitionSites(HOST);
        city.advanceMillis(15_000);
    }

    private List<Integer> listExecutionCounts() {
        return createIds("small", 2).stream()
                .map(id -> city.listExecutions(id).size())
                .toList();
    }

    /** It reports two free slots, but admits one guest, which takes it past its high watermark. */
    private static CitySite createCappedSpare() {
        return createSiteWithPolicy(SPARE, 2, new SitePolicy(0.4, null, null, null, 0.5, null, null));
    }

    private void assertNothingInterrupted() {
        city.advanceMillis(3000);
        for (String id : List.of("immovable", "loose-0", "loose-1")) {
            assertExecutionSites(id, ORIGIN);
            assertRunningAt(id, ORIGIN);
        }
    }

    private static TaskSpec.Builder createTightTask(String id) {
        return createTask(id).setLatencyLimitMs(5);
    }

    @Test
    void evictionThatEndsAfterItsPlanWasRefusedIsNotRepeated() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 2, new SitePolicy(null, null, null, null, null, 1.0, null)))
                .addSite(createCappedSpare())
                .addSite(createSiteWithOneWorker(HOST, 2))
                .addLink(ORIGIN, SPARE, 40)
                .startCity();
        placeTasks(ORIGIN, "small", 2, ORIGIN);
        assertPlaced(
                city.submitTask(ORIGIN, createTask(TASK).setAcceleratorSlots(2).setLatencyLimitMs(30)), HOST);
        // The source is released only with the next lease renewal, long after the other eviction was refused.
        city.interceptFrames(isFrom(SPARE).and(hasMessage(SiteMessage::hasStatus)));

        city.partitionSites(HOST);
        city.advanceMillis(30_000);

        assertThat(createIds("small", 2))
                .map(id -> city.listExecutions(id).size())
                .containsExactlyInAnyOrder(1, 3);
    }
}
