package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.worker.LoadSample;
import io.edgebid.core.worker.ModelStore;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A jam makes each of 16 cameras heavier wherever it runs, while their declared slots stay far under any watermark. */
class LoadSheddingTest extends AbstractProtocolTest {
    private static final String MODEL = "detector";
    private static final List<String> CAMERAS = createIds("camera", 16);
    private static final int FIRST_WORKER = 3;
    private static final double NORMAL_COST = 0.04;

    /** A server keeps up with 10 such cameras. */
    private static final double JAM_COST = 0.095;

    private static final double FRAMES_PER_STEP = 10;
    private static final double MAX_QUEUE_LENGTH = 20;

    enum Metric {
        UTILIZATION,
        /** It is 0 until the server is saturated, so it shows no headroom. */
        QUEUE_LENGTH
    }

    private final List<Server> servers = new ArrayList<>();
    private double cameraCost = NORMAL_COST;

    private final class Server {
        private final Metric metric;
        private double utilization;
        private double queueLength;
        private boolean silent;

        Server(Metric metric) {
            this.metric = metric;
        }

        List<LoadSample> takeSamples(ModelStore store) {
            return store.listEntries().stream()
                    .filter(entry -> entry.key().model().equals(MODEL) && !silent)
                    .map(entry -> {
                        utilization = entry.userCount() * cameraCost;
                        queueLength = Math.clamp(queueLength + (utilization - 1) * FRAMES_PER_STEP, 0, 200);
                        return metric == Metric.UTILIZATION
                                ? new LoadSample(entry.key(), entry.userCount(), utilization, 1, 0.85)
                                : new LoadSample(entry.key(), entry.userCount(), queueLength, MAX_QUEUE_LENGTH, 17);
                    })
                    .toList();
        }

        boolean keepsUp() {
            return utilization <= 1 && queueLength <= MAX_QUEUE_LENGTH;
        }
    }

    @ParameterizedTest
    @EnumSource
    void jamIsRelievedWithinTenSecondsAndEndsWithEveryCameraBack(Metric metric) {
        startCity(metric, 1, 1);

        cameraCost = JAM_COST;
        city.advanceMillis(10_000);
        assertThat(servers).allMatch(Server::keepsUp);
        assertThat(countCameras(HOST)).isBetween(6L, 8L);
        assertThat(city.getSite(ORIGIN).getOverloadedServerCount()).isZero();

        cameraCost = NORMAL_COST;
        city.advanceMillis(150_000);
        assertThat(countCameras(ORIGIN)).isEqualTo(16);
    }

    @ParameterizedTest
    @EnumSource
    void longJamDoesNotOscillate(Metric metric) {
        startCity(metric, 1, 1);
        cameraCost = JAM_COST;
        city.advanceMillis(10_000);
        long moveCount = countMoves();

        city.advanceMillis(600_000);

        // Without the task limit, 8 cameras return and leave again after each cooldown of 10 s: 800 moves.
        assertThat(countMoves() - moveCount).isLessThanOrEqualTo(metric == Metric.UTILIZATION ? 0 : 16);
        assertThat(servers).allMatch(Server::keepsUp);
    }

    @ParameterizedTest
    @EnumSource
    void twoOverloadedSitesExchangeNothing(Metric metric) {
        startCity(metric, 1, 1);
        cameraCost = 0.2;
        city.advanceMillis(20_000);
        long moveCount = countMoves();

        city.advanceMillis(120_000);

        assertThat(countMoves()).isEqualTo(moveCount);
        assertThat(countCameras(ORIGIN) + countCameras(HOST)).isEqualTo(16);
    }

    @Test
    void anotherMachineOfTheSiteIsPreferred() {
        startCity(Metric.UTILIZATION, 2, 1);

        cameraCost = JAM_COST;
        city.advanceMillis(10_000);

        assertThat(servers).allMatch(Server::keepsUp);
        assertThat(countCameras(ORIGIN)).isEqualTo(16);
    }

