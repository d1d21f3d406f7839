package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_QUARANTINED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_QUARANTINED;
import static io.edgebid.core.proto.EventKind.EVENT_KIND_QUARANTINE_ENDED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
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
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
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
    void badMachineIsQuarantinedOnceTwoTasksHaveFailedThereAtDifferentTimes() {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        injectFault(ORIGIN, (assignment, _) -> assignment.getMachine() == BAD_MACHINE);
        createIds("early", 2).forEach(id -> city.submitPinnedTask(ORIGIN, createTask(id), BAD_MACHINE));
        city.advanceMillis(12_000);
        assertNoQuarantine(ORIGIN);

        submitAndWait(TASK, BAD_MACHINE);

        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
        assertThat(city.listExecutions(TASK)).extracting(Execution::machine).isIn(List.of(0, 0, 1), List.of(0, 0, 2));
        assertThat(getMachine(ORIGIN, BAD_MACHINE).getQuarantineReason()).contains(TASK, "a simulated fault ended it");
        assertThat(city.getSite(ORIGIN).getQuarantinedMachineCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void quarantinedMachineTakesOnlyASubmissionThatFitsNowhereElse(String origin) {
        city = CityFixture.builder().addSites(ORIGIN, HOST, SPARE).startCity();
        quarantineBadMachine();
        assertPlaced(city.submitTask(HOST, createTask("running")), HOST);

        // The city's other 32 slots have three tasks.
        for (String id : createIds("new", 29)) {
            Answer answer = city.submitTask(origin, createTask(id));
            assertThat(answer.getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
            assertThat(List.of(answer.getSite(), answer.getMachine())).isNotEqualTo(List.of(ORIGIN, BAD_MACHINE));
        }
        assertThat(city.offloadTask(HOST, "running").getCandidatesList())
                .extracting(CandidateView::getReason)
                .contains(DECLINE_REASON_QUARANTINED);
        assertThat(predictAnswer(origin, createTask("last")).getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
        injectFault(ORIGIN, (_, _) -> false);
        assertPlaced(city.submitTask(origin, createTask("last").setAcceleratorSlots(4)), ORIGIN);

        city.advanceMillis(9000);
        assertThat(listQuarantineEvents(ORIGIN)).containsExactly(EVENT_KIND_QUARANTINED, EVENT_KIND_QUARANTINE_ENDED);
    }

    @Test
    void quarantinedMachineTakesNoUpdateOfAWorkingTask() {
        city = CityFixture.builder().addSites(ORIGIN).startCity();
        quarantineBadMachine();
        assertPlaced(city.submitTask(ORIGIN, createTask("running")), ORIGIN);
        SubmitTask.Builder update =
                SubmitTask.newBuilder().setSpec(createTask("running").setAcceleratorSlots(4));

        Answer answer = city.callSite(ORIGIN, ClientRequest.newBuilder().setPutTask(update))
                .getAnswer();

        assertThat(answer.getCandidatesList())
                .extracting(CandidateView::getReason)
                .containsExactly(DECLINE_REASON_QUARANTINED);
    }

    @Test
    void quarantineEndsByTimeAndOneFailureRenewsItForTwiceAsLong() {
        city = CityFixture.builder().addSites(ORIGIN).startCity();
        quarantineBadMachine();
        city.advanceMillis(60_000);
        assertNoQuarantine(ORIGIN);

        city.submitPinnedTask(ORIGIN, createTask("next"), BAD_MACHINE);
        city.advanceMillis(1000);
        assertThat(city.listExecutions("next")).extracting(Execution::machine).containsExactly(0, 1);
        city.advanceMillis(115_000);
        assertThat(getMachine(ORIGIN, BAD_MACHINE).getQuarantined()).isTrue();
        city.advanceMillis(8000);
        assertNoQuarantine(ORIGIN);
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
    void inheritedQuarantineEndsByTime() {
        city = CityFixture.builder().addSites(ORIGIN).startCity();
        quarantineBadMachine();
        restartSite(ORIGIN);

        city.advanceMillis(60_000);

        assertNoQuarantine(ORIGIN);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 8000})
    void badSlotIsQuarantinedAloneAndChosenLastUntilItWorks(int failureDelayMs) {
        city = CityFixture.builder().addSite(createSiteWithOneWorker(ORIGIN, 5)).startCity();
        Fault fault = new Fault(Fault.NEVER, Timing.fromMillis(failureDelayMs));
        city.getNode(ORIGIN, 3).getProcessModel().setFaults((_, slots) -> slots.contains(0) ? fault : Fault.NONE);
        for (String id : createIds(TASK, 2)) {
            submitAndWait(id, 3);
            city.advanceMillis(4 * failureDelayMs);
        }

        assertThat(getMachine(ORIGIN, 3).getQuarantined()).isFalse();
        assertThat(getMachine(ORIGIN, 3).getQuarantinedSlotsList()).containsExactly(0);
        placeTasks(ORIGIN, "during", 1, ORIGIN);
        city.advanceMillis(60_000);
        assertNoQuarantine(ORIGIN);
        placeTasks(ORIGIN, "after", 1, ORIGIN);
        city.advanceMillis(10_000);
        List.of("during-0", "after-0").forEach(id -> assertExecutionSites(id, ORIGIN));
    }

    @Test
    void executionThatWorksBetweenTwoFailuresClearsTheFirst() {
        city = CityFixture.builder().addSites(ORIGIN).startCity();
        injectFault(
                ORIGIN,
                (assignment, _) -> assignment.getMachine() == BAD_MACHINE
                        && assignment.getSpec().getId().startsWith(TASK));

        submitAndWait(TASK + "-0", BAD_MACHINE);
        city.submitPinnedTask(
                ORIGIN, createTask("healthy").setAcceleratorSlots(4).setDurationMs(2000), BAD_MACHINE);
        city.advanceMillis(10_000);
        submitAndWait(TASK + "-1", BAD_MACHINE);

        assertThat(listQuarantineEvents(ORIGIN)).isEmpty();
    }

    @Test
    void machineOnWhichATaskFailedIsChosenLast() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 4))
                .addSites(HOST, SPARE)
                .startCity();
        injectFault(ORIGIN, (_, _) -> true);
        city.submitTask(ORIGIN, createTask(TASK));
        city.advanceMillis(10_000);
        String host = city.getTask(ORIGIN, TASK).getSite();

        city.listNodes(host).forEach(SimulatedNode::kill);
        city.advanceMillis(10_000);
        assertExecutionSites(TASK, ORIGIN, ORIGIN, host, host.equals(HOST) ? SPARE : HOST);

        injectFault(ORIGIN, (_, _) -> false);
        awaitMove(city.offloadTask(ORIGIN, TASK), ORIGIN);
    }

    @Test
    void taskReturnsToABrokenSiteEverMoreRarely() {
        startCityWithReturns();
        injectFault(ORIGIN, (_, _) -> true);
        city.submitTask(ORIGIN, createTask(TASK));

        city.advanceMillis(410_000);

        // After 0, 1 and 3 minutes it fails twice on one machine and once on another.
        assertThat(city.listExecutions(TASK))
                .extracting(Execution::site)
                .isEqualTo(Collections.nCopies(3, List.of(ORIGIN, ORIGIN, ORIGIN, HOST)).stream()
                        .flatMap(List::stream)
                        .toList());
        injectFault(ORIGIN, (_, _) -> false);
        city.advanceMillis(30_000);
        assertRunningAt(TASK, ORIGIN);
    }

    @Test
    void taskReturnsToAnotherMachineOfASiteAtWhichItFailedOnOne() {
        startCityWithReturns();
        injectFault(ORIGIN, (assignment, _) -> assignment.getMachine() == BAD_MACHINE);
        submitAndWait(TASK, BAD_MACHINE);

        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(5000);

        assertRunningAt(TASK, ORIGIN);
        assertThat(city.listExecutions(TASK)).hasSize(5);
    }

    @Test
    void overloadedHostDoesNotShedATaskToWhereItFailed() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 1, new SitePolicy(null, null, null, null, null, 1.0, null)))
                .addSite(createSiteWithPolicy(HOST, 1, new SitePolicy(0.5, null, null, null, null, null, null)))
                .startCity();
        injectFault(ORIGIN, (_, _) -> true);
        city.submitTask(ORIGIN, createTask(TASK));

        city.advanceMillis(170_000);

        // One try after the first minute, which doubles the penalty.
        assertExecutionSites(TASK, ORIGIN, ORIGIN, HOST, ORIGIN, ORIGIN, HOST);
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
        city.advanceMillis(6000);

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
            // Only its first machine gets a second try. Two machines per site bound its tour in a city of any size.
            Map<String, Set<Integer>> machinesBySite = city.listExecutions(id).stream()
                    .collect(groupingBy(Execution::site, LinkedHashMap::new, mapping(Execution::machine, toSet())));
            List<Integer> machineCounts =
                    machinesBySite.values().stream().map(Set::size).toList();
            assertThat(machineCounts.stream().mapToInt(count -> count).sum()).isEqualTo(9);
            assertThat(machineCounts.subList(0, machineCounts.size() - 1))
                    .isNotEmpty()
                    .allMatch(count -> count >= 2);
        }
        LongSummaryStatistics lastStartsUs = createIds(TASK, 10).stream()
                .mapToLong(id -> city.listExecutions(id).getLast().startUs())
                .summaryStatistics();
        assertThat(lastStartsUs.getMax() - lastStartsUs.getMin()).as("jitter").isGreaterThan(3_000_000);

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
    void taskWithRecurringOutagesQuarantinesNothing() {
        city = CityFixture.builder().addSites(ORIGIN, HOST, SPARE).startCity();
        List<String> sites = List.of(ORIGIN, HOST, SPARE);
        sites.forEach(site -> IntStream.range(0, 3)
                .forEach(machine -> city.submitPinnedTask(site, createTask(site + machine), machine)));
        Fault outage = new Fault(Fault.NEVER, Timing.fromMillis(65_000));
        sites.forEach(site -> city.listNodes(site)
                .forEach(node -> node.getProcessModel().setFaults((_, _) -> ++startCount % 4 == 0 ? outage : CRASH)));

        city.submitTask(ORIGIN, createTask(TASK));
        city.advanceMillis(300_000);

        sites.forEach(site -> assertThat(listQuarantineEvents(site)).isEmpty());
    }

    @Test
    void manyBadMachinesAreQuarantined() {
        city = CityFixture.builder().addSite(ORIGIN, 5, 4).addSites(HOST).startCity();
        injectFault(ORIGIN, (assignment, _) -> assignment.getMachine() < 3);

        IntStream.range(0, 6).forEach(index -> submitAndWait("task-" + index, index / 2));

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
        submitAndWait("earlier", BAD_MACHINE);
        submitAndWait(TASK, BAD_MACHINE);
        assertThat(getMachine(ORIGIN, BAD_MACHINE).getQuarantined()).isTrue();
    }

    /** Waits until a task that fails on {@code machine} has worked elsewhere. */
    private void submitAndWait(String taskId, int machine) {
        city.submitPinnedTask(ORIGIN, createTask(taskId), machine);
        city.advanceMillis(11_000);
    }

    private void injectFault(String site, BiPredicate<Assignment, List<Integer>> fails) {
        city.listNodes(site)
                .forEach(node -> node.getProcessModel()
                        .setFaults((assignment, slots) -> fails.test(assignment, slots) ? CRASH : Fault.NONE));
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
