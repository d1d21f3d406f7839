package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.TaskState.TASK_STATE_COMPLETED;
import static io.edgebid.core.proto.TaskState.TASK_STATE_RUNNING;
import static io.edgebid.lab.simulation.CityFixture.LOAD_MILLIS;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Which outages stop or move a hosted task, and which must not. */
class SiteLeaseTest extends AbstractProtocolTest {
    /** The ways in which a whole site becomes unreachable. */
    enum Outage {
        POWER_LOSS,
        PAUSE,
        PARTITION
    }

    /** After the heal, the origin's retry races with the host's report. The duration decides which is first. */
    static IntStream listPartitionDurations() {
        return IntStream.range(0, 40).map(step -> 8000 + 170 * step);
    }

    static Stream<Arguments> listOutagesAcrossRenewalInterval() {
        return Stream.of(Outage.values())
                .flatMap(outage -> IntStream.range(0, 6).mapToObj(step -> Arguments.of(outage, 200 * step)));
    }

    @ParameterizedTest
    @MethodSource("listOutagesAcrossRenewalInterval")
    void taskRunsAgainWithin6SecondsOfLosingItsHost(Outage outage, int delayMillis) {
        placeTaskAtHost(createTask(TASK));
        city.advanceMillis(delayMillis);

        startOutage(HOST, outage);
        city.advanceMillis(6000);
        assertRunningAt(TASK, SPARE);

        endOutage(HOST, outage);
        city.advanceMillis(6000);
        assertExecutionSites(TASK, HOST, SPARE);
        assertCommittedTaskCount(HOST, 0);
    }

    @ParameterizedTest
    @CsvSource({"POWER_LOSS, 5", "POWER_LOSS, 30", "PAUSE, 5", "PAUSE, 30", "PARTITION, 5", "PARTITION, 30"})
    void originOutageAndReturnInterruptNoTask(Outage outage, int durationSeconds) {
        placeTaskAtHost(createTask(TASK));
        FrameCapture revocations = city.recordFrames(
                hasMessage(message -> message.getWitnessRequest().getRevoke()));

        startOutage(ORIGIN, outage);
        city.advanceMillis(1000 * durationSeconds);
        endOutage(ORIGIN, outage);
        city.advanceMillis(15_000);

        assertThat(revocations.listFrames()).isEmpty();
        assertNeverInterrupted();
        assertRunningAt(TASK, HOST);
    }

    @Test
    void taskOutlivesItsOriginOneWitnessAndTheHostLeader() {
        placeTaskAtHost(createTask(TASK));

        startOutage(awaitWitnesses().getFirst(), Outage.POWER_LOSS);
        startOutage(ORIGIN, Outage.POWER_LOSS);
        city.advanceMillis(15_000);
        city.getLeader(HOST).kill();
        city.advanceMillis(15_000);

        assertNeverInterrupted();
    }

    @Test
    void hostWithoutOriginOrWitnessMajorityStopsTaskButKeepsItsCapacity() {
        placeTaskAtHost(createTask(TASK));
        List<String> witnesses = awaitWitnesses();

        Stream.of(ORIGIN, witnesses.get(0), witnesses.get(1)).forEach(city::partitionSites);
        city.advanceMillis(4200);
        assertThat(city.listExecutions(TASK)).map(Execution::stopReason).containsExactly(Reason.LEASE_EXPIRED);
        assertCommittedTaskCount(HOST, 1);

        city.healCuts();
        city.advanceMillis(1000);
        assertRunningAt(TASK, HOST);
    }

    @Test
    void hostThatKeepsStartingTasksIsNotRevokedForLostLeaseRequests() {
        CityFixture.Builder builder =
                CityFixture.builder().addSite(ORIGIN, 3, 0).addSite(createSiteWithOneWorker(HOST, 8));
        createIds("witness", 3).forEach(site -> builder.addSite(site, 3, 0));
        city = builder.startCity();
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
        FrameCapture lostRequests = city.interceptFrames(hasMessage(message -> message.hasLeaseRequest()));

        for (String taskId : createIds("short", 24)) {
            var _ = city.startSubmit(ORIGIN, createTask(taskId).setDurationMs(100));
            city.advanceMillis(330);
        }

        assertNeverInterrupted();
        assertThat(lostRequests.listFrames()).hasSizeGreaterThan(4);
    }

    @Test
    void silentWitnessIsReplaced() {
        placeTaskAtHost(createTask(TASK));
        List<String> original = awaitWitnesses();

        startOutage(original.getFirst(), Outage.POWER_LOSS);
        city.advanceMillis(13_000);

        assertThat(awaitWitnesses())
                .hasSize(3)
                .doesNotHaveDuplicates()
                .doesNotContain(original.getFirst())
                .containsAll(original.subList(1, 3));
        // From here on, a majority needs the replacement.
        startOutage(original.get(1), Outage.POWER_LOSS);
        startOutage(ORIGIN, Outage.POWER_LOSS);
        city.advanceMillis(10_000);
        assertNeverInterrupted();
    }

