package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskSpecs;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An acknowledged update takes effect once a site has room for it, whatever the old version or an earlier PUT needs. */
class PendingUpdateTest extends AbstractUpdateTest {
    private final TaskSpec.Builder newVersion = createTask(TASK).setModel("new");

    PendingUpdateTest() {
        stateSize = 100;
    }

    @Test
    void versionThatFailedToPrepareStartsIfTheOldOneFitsNowhere() {
        startCity(CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 1, NO_CACHE))
                .addSite(createSiteWithPolicy(HOST, 2, NO_CACHE))
                .addSite(createSiteWithPolicy(SPARE, 1, NO_CACHE)));
        assertPlaced(submitToHost(ORIGIN, createTask(TASK).setAcceleratorSlots(2), HOST), HOST);
        awaitReady(TASK);
        List.of(ORIGIN, SPARE).forEach(site -> failPreparations(site, 100));
        assertThat(putTask(newVersion).getPreparing()).isTrue();
        city.advanceMillis(1000);

        city.listNodes(HOST).forEach(SimulatedNode::kill);
        city.advanceMillis(12_000);

        assertUpdated();
        restartSite(HOST);
    }

    @ParameterizedTest
    @CsvSource({"new, 1024", "detector, 1024", "detector, 1000"})
    void roomThatFitsBothVersionsRestartsTheOldOne(String newModel, int newMemoryMib) {
        assertOldVersionRestarts(ORIGIN, newModel, newMemoryMib, 6, 570, 2000);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, SPARE})
    void roomThatIsFreedSteadilyRestartsTheOldVersion(String site) {
        assertOldVersionRestarts(site, "new", 1024, 16, 100, 15_000);
    }

    @Test
    void versionThatFailedToPrepareStartsAtASiteThatIsTooFarForTheOldOne() {
        startCity(CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithPolicy(HOST, 1, NO_CACHE))
                .addSite(createSiteWithPolicy(SPARE, 1, NO_CACHE))
                .addLink(ORIGIN, SPARE, 60));
        assertPlaced(submitToHost(ORIGIN, createTask(TASK).setLatencyLimitMs(40), HOST), HOST);
        awaitReady(TASK);
        failPreparations(SPARE, 100);
        assertThat(putTask(newVersion.setLatencyLimitMs(200)).getPreparing()).isTrue();
        city.advanceMillis(1000);

        city.getNode(HOST, 3).kill();
        city.advanceMillis(12_000);

        assertUpdated();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldVersionRestartsIfThePendingOneFitsNowhere(boolean wholeSite) {
        startCity(CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 1, NO_CACHE))
                .addSite(createSiteWithPolicy(HOST, 3, NO_CACHE)));
        assertPlaced(submitToHost(ORIGIN, createTask(TASK), HOST), HOST);
        awaitReady(TASK);
        assertThat(putTask(newVersion.setAcceleratorSlots(2)).getPreparing()).isTrue();

        (wholeSite ? city.listNodes(HOST) : List.of(city.getNode(HOST, WORKER))).forEach(SimulatedNode::kill);
        city.advanceMillis(6000);

        assertRunningAt(TASK, ORIGIN);
        assertThat(getTask().getDelayedMove()).isEqualTo(MoveCause.MOVE_CAUSE_UPDATE);
        restartSite(HOST);
        city.advanceMillis(15_000);
        assertUpdated();
    }

    @Test
    void repeatedUpdateNamesNoSiteThatCannotRunIt() {
        startCity(CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 1, NO_CACHE))
                .addSite(createSiteWithPolicy(HOST, 3, NO_CACHE)));
        submitToHost(ORIGIN, createTask(TASK), HOST);
        awaitReady(TASK);
        putTask(newVersion.setAcceleratorSlots(2));
        city.listNodes(HOST).forEach(SimulatedNode::kill);
        city.advanceMillis(6000);

        Answer answer = putTask(newVersion);
        restartSite(HOST);
        city.advanceMillis(15_000);

        assertThat(answer.getSite()).isNotEqualTo(ORIGIN);
        assertThat(answer.getReason()).isEqualTo(RefusalReason.REFUSAL_REASON_TASK_BUSY);
        assertUpdated();
    }

    /** The origin has room for either version, but not for both. */
    @Test
    void recoveryPrefersThePendingVersion() {
        startCity(CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 1, NO_CACHE))
                .addSite(createSiteWithPolicy(HOST, 2, NO_CACHE)));
        assertPlaced(submitToHost(ORIGIN, createTask(TASK), HOST), HOST);
        assertPlaced(city.submitTask(ORIGIN, createTask("filler")), ORIGIN);
        awaitReady(TASK);
        assertThat(putTask(newVersion).getPreparing()).isTrue();
        city.listNodes(HOST).forEach(SimulatedNode::kill);
        city.advanceMillis(8200);

        city.cancelTask(ORIGIN, "filler");
        city.advanceMillis(5000);

        assertUpdated();
        restartSite(HOST);
    }

    /** Each site is its own district. The new version fits only the host, which is lost. */
    @ParameterizedTest
    @CsvSource({"'',host,", "'',host spare,spare", "origin host spare,host spare,spare", "origin,host,"})
    void oldVersionRestartsOnlyInADistrictThatBothAllow(
            String oldDistricts, String newDistricts, @Nullable String expectedSite) {
        startCity(CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 1, NO_CACHE))
                .addSite(createSiteWithPolicy(HOST, 3, NO_CACHE))
                .addSite(createSiteWithPolicy(SPARE, 1, NO_CACHE)));
        TaskSpec.Builder oldVersion = createTask(TASK);
        if (!oldDistricts.isEmpty()) {
            oldVersion.addAllAllowedDistricts(List.of(oldDistricts.split(" ")));
        }
        String source = oldDistricts.equals(ORIGIN) ? ORIGIN : HOST;
        assertPlaced(submitToHost(ORIGIN, oldVersion, source), source);
        awaitReady(TASK);
        newVersion.setAcceleratorSlots(2).addAllAllowedDistricts(List.of(newDistricts.split(" ")));
        assertThat(putTask(newVersion).getPreparing()).isTrue();

        city.getNode(HOST, 3).kill();
        city.getNode(source, 3).kill();
        city.advanceMillis(8000);
        if (source.equals(ORIGIN)) {
            city.getNode(ORIGIN, 3).restart(DiskState.INTACT);
        }
        city.advanceMillis(8000);

        assertThat(city.listRunningSites(TASK))
                .isEqualTo(Stream.ofNullable(expectedSite).toList());
        city.getNode(HOST, 3).restart(DiskState.INTACT);
        city.advanceMillis(15_000);
        assertUpdated();
    }

    @Test
    void failedUpdateToAnotherDistrictLeavesTheOldVersionItsOwn() {
        startReadyTaskAt(HOST, createTask(TASK).addAllowedDistricts(HOST).addAllowedDistricts(ORIGIN));
        failPreparations(SPARE, 100);
        assertThat(putTask(newVersion.addAllowedDistricts(SPARE)).getPreparing())
                .isTrue();
        city.advanceMillis(1000);

        city.getNode(HOST, 3).kill();
        city.advanceMillis(12_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        assertThat(getTask().getSpec().getModel()).isEqualTo(createTask(TASK).getModel());
    }

    /** The old version allows every district, and fits the spare site only if its latency limit is 200 ms. */
    @ParameterizedTest
    @CsvSource({"40, origin", "200, spare"})
    void oldVersionLeavesTheDistrictsOfAFailedUpdateOnlyIfItFitsNoSiteThere(int latencyLimitMs, String expectedSite) {
        startCity(CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 1, NO_CACHE))
                .addSite(createSiteWithPolicy(HOST, 1, NO_CACHE))
                .addSite(createSiteWithPolicy(SPARE, 2, NO_CACHE))
                .addLink(ORIGIN, SPARE, 60));
        assertPlaced(submitToHost(ORIGIN, createTask(TASK).setLatencyLimitMs(latencyLimitMs), HOST), HOST);
        awaitReady(TASK);
        failPreparations(SPARE, 100);
        assertThat(putTask(newVersion.setLatencyLimitMs(200).addAllowedDistricts(SPARE))
                        .getPreparing())
                .isTrue();
        city.advanceMillis(1000);

        city.getNode(HOST, WORKER).kill();
        city.advanceMillis(12_000);

        assertExecutionSites(TASK, HOST, expectedSite);
        assertThat(getTask().getSpec().getModel()).isEqualTo(createTask(TASK).getModel());
    }

    @Test
    void shutdownOfTheWinnersMachineIsNoFailureOfTheVersion() {
        startCity(CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 1, NO_CACHE))
                .addSite(createSiteWithPolicy(HOST, 1, NO_CACHE)));
        assertPlaced(submitToHost(ORIGIN, createTask(TASK), HOST), HOST);
        awaitReady(TASK);
        assertThat(putTask(newVersion.setMemoryMib(12_288)).getPreparing()).isTrue();
        shutDown(city.getNode(ORIGIN, WORKER));
        city.listNodes(HOST).forEach(SimulatedNode::kill);
        city.advanceMillis(8000);

        restartSite(ORIGIN);
        city.advanceMillis(15_000);

        assertUpdated();
        restartSite(HOST);
    }

    /** The only bidder is so far away that the source returns the task before the award arrives. */
    @Test
    void failedVersionDoesNotStartIfItsSourceIsLostDuringItsNegotiation() {
        startCity(CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithPolicy(HOST, 1, NO_CACHE))
                .addSite(createSiteWithPolicy(SPARE, 1, NO_CACHE))
                .addLink(ORIGIN, SPARE, 150));
        assertPlaced(submitToHost(ORIGIN, createTask(TASK).setLatencyLimitMs(300), HOST), HOST);
        awaitReady(TASK);
        failPreparations(SPARE, 100);
        assertThat(putTask(newVersion.setLatencyLimitMs(300).setMemoryMib(12_288))
                        .getPreparing())
                .isTrue();
        city.advanceMillis(3000);
        city.recordFrames(isTo(SPARE).and(hasMessage(SiteMessage::hasAnnouncement)))
                .awaitFrame();

        city.getNode(HOST, WORKER).shutDown(0);
        city.advanceMillis(10_000);

        assertRunningAt(TASK, SPARE);
        assertThat(getTask().getDelayedMove()).isEqualTo(MoveCause.MOVE_CAUSE_UPDATE);
    }

    private void assertOldVersionRestarts(
            String site, String newModel, int newMemoryMib, int taskCount, int intervalMillis, int settlingMillis) {
        List<String> ids = createIds(TASK, taskCount);
        CityFixture.Builder builder = CityFixture.builder()
                .addSite(createSiteWithPolicy(site, taskCount, NO_CACHE))
                .addSite(createSiteWithPolicy(HOST, taskCount, NO_CACHE));
        startCity(site.equals(ORIGIN) ? builder : builder.addSite(ORIGIN, 3, 0));
        ids.forEach(id -> assertPlaced(submitToHost(ORIGIN, createTask(id), HOST), HOST));
        city.advanceMillis(5000);
        failPreparations(site, 100);
        for (String id : ids) {
            Answer answer = putTask(
                    createTask(id).setModel(newModel).setMemoryMib(newMemoryMib).setParameters("broken"));
            assertThat(answer.getPreparing()).isTrue();
        }
        city.advanceMillis(1000);
        for (int index = 0; index < ids.size(); index++) {
            TaskSpec.Builder filler = createTask("filler-" + index).setLatencyLimitMs(5);
            while (city.submitTask(site, filler).getOutcome() != Outcome.OUTCOME_PLACED) {
                city.advanceMillis(50);
            }
        }
        // A model that is loaded would otherwise be prepared before its failure.
        city.getNode(site, 3).getProcessModel().setPreparationStalls(() -> Timing.fromMillis(1000));
        city.getNode(HOST, 3).kill();
        city.advanceMillis(8000);

        for (int index = 0; index < ids.size(); index++) {
            city.cancelTask(site, "filler-" + index);
            city.advanceMillis(intervalMillis);
        }
        city.advanceMillis(settlingMillis);

        for (String id : ids) {
            assertRunningAt(id, site);
            assertThat(city.getTask(ORIGIN, id).getDelayedMove()).isEqualTo(MoveCause.MOVE_CAUSE_UPDATE);
        }
    }

    @Test
    void latencyMoveThatFindsNoSiteDoesNotHideAnUpdate() {
        startReadyTaskAt(HOST, createTask(TASK));
        city.submitTask(ORIGIN, createTask("filler").setAcceleratorSlots(2));
        List.of(HOST, SPARE).forEach(site -> failPreparations(site, 100));
        assertThat(putTask(newVersion.setLatencyLimitMs(300)).getPreparing()).isTrue();
        List.of(HOST, SPARE).forEach(site -> city.setRoundTrip(ORIGIN, site, 120));
        city.advanceMillis(15_000);

        List.of(HOST, SPARE)
                .forEach(site -> city.listNodes(site)
                        .forEach(node -> node.getProcessModel().setPreparationFailures(_ -> Long.MAX_VALUE)));
        city.advanceMillis(80_000);

        assertUpdated();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5000})
    void putWithoutAHostLiftsTheHostOfAPendingUpdate(int putDelayMillis) {
        startPinnedUpdate();
        city.advanceMillis(putDelayMillis);

        assertThat(putTask(newVersion).getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
        city.advanceMillis(15_000);

        assertUpdated();
        restartSite(HOST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updateThatOnlyChangesItsHostRemembersThatItFailedToPrepare(boolean pinned) {
        startReadyTaskAt(HOST, createTask(TASK));
        List.of(ORIGIN, HOST, SPARE).forEach(site -> failPreparations(site, 100));
        assertPreparing(putTask(SubmitTask.newBuilder().setSpec(newVersion).setHost(SPARE)), SPARE);
        city.advanceMillis(1000);
        List.of(ORIGIN, SPARE).forEach(site -> failPreparations(site, 20_000));
        stallPreparations(30_000);
        SubmitTask.Builder repeat = SubmitTask.newBuilder().setSpec(newVersion);
        assertPreparing(putTask(pinned ? repeat.setHost(ORIGIN) : repeat), ORIGIN);

        city.getNode(HOST, WORKER).kill();
        city.advanceMillis(8000);

        assertThat(city.listRunningSites(TASK)).hasSize(1);
        assertThat(getTask().getSpec().getModel()).isEqualTo(createTask(TASK).getModel());
        // The final check would take the stalled preparation for a leak.
        city.cancelTask(ORIGIN, TASK);
    }

    @Test
    void diffListsTheHostOfAnUpdateThatAFaultDelays() {
        startPinnedUpdate();
        assertThat(listChangedFields()).isEmpty();

        city.advanceMillis(5000);

        assertThat(listChangedFields()).containsExactly("host");
        restartSite(HOST);
        city.advanceMillis(15_000);
    }

    /** Its recovery need not wait for the host, but the move there stays pending. */
    @Test
    void pinnedUpdateEndsAtItsHostAfterTheTaskHasRecoveredElsewhere() {
        startReadyTaskAt(SPARE, createTask(TASK));
        assertThat(putTask(SubmitTask.newBuilder().setSpec(newVersion).setHost(HOST))
                        .getPreparing())
                .isTrue();
        List.of(HOST, SPARE).forEach(site -> city.listNodes(site).forEach(SimulatedNode::kill));
        city.advanceMillis(5000);
        restartSite(SPARE);
        city.advanceMillis(15_000);
        assertThat(city.listRunningSites(TASK)).hasSize(1);

        restartSite(HOST);
        city.advanceMillis(40_000);

        assertUpdated();
        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
    }

    private void startPinnedUpdate() {
        startReadyTaskAt(ORIGIN, createTask(TASK));
        assertThat(putTask(SubmitTask.newBuilder().setSpec(newVersion).setHost(HOST))
                        .getPreparing())
                .isTrue();
        city.listNodes(HOST).forEach(SimulatedNode::kill);
    }

    private List<String> listChangedFields() {
        return city.callSite(
                        ORIGIN,
                        ClientRequest.newBuilder()
                                .setDiffTasks(TaskSpecs.newBuilder().addTasks(newVersion)))
                .getDiffs()
                .getTasks(0)
                .getFieldsList();
    }

    private void assertUpdated() {
        assertThat(getTask().getSpec().getModel()).isEqualTo(newVersion.getModel());
        assertThat(getTask().getReady()).isTrue();
        assertThat(getTask().hasDelayedMove()).isFalse();
    }
}
