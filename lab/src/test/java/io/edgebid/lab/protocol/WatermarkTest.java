package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_CAPACITY;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Automatic shedding, the return of tasks and the cooldown. */
class WatermarkTest extends AbstractProtocolTest {
    private static final int COOLDOWN_MS = 5000;
    private static final SitePolicy WATERMARKS = new SitePolicy(0.8, 0.5, null, null, null, COOLDOWN_MS / 1e3, 1.0);

    @Test
    void shedsOnlyAboveHighWatermarkAndDownToLow() {
        startCity(SitePolicy.NONE);
        placeTasks(ORIGIN, TASK, 8, ORIGIN);
        city.advanceMillis(3000);
        assertCommittedTaskCount(HOST, 0);

        placeTasks(ORIGIN, "ninth", 1, ORIGIN);
        city.advanceMillis(3 * COOLDOWN_MS);

        assertCommittedTaskCount(ORIGIN, 5);
        assertCommittedTaskCount(HOST, 4);
    }

    @Test
    void retriesTasksThatWereRefusedInAnEarlierOverload() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 120, WATERMARKS))
                .addSite(createSiteWithOneWorker(HOST, 120))
                .startCity();
        assertPlaced(city.submitTask(HOST, createTask("filler").setAcceleratorSlots(120)), HOST);
        for (String id : createIds(TASK, 96)) {
            city.submitTask(ORIGIN, createTask(id).setMemoryMib(0).setUplinkMbps(0));
        }
        city.submitTask(ORIGIN, createTask("first-peak").setPriority(9).setDurationMs(2000));
        city.advanceMillis(3000);
        city.cancelTask(HOST, "filler");
        city.advanceMillis(5000);
        assertThat(city.getSite(ORIGIN).getCommitted().getAcceleratorSlots()).isEqualTo(96);

        city.submitTask(ORIGIN, createTask("second-peak").setPriority(9));
        city.advanceMillis(3000);

        // Only 32 evictions are open at first, so the last 5 start between the watermarks.
        assertThat(city.getSite(ORIGIN).getCommitted().getAcceleratorSlots()).isEqualTo(60);
    }

    @Test
    void shedsAThousandTasksInAFewRounds() {
        overloadLargeOrigin(3);

        city.advanceMillis(1500);

        assertThat(city.getSite(ORIGIN).getCommitted().getAcceleratorSlots()).isEqualTo(150);
    }

    @Test
    void shedsThousandsOfTasksThatItCannotRankAtEveryTick() {
        overloadLargeOrigin(10);

        // One window in each tick would need seven ticks.
        city.advanceMillis(500);

        assertThat(city.getSite(ORIGIN).getCommitted().getAcceleratorSlots()).isEqualTo(500);
    }

    @Test
    void opensFewEvictionsWhileNoneSucceeds() {
        overloadLargeOrigin(3);
        CityFixture.FrameCapture announcements = city.interceptFrames(hasMessage(SiteMessage::hasAnnouncement));

        city.advanceMillis(1000);

        assertThat(announcements.listMessages().stream()
                        .filter(SiteMessage::hasAnnouncement)
                        .map(message -> message.getAnnouncement().getSpec().getId())
                        .distinct())
                .hasSize(32);
        announcements.stopCapture();
    }

    private void overloadLargeOrigin(int machineCount) {
        city = CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1000, List.of(new MachineGroup(machineCount, 500, 16_384)))
                        .withPolicy(new SitePolicy(0.8, 0.1, null, null, null, null, 0.0)))
                .addSite(HOST, machineCount, 1000)
                .startCity();
        awaitAnswers(createIds(TASK, 400 * machineCount).stream()
                        .map(id -> city.startSubmit(
                                ORIGIN, createTask(id).setMemoryMib(0).setUplinkMbps(0)))
                        .toList())
                .forEach(answer -> assertPlaced(answer, ORIGIN));
        city.submitTask(HOST, createTask("resident"));
        city.advanceMillis(2000);
        city.submitTask(ORIGIN, createTask("peak").setPriority(9));
    }

    @Test
    void shedsLowestPriorityThenFewestTasksThatCanMove() {
        startCity(SitePolicy.NONE);
        city.submitTask(ORIGIN, createTask("immovable").setPriority(0).setLatencyLimitMs(5));
        city.submitTask(
                ORIGIN,
                createTask("important").setPriority(9).setAcceleratorSlots(2).setLatencyLimitMs(500));
        placeTasks(ORIGIN, "small", 2, ORIGIN);
        city.submitTask(ORIGIN, createTask("large").setAcceleratorSlots(3));
        city.submitTask(ORIGIN, createTask("unimportant").setPriority(1));

        city.advanceMillis(3000);

        List.of("large", "unimportant").forEach(id -> assertExecutionSites(id, ORIGIN, HOST));
        List.of("immovable", "important", "small-0", "small-1").forEach(id -> assertExecutionSites(id, ORIGIN));
    }

    @ParameterizedTest
    @CsvSource({"12000, 10", "1024, 800"})
    void shedsTheTaskThatRelievesTheScarceResource(int memoryMib, int uplinkMbps) {
        startCity(SitePolicy.NONE);
        placeTasks(ORIGIN, TASK, 2, ORIGIN);
        city.submitTask(
                ORIGIN, createTask("irrelevant").setPriority(0).setMemoryMib(0).setUplinkMbps(0));
        city.submitTask(ORIGIN, createTask("large").setMemoryMib(memoryMib).setUplinkMbps(uplinkMbps));

        city.advanceMillis(3000);

        assertExecutionSites("large", ORIGIN, HOST);
        List.of("irrelevant", "camera-0", "camera-1").forEach(id -> assertExecutionSites(id, ORIGIN));
    }

    @Test
    void shedsHostedTasksThroughTheirOrigin() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 0))
                .addSite(createSiteWithPolicy(HOST, 10, WATERMARKS))
                .addSites(SPARE)
                .startCity();
        assertPlaced(
                sendRequest(
                                ORIGIN,
                                ClientRequest.newBuilder()
                                        .setSubmit(SubmitTask.newBuilder()
                                                .setSpec(createTask(TASK)
                                                        .setPriority(1)
                                                        .setAcceleratorSlots(4))
                                                .setHost(HOST)))
                        .getAnswer(),
                HOST);
        city.advanceMillis(Timing.toMillis(Timing.addDrift(SitePolicy.NONE.computeCooldownNanos())));

        placeTasks(HOST, "own", 5, HOST);
        city.advanceMillis(3000);

        assertExecutionSites(TASK, HOST, SPARE);
        assertCommittedTaskCount(HOST, 5);
    }

    @Test
    void backgroundMovesLeaveTheRoomAboveTheHighWatermarkToRequests() {
        startCity(WATERMARKS);
        placeTasks(HOST, "own", 6, HOST);
        placeTasks(ORIGIN, TASK, 10, ORIGIN);

        city.advanceMillis(3000);

        assertCommittedTaskCount(HOST, 8);
        assertPlaced(city.submitTask(ORIGIN, createTask("requested").addAllowedDistricts(HOST)), HOST);
    }

    @Test
    void sheddingWaitsWhileABurstOfRequestsIsOpen() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 10, WATERMARKS))
                .addSite(HOST, 6, 16)
                .startCity();
        placeTasks(ORIGIN, TASK, 8, ORIGIN);
        var bids = city.interceptFrames(hasMessage(SiteMessage::hasBid));
        var shedding = city.recordFrames(
                hasMessage(message -> message.getAnnouncement().getCause() == MoveCause.MOVE_CAUSE_WATERMARK));
        var requests = createIds("requested", 40).stream()
                .map(id -> city.startRequest(
                        ORIGIN,
                        ClientRequest.newBuilder()
                                .setSubmit(SubmitTask.newBuilder()
                                        .setSpec(createTask(id))
                                        .setHost(HOST))))
                .toList();
        bids.awaitFrame();
        placeTasks(ORIGIN, "ninth", 1, ORIGIN);
        city.advanceMillis(150);
        assertThat(shedding.listFrames()).isEmpty();

        bids.deliverFrames();

        awaitAnswers(requests).forEach(answer -> assertPlaced(answer, HOST));
        shedding.awaitFrame();
    }

    @Test
    void tasksReturnAfterTheCooldownAtTheConfiguredRateAcrossAFailover() {
        startCity(SitePolicy.NONE);
        placeTasks(ORIGIN, TASK, 4, ORIGIN);
        city.submitTask(
                ORIGIN, createTask("peak").setAcceleratorSlots(5).setPriority(9).setDurationMs(3000));
        city.advanceMillis(3000);
        city.getLeader(ORIGIN).restart(DiskState.INTACT);

        city.advanceMillis(3 * COOLDOWN_MS);

        LongSummaryStatistics returnTimesUs = new LongSummaryStatistics();
        for (String id : createIds(TASK, 4)) {
            assertExecutionSites(id, ORIGIN, HOST, ORIGIN);
            Execution hosted = city.listExecutions(id).get(1);
            assertThat(hosted.stopUs() - hosted.startUs()).isGreaterThan(COOLDOWN_MS * 990L);
            returnTimesUs.accept(hosted.stopUs());
        }
        assertThat(returnTimesUs.getMax() - returnTimesUs.getMin()).isGreaterThan(2_000_000);
    }

    @Test
    void recallIgnoresTheCooldownButNotTheCapacity() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSites(HOST)
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        city.offloadTask(ORIGIN, TASK);
        city.submitTask(ORIGIN, createTask("other"));
        assertRefused(city.recallTask(ORIGIN, TASK), REFUSAL_REASON_NO_CAPACITY);

        city.cancelTask(ORIGIN, "other");

        assertPlaced(city.recallTask(ORIGIN, TASK), ORIGIN);
        assertExecutionSites(TASK, ORIGIN, HOST, ORIGIN);
    }

    @Test
    void twoSitesThatOscillateAroundTheirWatermarksSettle() {
        startCity(WATERMARKS);
        placeTasks(ORIGIN, ORIGIN, 7, ORIGIN);
        placeTasks(HOST, HOST, 7, HOST);
        for (int index = 0; index < 12; index++) {
            city.submitTask(
                    index % 2 == 0 ? ORIGIN : HOST,
                    createTask("peak-" + index)
                            .setAcceleratorSlots(2)
                            .setLatencyLimitMs(5)
                            .setDurationMs(1500));
            city.advanceMillis(2000);
        }
        city.advanceMillis(2 * COOLDOWN_MS);
        int executionCount = countExecutions();

        city.advanceMillis(6 * COOLDOWN_MS);

        assertThat(countExecutions()).isEqualTo(executionCount).isGreaterThan(14);
        for (String site : List.of(ORIGIN, HOST)) {
            assertThat(city.getSite(site).getCommitted().getAcceleratorSlots()).isLessThanOrEqualTo(8);
        }
    }

    private int countExecutions() {
        return Stream.of(ORIGIN, HOST)
                .flatMap(site -> createIds(site, 7).stream())
                .mapToInt(id -> city.listExecutions(id).size())
                .sum();
    }

    private void startCity(SitePolicy hostPolicy) {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 10, WATERMARKS))
                .addSite(createSiteWithPolicy(HOST, 10, hostPolicy))
                .startCity();
    }
}