    @ParameterizedTest
    @CsvSource({"origin, host, false", "origin, host, true", "host, origin, true"})
    void taskMovesOnceItsLinkHasBeenDownFor10Seconds(String sender, String receiver, boolean oneWay) {
        placeTaskAtHost(createTask(TASK));

        city.changeLinks(faults -> faults.withPartition(List.of(sender), List.of(receiver), oneWay));
        city.advanceMillis(8500);
        assertNeverInterrupted();
        // Up to 2 s until the first unanswered probe, 10 s of silence, and 4.1 s for the last grant.
        city.advanceMillis(8000);

        assertRunningAt(TASK, SPARE);
        assertExecutionSites(TASK, HOST, SPARE);
    }

    @ParameterizedTest
    @CsvSource({"false, 500", "false, 1300", "true, 500", "true, 1300"})
    void linkThatKeepsDroppingFor2SecondsMovesNoTask(boolean allHostLinks, int connectedMillis) {
        placeTaskAtHost(createTask(TASK));

        repeatOutage(
                allHostLinks ? () -> city.partitionSites(HOST) : () -> city.cutLink(ORIGIN, HOST), connectedMillis);

        assertNeverInterrupted();
    }

    @ParameterizedTest
    @CsvSource({"origin, 30000", "host, 2500"})
    void taskThatCompletesDuringPartitionDoesNotRunAgain(String partitionedSite, int durationMillis) {
        placeTaskAtHost(createTask(TASK).setDurationMs(3500 - LOAD_MILLIS));

        city.partitionSites(partitionedSite);
        city.advanceMillis(durationMillis);
        assertThat(city.listExecutions(TASK)).map(Execution::stopReason).containsExactly(Reason.COMPLETED);
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TASK_STATE_RUNNING);
        city.healCuts();
        city.advanceMillis(10_000);

        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TASK_STATE_COMPLETED);
        assertExecutionSites(TASK, HOST);
    }

    @ParameterizedTest
    @MethodSource("listPartitionDurations")
    void pendingTaskThatCompletedAtPartitionedHostDoesNotRunAgain(int durationMillis) {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite("witness", 3, 0)
                .addSites(HOST)
                .startCity();
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK).setDurationMs(1000)), HOST);

        city.partitionSites(HOST);
        city.advanceMillis(durationMillis);
        assertThat(city.getSite(ORIGIN).getPendingTaskCount()).isEqualTo(1);
        city.healCuts();
        city.advanceMillis(1000);

        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TASK_STATE_COMPLETED);
        assertExecutionSites(TASK, HOST);
    }

    @Test
    void originAloneGrantsAndRevokesInCityOfTwoSites() {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        city.offloadTask(ORIGIN, TASK);
        assertThat(awaitWitnesses()).isEmpty();
        repeatOutage(() -> city.cutLink(ORIGIN, HOST), 1300);
        assertExecutionSites(TASK, ORIGIN, HOST);

        city.cutLink(ORIGIN, HOST);
        city.advanceMillis(6000);

        assertRunningAt(TASK, ORIGIN);
        assertThat(city.listExecutions(TASK).get(1).stopReason()).isEqualTo(Reason.LEASE_EXPIRED);
    }

    /** Leaves the task 2 s into its execution, with one other site that could run it and four possible witnesses. */
    private void placeTaskAtHost(TaskSpec.Builder task) {
        CityFixture.Builder builder = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithOneWorker(HOST, 1))
                .addSite(createSiteWithOneWorker(SPARE, 1));
        createIds("witness", 3).forEach(site -> builder.addSite(site, 3, 0));
        city = builder.startCity();
        city.submitTask(SPARE, createTask("local").setDurationMs(500));
        assertPlaced(city.submitTask(ORIGIN, task), HOST);
        city.advanceMillis(2000);
    }

    /** Returns the witnesses that the origin's next grant names. */
    private List<String> awaitWitnesses() {
        return city
                .recordFrames(hasMessage(SiteMessage::hasLeaseGrant).and(isFrom(ORIGIN)))
                .awaitFrame()
                .listSiteMessages()
                .stream()
                .flatMap(message -> message.getLeaseGrant().getWitnessesList().stream())
                .toList();
    }

    private void startOutage(String site, Outage outage) {
        switch (outage) {
            case POWER_LOSS -> city.listNodes(site).forEach(SimulatedNode::cutPower);
            case PAUSE -> city.listNodes(site).forEach(SimulatedNode::pause);
            case PARTITION -> city.partitionSites(site);
        }
    }

    private void endOutage(String site, Outage outage) {
        switch (outage) {
            case POWER_LOSS -> city.listNodes(site).forEach(node -> node.restart(DiskState.INTACT));
            case PAUSE -> city.listNodes(site).forEach(SimulatedNode::resume);
            case PARTITION -> city.healCuts();
        }
    }

    private void repeatOutage(Runnable cutLinks, int connectedMillis) {
        for (int outage = 0; outage < 20; outage++) {
            cutLinks.run();
            city.advanceMillis(2000);
            city.healCuts();
            city.advanceMillis(connectedMillis);
        }
    }

    private void assertNeverInterrupted() {
        assertExecutionSites(TASK, HOST);
        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
    }
}