    @Test
    void lowestPriorityLeavesAndNewLeaderKeepsTheLimit() {
        startCity(Metric.UTILIZATION, 1, 1);
        city.submitPinnedTask(ORIGIN, createCamera("unimportant").setPriority(0), FIRST_WORKER);
        city.submitPinnedTask(ORIGIN, createCamera("important").setPriority(9), FIRST_WORKER);
        cameraCost = 0.056;
        city.advanceMillis(10_000);
        long moveCount = countMoves();

        city.getLeader(ORIGIN).cutPower();
        city.advanceMillis(60_000);

        assertExecutionSites("unimportant", ORIGIN, HOST);
        assertExecutionSites("important", ORIGIN);
        assertThat(countMoves()).isEqualTo(moveCount);
    }

    @Test
    void overloadedMachineDeclinesEveryModelUntilItHasRecovered() {
        startCity(Metric.UTILIZATION, 1, 0);
        TaskSpec.Builder other = createTask("other").setModel("other");

        cameraCost = JAM_COST;
        city.advanceMillis(3000);
        assertDeclinedForLoad(city.submitTask(ORIGIN, createCamera("new")));
        assertDeclinedForLoad(city.submitTask(ORIGIN, other));
        assertThat(city.getSite(ORIGIN).getOverloadedServerCount()).isOne();

        cameraCost = 0.9 / 16;
        city.advanceMillis(3000);
        assertDeclinedForLoad(city.submitTask(ORIGIN, other));

        cameraCost = NORMAL_COST;
        city.advanceMillis(1000);
        assertPlaced(city.submitTask(ORIGIN, other), ORIGIN);
        assertThat(countMoves()).isZero();
    }

    @Test
    void spikeMovesNothing() {
        startCity(Metric.UTILIZATION, 1, 1);

        cameraCost = 1;
        city.advanceMillis(800);
        cameraCost = NORMAL_COST;
        city.advanceMillis(10_000);

        assertThat(countMoves()).isZero();
    }

    @Test
    void serverThatStopsReportingIsNotOverloadedForEver() {
        startCity(Metric.UTILIZATION, 1, 0);
        cameraCost = JAM_COST;
        city.advanceMillis(3000);

        servers.getFirst().silent = true;
        city.advanceMillis(20_000);
        assertDeclinedForLoad(city.submitTask(ORIGIN, createCamera("new")));
        city.advanceMillis(15_000);

        assertPlaced(city.submitTask(ORIGIN, createCamera("new")), ORIGIN);
    }

    private static void assertDeclinedForLoad(Answer answer) {
        assertThat(answer.getCandidatesList())
                .filteredOn(candidate -> candidate.getSite().equals(ORIGIN))
                .extracting(CandidateView::getReason)
                .containsExactly(DeclineReason.DECLINE_REASON_LOAD);
    }

    private void startCity(Metric metric, int originWorkerCount, int hostWorkerCount) {
        city = CityFixture.builder()
                .addSite(createSite(ORIGIN, originWorkerCount))
                .addSite(createSite(HOST, hostWorkerCount))
                .startCity();
        ModelServerLimits limits = ModelServerLimits.newBuilder()
                .setModel(MODEL)
                .setWeightsMib(100)
                .setMaxTasks(32)
                .build();
        for (String site : List.of(ORIGIN, HOST)) {
            city.listNodes(site).stream().skip(FIRST_WORKER).forEach(node -> {
                servers.add(new Server(metric));
                node.getProcessModel().setModelServers(List.of(limits));
                node.getProcessModel().setLoadSampler(servers.getLast()::takeSamples);
            });
        }
        city.advanceMillis(1000);
        CAMERAS.forEach(id -> city.submitPinnedTask(ORIGIN, createCamera(id), FIRST_WORKER));
        city.advanceMillis(3000);
    }

    private static CitySite createSite(String id, int workerCount) {
        List<MachineGroup> machines = new ArrayList<>(List.of(new MachineGroup(FIRST_WORKER, 0, 0)));
        if (workerCount > 0) {
            machines.add(new MachineGroup(workerCount, 64, 16_384));
        }
        return CitySite.of(id, null, 1000, machines)
                .withPolicy(new SitePolicy(0.9, null, null, null, null, 10.0, null));
    }

    private static TaskSpec.Builder createCamera(String id) {
        return createTask(id).setModel(MODEL).setMemoryMib(100);
    }

    private long countCameras(String site) {
        return CAMERAS.stream()
                .filter(id -> city.listRunningSites(id).contains(site))
                .count();
    }

    private long countMoves() {
        return CAMERAS.stream()
                .mapToLong(id -> city.listExecutions(id).size() - 1)
                .sum();
    }
}
