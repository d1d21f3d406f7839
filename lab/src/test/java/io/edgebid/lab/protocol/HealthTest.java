package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_FAILED;
import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_QUARANTINED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_QUARANTINED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_QUARANTINE_ENDED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.Event;
import io.edgebid.core.proto.EventCursor;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.EventQuery;
import io.edgebid.core.proto.MachineView;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks, machines and slots whose executions fail. */
class HealthTest extends AbstractProtocolTest {
    private static final Fault CRASH = new Fault(0, Timing.fromMillis(100));
    private static final int BAD_MACHINE = 0;
    private static final SitePolicy RETURNING = new SitePolicy(0.9, 0.8, null, null, null, 1.0, null);

    private int startCount;

    @Test
    void taskLeavesABadMachineWhichIsQuarantinedUntilItWorks() {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        quarantineBadMachine();

        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
        assertThat(city.listExecutions(TASK)).extracting(Execution::machine).containsExactly(0, 0, 0, 1);
        assertThat(getMachine(ORIGIN, BAD_MACHINE).getQuarantineReason()).contains(TASK, "a simulated fault ended it");
        assertThat(city.getSite(ORIGIN).getQuarantinedMachineCount()).isEqualTo(1);
        assertThat(awaitAnswers(startSubmissions(ORIGIN, "new", 9)))
                .noneMatch(answer -> answer.getSite().equals(ORIGIN) && answer.getMachine() == BAD_MACHINE);
        assertThat(city.submitPinnedTask(ORIGIN, createTask("pinned"), BAD_MACHINE)
                        .getCandidatesList())
                .extracting(CandidateView::getReason)
                .containsExactly(DECLINE_REASON_QUARANTINED);
        // Until the other site has a new load report.
        city.advanceMillis(5000);
        assertThat(predictAnswer(/* origin= */ HOST, /* host= */ ORIGIN).getOutcome())
                .isEqualTo(Outcome.OUTCOME_REFUSED);

        city.advanceMillis(30_000);
        assertThat(city.submitTask(ORIGIN, createTask("failed-trial")).getMachine())
                .isEqualTo(BAD_MACHINE);
        city.advanceMillis(10_000);
        assertThat(city.listExecutions("failed-trial")).hasSize(2);
        assertThat(getMachine(ORIGIN, BAD_MACHINE).getQuarantined()).isTrue();

        injectFault(ORIGIN, (_, _) -> false);
        city.advanceMillis(60_000);
        for (String id : createIds("trial", 3)) {
            city.submitTask(ORIGIN, createTask(id));
            city.advanceMillis(9000);
        }
        assertNoQuarantine(ORIGIN);
        assertThat(listQuarantineEvents(ORIGIN)).startsWith(EVENT_KIND_QUARANTINED, EVENT_KIND_QUARANTINE_ENDED);
        createIds("new", 9).forEach(id -> assertThat(city.listExecutions(id)).hasSize(1));
    }

    @Test
    void quarantineSurvivesARestartOfTheSiteAndEndsWithAnUndrain() {
        city = CityFixture.builder().addSites(ORIGIN).startCity();
        quarantineBadMachine();

        restartSite(ORIGIN);
        assertThat(getMachine(ORIGIN, BAD_MACHINE).getQuarantined()).isTrue();

        city.sendDrainRequest(
                ORIGIN, DrainRequest.newBuilder().setMachine(BAD_MACHINE).setDraining(false));
        assertNoQuarantine(ORIGIN);
    }

    @Test
    void badSlotIsQuarantinedAloneUntilItWorks() {
        city = CityFixture.builder().addSite(createSiteWithOneWorker(ORIGIN, 4)).startCity();
        injectFault(ORIGIN, (_, slots) -> slots.contains(0));
        city.submitTask(ORIGIN, createTask(TASK));
        city.advanceMillis(12_000);

        assertThat(getMachine(ORIGIN, 3).getQuarantined()).isFalse();
        assertThat(getMachine(ORIGIN, 3).getQuarantinedSlotsList()).containsExactly(0);
        placeTasks(ORIGIN, "new", 2, ORIGIN);
        assertThat(city.submitTask(ORIGIN, createTask("excess")).getCandidatesList())
                .extracting(CandidateView::getReason)
                .containsExactly(DECLINE_REASON_QUARANTINED);

        injectFault(ORIGIN, (_, _) -> false);
        city.advanceMillis(30_000);
        createIds("new", 2).forEach(id -> assertThat(city.listExecutions(id)).hasSize(1));
        assertPlaced(city.submitTask(ORIGIN, createTask("trial")), ORIGIN);
        city.advanceMillis(9000);
        assertNoQuarantine(ORIGIN);
    }

