package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Directory;
import io.edgebid.lab.simulation.SimulatedNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a directory omits may have been deleted, or may be listed only in a newer one. */
class OutdatedDirectoryTest extends AbstractRepairTest {
    @Test
    void restoredOriginEndsTheLeaseOfAHostThatItsDirectoryLacks() throws IOException {
        startCity(WITNESS);

        restoreWithoutSites(HOST);

        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN);
    }

    /** Those two could renew each other's leases. */
    @Test
    void restoredOriginWaitsForItsFilesIfItsDirectoryLacksTwoSites() throws IOException {
        startCity(WITNESS, "second", "third");

        restoreWithoutSites(HOST, "second");

        assertExecutionsInTurn(ORIGIN, HOST);
        assertThat(requestSiteView(ORIGIN).getError().getDetail()).contains("current files", HOST, "second");
        replaceDirectory(List.of(), ORIGIN);
        city.advanceMillis(15_000);
        assertExecutionsInTurn(ORIGIN, HOST, ORIGIN);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: only a site that it knows can tell a restored origin what its directory lacks",
            withExceptions = AssertionError.class)
    void restoredOriginThatKnowsNoOtherSiteStartsNothingBesideATaskThatHasMoved() throws IOException {
        startCity(WITNESS);

        restoreWithoutSites(HOST, WITNESS);

        assertThat(city.listRunningSites(TASK)).hasSize(1);
    }

    /** The host still lists them. One such site delays nothing, and two only until the host has its files. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void deletedSitesDoNotBlockARestore(int deletedCount) throws IOException {
        startCity("first", "second");
        List<String> deletedSites = List.of("first", "second").subList(0, deletedCount);
        city.submitTask(ORIGIN, createTask(TASK));
        backUpSite(ORIGIN);
        deletedSites.forEach(this::stopSite);

        restoreSite(ORIGIN);
        replaceDirectory(deletedSites, ORIGIN);
        if (deletedCount > 1) {
            city.advanceMillis(8000);
            replaceDirectory(deletedSites, HOST);
        }
        city.advanceMillis(8000);

        assertExecutionsInTurn(ORIGIN, ORIGIN);
    }

    @Test
    void restoredOriginWaitsForAHostAndWitnessThatOnlyItsLedgerNames() throws IOException {
        restoreWithoutHostAndWitness(/* stopped= */ false);

        assertExecutionsInTurn(HOST);
    }

    @Test
    void removingADeletedHostAgainRestartsItsTasksAfterARestore() throws IOException {
        restoreWithoutHostAndWitness(/* stopped= */ true);

        removeSite(HOST, ORIGIN);
        city.advanceMillis(4000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: an origin cannot tell deleted sites from those that its outdated files lack",
            withExceptions = AssertionError.class)
    void restoreRestartsTheTasksOfADeletedHostAndWitness() throws IOException {
        restoreWithoutHostAndWitness(/* stopped= */ true);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    private void restoreWithoutHostAndWitness(boolean stopped) throws IOException {
        startCity(WITNESS);
        submitToHost();
        backUpSite(ORIGIN);
        if (stopped) {
            List.of(HOST, WITNESS).forEach(site -> city.listNodes(site).forEach(SimulatedNode::cutPower));
        }
        city.partitionSites(ORIGIN);
        restoreSite(ORIGIN);
        replaceDirectory(List.of(HOST, WITNESS), ORIGIN);
        city.advanceMillis(30_000);
    }

    private void restoreWithoutSites(String... omittedSites) throws IOException {
        city.submitTask(ORIGIN, createTask(TASK));
        backUpSite(ORIGIN);
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(4000);
        restoreSite(ORIGIN);
        replaceDirectory(List.of(omittedSites), ORIGIN);
        city.advanceMillis(20_000);
    }

    @Test
    void restoredOriginRestartsATaskWhoseHostWasDeleted() throws IOException {
        startCity(WITNESS);
        submitToHost();
        backUpSite(ORIGIN);
        stopSite(HOST);
        stopSite(ORIGIN);
        restoreSite(ORIGIN);

        deleteSite(HOST, ORIGIN, WITNESS);
        city.advanceMillis(15_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
    }

    @Test
    void originThatMissedAnAddedWitnessWaitsForIt() {
        startCity(WITNESS);
        submitToHost();
        city.cutLink(ORIGIN, HOST);
        city.advanceMillis(1000);

        deleteSite(WITNESS, ORIGIN);
        city.advanceMillis(30_000);

        assertExecutionsInTurn(HOST);
    }

    @Test
    void removingADeletedWitnessRestartsTheTasksOfADeadHost() {
        startCity(WITNESS);
        submitToHost();
        List.of(WITNESS, HOST).forEach(site -> city.listNodes(site).forEach(SimulatedNode::cutPower));
        deleteSite(WITNESS, ORIGIN);
        city.advanceMillis(8000);

        removeSite(WITNESS, ORIGIN);
        city.advanceMillis(8000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    @Test
    void deletingARemovedWitnessRestartsTheTasksOfADeadHost() {
        startCity(WITNESS);
        submitToHost();
        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        stopSite(WITNESS);
        removeSite(WITNESS, ORIGIN);

        deleteSite(WITNESS, ORIGIN);
        city.advanceMillis(15_000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    @Test
    void removalOfAWitnessThatIsHeardAgainNoLongerCounts() {
        startCity(WITNESS);
        submitToHost();
        city.cutLink(ORIGIN, WITNESS);
        city.advanceMillis(8000);
        city.cutLink(ORIGIN, HOST);
        city.advanceMillis(3000);
        removeSite(WITNESS, ORIGIN);
        city.healCuts();
        city.cutLink(ORIGIN, HOST);
        city.advanceMillis(1000);

        deleteSite(WITNESS, ORIGIN);
        city.advanceMillis(30_000);

        assertExecutionsInTurn(HOST);
    }

    /** The host was down while the origin was removed and deleted. */
    @Test
    void removingADeletedOriginFreesWhatItsHostKeeps() {
        startCity(WITNESS);
        submitToHost();
        stopSite(ORIGIN);
        deleteSite(ORIGIN, HOST);
        city.advanceMillis(8000);
        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);

        removeSite(ORIGIN, HOST);
        city.advanceMillis(2000);

        assertThat(city.listRunningSites(TASK)).isEmpty();
        assertThat(city.getSite(HOST).getCommitted().getAcceleratorSlots()).isZero();
    }

    @Test
    void leaseOfASmallCityGetsThreeWitnessesOnceTheCityHasGrown() {
        startCity(WITNESS, "second", "third");
        replaceDirectory(List.of("second", "third"), ORIGIN);
        city.advanceMillis(5000);
        submitToHost();
        replaceDirectory(List.of(), ORIGIN);
        city.advanceMillis(5000);

        List.of(HOST, WITNESS).forEach(site -> city.listNodes(site).forEach(SimulatedNode::cutPower));
        city.advanceMillis(6000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    private void deleteSite(String deletedSite, String... informedSites) {
        replaceDirectory(List.of(deletedSite), informedSites);
    }

    private void replaceDirectory(List<String> omittedSites, String... informedSites) {
        Directory directory = new Directory(city.getSimulation().getDirectory().getSites().stream()
                .filter(site -> !omittedSites.contains(site.id()))
                .toList());
        for (String site : informedSites) {
            city.listNodes(site).forEach(node -> node.replaceDirectory(directory));
        }
    }
}
