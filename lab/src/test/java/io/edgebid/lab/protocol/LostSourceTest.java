package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The machine of a move's source dies while the winner prepares, and its site has room on another one. */
class LostSourceTest extends AbstractUpdateTest {
    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void restartThatIsSoonReadyRunsUntilTheWinnerIsPrepared(String site) {
        startUpdate(site, SitePolicy.NONE, 7000);
        // A process takes longer to start than the simulator's.
        FrameCapture starts = city.interceptFrames(
                isFrom(site).and(sent -> sent.frame().getWorkerCommand().getStartsCount() > 0));

        city.getNode(site, WORKER).cutPower();
        city.runUntil(
                () -> !starts.listFrames().isEmpty()
                        || city.listExecutions(TASK).size() > 1,
                4000);
        starts.stopCapture();
        city.advanceMillis(2500);

        assertThat(city.listRunningSites(TASK)).containsExactly(site);
        assertThat(getTask().getReady()).isTrue();
        assertThat(awaitGapMillis(2, 10_000)).isLessThan(MAX_TRANSFER_GAP_MILLIS);
        assertExecutionSites(TASK, site, site, SPARE);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void restartThatMustLoadItsModelDoesNotDelayTheCutoverUntilItsDeadline(String site) {
        startUpdate(site, NO_CACHE, 60_000);

        city.getNode(site, WORKER).cutPower();
        city.advanceMillis(5000);

        assertThat(city.listRunningSites(TASK)).containsExactly(SPARE);
    }

    private void startUpdate(String site, SitePolicy policy, double preparationMillis) {
        CityFixture.Builder builder = CityFixture.builder();
        List<MachineGroup> machines = surroundWithVoters(new MachineGroup(2, 1, 16_384));
        List.of(ORIGIN, HOST)
                .forEach(id ->
                        builder.addSite(CitySite.of(id, null, 1000, machines).withPolicy(policy)));
        startCity(builder.addSite(createColdSite(SPARE)));
        putTask(SubmitTask.newBuilder().setSpec(createCamera()).setHost(site).setMachine(WORKER));
        awaitReady(TASK);
        // The other machine loads the model meanwhile, if it has a cache.
        city.advanceMillis(10_000);
        city.listNodes(SPARE)
                .forEach(node ->
                        node.getProcessModel().setPreparationStalls(() -> Timing.fromMillis(preparationMillis)));
        assertPreparing(
                putTask(SubmitTask.newBuilder()
                        .setSpec(createTask(TASK).setModel("other"))
                        .setHost(SPARE)),
                SPARE);
    }
}