    @Test
    void taskLeavesASiteWhereItFailsAndIsNotSentBack() {

        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 4, RETURNING))
                .addSites(HOST, SPARE)
                .startCity();
        injectFault(ORIGIN, (_, _) -> true);
        city.submitTask(ORIGIN, createTask(TASK));
        city.advanceMillis(30_000);

        String host = city.getTask(ORIGIN, TASK).getSite();
        assertExecutionSites(TASK, ORIGIN, ORIGIN, ORIGIN, host);
        assertThat(city.recallTask(ORIGIN, TASK).getCandidatesList())
                .extracting(CandidateView::getReason)
                .containsExactly(DECLINE_REASON_FAILED);
        // Its only machine.
        assertNoQuarantine(ORIGIN);

        city.listNodes(host).forEach(SimulatedNode::kill);
        city.advanceMillis(20_000);
        assertExecutionSites(TASK, ORIGIN, ORIGIN, ORIGIN, host, host.equals(HOST) ? SPARE : HOST);
    }

    @Test
    void workingTaskDoesNotReturnToTheUntriedMachinesOfABrokenSite() {
        startCityWithReturns();
        injectFault(ORIGIN, (_, _) -> true);
        city.submitTask(ORIGIN, createTask(TASK));

        city.advanceMillis(60_000);

        assertExecutionSites(TASK, ORIGIN, ORIGIN, ORIGIN, ORIGIN, HOST);
    }

    @Test
    void taskReturnsToASiteAtWhichItHasWorkedSinceItFailed() {
        startCityWithReturns();
        quarantineBadMachine();

        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(5000);

        assertRunningAt(TASK, ORIGIN);
    }

    @Test
    void pendingTaskWithNoAlternativeReturnsToWhereItFailed() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 4))
                .addSite(createSiteWithOneWorker(HOST, 4))
                .startCity();
        injectFault(ORIGIN, (_, _) -> true);
        city.submitTask(ORIGIN, createTask(TASK));
        city.advanceMillis(10_000);
        assertRunningAt(TASK, HOST);

        injectFault(ORIGIN, (_, _) -> false);
        city.getNode(HOST, 3).kill();
        city.advanceMillis(15_000);

        assertRunningAt(TASK, ORIGIN);
    }

    @Test
    void siteLearnsOfItsBadMachineFromTheHostAtWhichTheTaskWorks() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 1).addSites(HOST).startCity();
        city.submitPinnedTask(ORIGIN, createTask("first"), 1);
        city.submitPinnedTask(ORIGIN, createTask("second"), 2);

        quarantineBadMachine();

        assertRunningAt(TASK, HOST);
    }

    @Test
    void brokenModelQuarantinesNothingAndItsTasksBackOffAndSettle() {
        city = CityFixture.builder().addSites(ORIGIN, HOST, SPARE, "far").startCity();
        List<String> sites = List.of(ORIGIN, HOST, SPARE, "far");
        sites.forEach(site -> injectFault(site, (_, _) -> true));
        awaitAnswers(startSubmissions(ORIGIN, TASK, 10));
        city.advanceMillis(120_000);

        for (String id : createIds(TASK, 10)) {
            // The delays are 0.25 s to 32 s, doubling, wherever it is.
            assertThat(city.listExecutions(id)).hasSize(10);
            assertThat(city.getTask(ORIGIN, id).getFailureCount()).isEqualTo(10);
            assertThat(city.listExecutions(id).stream().map(Execution::site).distinct())
                    .hasSizeBetween(2, 3);
        }

        sites.forEach(site -> injectFault(site, (_, _) -> false));
        city.advanceMillis(45_000);
        createIds(TASK, 10)
                .forEach(id -> assertThat(city.getTask(ORIGIN, id).getReady()).isTrue());
        sites.forEach(site -> assertThat(listQuarantineEvents(site)).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 2000, 3000, 5000})
    void briefOutageOfAModelOnManyMachinesQuarantinesNothing(int outageMillis) {
        city = CityFixture.builder().addSite(ORIGIN, 8, 4).addSites(HOST).startCity();
        injectFault(ORIGIN, (_, _) -> true);
        injectFault(HOST, (_, _) -> true);
        awaitAnswers(startSubmissions(ORIGIN, TASK, 14));
        city.advanceMillis(outageMillis);

        injectFault(ORIGIN, (_, _) -> false);
        injectFault(HOST, (_, _) -> false);
        city.advanceMillis(20_000);

        assertThat(listQuarantineEvents(ORIGIN)).isEmpty();
    }

    @Test
    void taskWithRecurringOutagesBlamesSlotsOnceAndNoMachineThatRunsItsModel() {
        city = CityFixture.builder().addSites(ORIGIN, HOST, SPARE).startCity();
        List<String> sites = List.of(ORIGIN, HOST, SPARE);
        sites.forEach(site -> IntStream.range(0, 3)
                .forEach(machine -> city.submitPinnedTask(site, createTask(site + machine), machine)));
        Fault outage = new Fault(Fault.NEVER, Timing.fromMillis(65_000));
        sites.forEach(site -> city.listNodes(site)
                .forEach(node -> node.getProcessModel().setFaults((_, _) -> ++startCount % 4 == 0 ? outage : CRASH)));

        city.submitTask(ORIGIN, createTask(TASK));
        city.advanceMillis(300_000);

        assertThat(sites)
                .extracting(site -> city.getSite(site).getQuarantinedMachineCount())
                .containsOnly(0);
        assertThat(sites.stream()
                        .mapToInt(site -> city.getSite(site).getQuarantinedSlotCount())
                        .sum())
                .isLessThanOrEqualTo(2);
    }

    @Test
    void manyBadMachinesAreQuarantinedWhileTheModelWorksOnAnother() {
        city = CityFixture.builder().addSite(ORIGIN, 5, 4).addSites(HOST).startCity();
        injectFault(ORIGIN, (assignment, _) -> assignment.getMachine() < 3);
        city.submitPinnedTask(ORIGIN, createTask(TASK), 4);
        IntStream.range(0, 3).forEach(machine -> city.submitPinnedTask(ORIGIN, createTask("on-" + machine), machine));

        city.advanceMillis(20_000);

        assertThat(city.getSite(ORIGIN).getQuarantinedMachineCount()).isEqualTo(3);
    }

    private void startCityWithReturns() {
        city = CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1000, List.of(new MachineGroup(5, 4, 16_384)))
                        .withPolicy(RETURNING))
                .addSites(HOST)
                .startCity();
    }

    private void quarantineBadMachine() {
        injectFault(ORIGIN, (assignment, _) -> assignment.getMachine() == BAD_MACHINE);
        city.submitPinnedTask(ORIGIN, createTask(TASK), BAD_MACHINE);
        city.advanceMillis(12_000);
        assertThat(getMachine(ORIGIN, BAD_MACHINE).getQuarantined()).isTrue();
    }

    private void injectFault(String site, BiPredicate<Assignment, List<Integer>> fails) {
        city.listNodes(site)
                .forEach(node -> node.getProcessModel()
                        .setFaults((assignment, slots) -> fails.test(assignment, slots) ? CRASH : Fault.NONE));
    }

    private void assertNoQuarantine(String site) {
        assertThat(city.getSite(site))
                .extracting(SiteView::getQuarantinedMachineCount, SiteView::getQuarantinedSlotCount)
                .containsOnly(0);
    }

    private Answer predictAnswer(String origin, String host) {
        return sendRequest(
                        origin,
                        ClientRequest.newBuilder()
                                .setDryRun(SubmitTask.newBuilder()
                                        .setSpec(createTask("predicted"))
                                        .setHost(host)))
                .getAnswer();
    }

    private MachineView getMachine(String site, int machine) {
        return sendRequest(site, ClientRequest.newBuilder().setListMachines(true))
                .getMachines()
                .getMachines(machine);
    }

    private List<EventKind> listQuarantineEvents(String site) {
        EventQuery.Builder query = EventQuery.newBuilder()
                .setAfter(EventCursor.getDefaultInstance())
                .setLimit(100)
                .addKinds(EVENT_KIND_QUARANTINED)
                .addKinds(EVENT_KIND_QUARANTINE_ENDED);
        return sendRequest(site, ClientRequest.newBuilder().setListEvents(query)).getEvents().getEventsList().stream()
                .map(Event::getKind)
                .toList();
    }
}
