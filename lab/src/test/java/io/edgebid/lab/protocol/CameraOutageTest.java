package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tasks fail wherever they run while their cameras are offline. Afterwards the city works as before. */
class CameraOutageTest extends AbstractProtocolTest {
    private static final List<String> SITES = List.of(ORIGIN, HOST, SPARE);
    private static final List<String> CAMERAS = createIds(TASK, 8);
    private static final int SLOTS_PER_SITE = 16;
    private static final SitePolicy RETURNING = new SitePolicy(0.9, 0.8, null, null, null, 5.0, null);

    private final Set<String> offlineCameras = new HashSet<>();

    @ParameterizedTest
    @CsvSource({"3, 8", "20, 3", "60, 8"})
    void recallsDrainsAndRecoveriesWorkAtOnce(int outageS, int cameraCount) {
        startCameras(SitePolicy.NONE);
        runOutage(CAMERAS.subList(0, cameraCount), outageS);

        CAMERAS.forEach(id -> awaitMove(city.recallTask(ORIGIN, id), ORIGIN));
        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(12_000);
        assertThat(city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder()).getRemainingTaskCount())
                .isZero();
        city.listNodes(HOST).forEach(SimulatedNode::kill);
        city.advanceMillis(7000);

        CAMERAS.forEach(id -> assertRunningAt(id, SPARE));
    }

    @ParameterizedTest
    @CsvSource({"5, 2", "15, 8", "60, 8", "200, 4"})
    void tasksReturnOnceTheyWork(int outageS, int cameraCount) {
        startCameras(RETURNING);
        runOutage(CAMERAS.subList(0, cameraCount), outageS);

        city.advanceMillis(8000);

        CAMERAS.forEach(id -> assertRunningAt(id, ORIGIN));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 4", "3, 9"})
    void rollingOutagesQuarantineNothing(long seed, int maxOutageS) {
        startCameras(SitePolicy.NONE);
        SplittableRandom random = new SplittableRandom(seed);

        for (int index = 0; index < CAMERAS.size(); index += 2) {
            runOutage(CAMERAS.subList(index, index + 2), random.nextInt(maxOutageS) + 1);
            city.advanceMillis(6000);
            SITES.forEach(this::assertNoQuarantine);
        }

        assertThat(awaitAnswers(startSubmissions(ORIGIN, "new", SITES.size() * SLOTS_PER_SITE - CAMERAS.size())))
                .extracting(Answer::getOutcome)
                .containsOnly(OUTCOME_PLACED);
    }

    @Test
    void shedsDuringAnOutageDoNotLengthenThePenalty() {
        // HOST sheds the camera whenever a failure has moved it there.
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 2, new SitePolicy(0.9, 0.8, null, null, null, 1.0, null)))
                .addSite(createSiteWithPolicy(HOST, 1, new SitePolicy(0.5, null, null, null, null, null, null)))
                .addSite(SPARE, 12, 1)
                .startCity();
        injectOutages();
        placeTasks(ORIGIN, TASK, 1, ORIGIN);
        runOutage(CAMERAS.subList(0, 1), 200);

        city.advanceMillis(8000);

        assertRunningAt(CAMERAS.getFirst(), ORIGIN);
    }

    private void startCameras(SitePolicy policy) {
        CityFixture.Builder builder = CityFixture.builder();
        List<MachineGroup> machines = List.of(new MachineGroup(4, SLOTS_PER_SITE / 4, 16_384));
        builder.addSite(CitySite.of(ORIGIN, null, 1000, machines).withPolicy(policy));
        city = builder.addSite(CitySite.of(HOST, null, 1000, machines))
                .addSite(CitySite.of(SPARE, null, 1000, machines))
                .startCity();
        injectOutages();
        placeTasks(ORIGIN, TASK, CAMERAS.size(), ORIGIN);
        city.advanceMillis(10_000);
    }

    private void injectOutages() {
        city.getSimulation()
                .listNodes()
                .forEach(node -> node.getProcessModel().setSourceOutage(spec -> offlineCameras.contains(spec.getId())));
    }

    /** Returns once every camera is ready again. */
    private void runOutage(List<String> cameras, int durationS) {
        offlineCameras.addAll(cameras);
        city.advanceMillis(1000.0 * durationS);
        offlineCameras.clear();
        while (city.getSite(ORIGIN).getFailingTaskCount() > 0) {
            assertThat(city.getTimeMillis()).isLessThan(1000.0 * durationS + 120_000);
            city.advanceMillis(500);
        }
    }
}
