package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Formats;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lease keeps a task at one site while its witnesses are removed, restored and lost. */
class WitnessRepairTest extends AbstractRepairTest {
    /** With a cut at once, the host does not learn that its witness was removed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void removedWitnessThatReturnsRenewsNothing(int cutDelayMillis) {
        startCity(WITNESS);
        submitToHost();
        stopSite(WITNESS);
        removeSite(WITNESS, ORIGIN, HOST);
        city.advanceMillis(cutDelayMillis);
        city.cutLink(ORIGIN, HOST);
        city.advanceMillis(15_000);

        restartSite(WITNESS);
        city.advanceMillis(30_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        assertExecutionsInTurn(city.listExecutions(TASK).stream()
                .map(execution -> execution.fencingToken() < 20_000 ? HOST : ORIGIN)
                .toArray(String[]::new));
    }

    @Test
    void originAndHostAgreeAfterTwoOfThreeWitnessesWereRestored() throws IOException {
        startCity("first", "second", "third");
        submitToHost();
        for (String witness : List.of("first", "second")) {
            backUpSite(witness);
            stopSite(witness);
            removeSite(witness, ORIGIN, HOST);
            restoreSite(witness);
            city.advanceMillis(15_000);
        }

        city.cutLink(ORIGIN, HOST);
        city.advanceMillis(30_000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    /** Each of them fails in turn, so each must be one of three witnesses again. */
    @Test
    void restoredSitesAreWitnessesAgain() throws IOException {
        startCity("first", "second", "third");
        submitToHost();
        backUpSite("first");
        stopSite("first");
        removeSite("first", ORIGIN, HOST);
        restoreSite("first");
        city.advanceMillis(15_000);

        for (String witness : List.of("first", "second", "third")) {
            city.partitionSites(ORIGIN);
            city.partitionSites(witness);
            city.advanceMillis(8000);
            city.healCuts();
            city.advanceMillis(5000);
        }

        assertExecutionsInTurn(HOST);
    }

    @Test
    void restoredWitnessRenewsNoLeaseThatItHadRevoked() throws IOException {
        startCity(WITNESS);
        submitToHost();
        backUpSite(WITNESS);
        revokeLease();

        restoreSite(WITNESS);
        city.advanceMillis(20_000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    @ParameterizedTest
    @EnumSource(names = {"EMPTY", "STALE"})
    void witnessThatLostItsDisksRenewsNoLeaseThatItHadRevoked(DiskState diskState) {
        startCity(WITNESS);
        submitToHost();
        takeSnapshot(WITNESS);
        revokeLease();

        restartSite(WITNESS, diskState);
        city.advanceMillis(20_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        assertExecutionsInTurn(HOST, ORIGIN);
    }

    @ParameterizedTest
    @EnumSource(names = {"EMPTY", "STALE"})
    void witnessThatLostItsDisksInAnUpgradeRenewsNoLeaseThatItHadRevoked(DiskState diskState) {
        submitBesideAnOldWitness();
        takeSnapshot(WITNESS);
        revokeLease();

        city.upgradeSite(WITNESS);
        restartSite(WITNESS, diskState);
        city.advanceMillis(20_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        assertExecutionsInTurn(HOST, ORIGIN);
    }

    @Test
    void restartedWitnessRenewsALeaseThroughFailoversOfTheOriginAndTheHost() {
        startCity(WITNESS);
        submitToHost();
        restartSite(WITNESS);
        city.advanceMillis(3000);
        city.cutLink(ORIGIN, WITNESS);
        city.getLeader(ORIGIN).cutPower();
        city.advanceMillis(3000);

        stopSite(ORIGIN);
        city.getLeader(HOST).pause();
        city.advanceMillis(1000);
        city.listNodes(HOST).forEach(SimulatedNode::resume);
        city.advanceMillis(15_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
        assertExecutionsInTurn(HOST);
    }

    @Test
    void upgradedWitnessRenewsTheLeaseOfAnOriginThatIsDown() {
        stopOriginBesideAnOldWitness();

        city.upgradeSite(WITNESS);
        city.advanceMillis(15_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
        assertExecutionsInTurn(HOST);
    }

    /** It may have lost a revocation. */
    @Test
    void upgradedWitnessStopsRenewingThatLeaseOnceItIsRestored() throws IOException {
        stopOriginBesideAnOldWitness();
        city.upgradeSite(WITNESS);
        backUpSite(WITNESS);

        restoreSite(WITNESS);
        city.advanceMillis(15_000);

        assertThat(city.listRunningSites(TASK)).isEmpty();
    }

    private void stopOriginBesideAnOldWitness() {
        submitBesideAnOldWitness();
        stopSite(ORIGIN);
    }

    private void submitBesideAnOldWitness() {
        city = CityFixture.builder()
                .addSites(ORIGIN, HOST)
                .addSite(WITNESS, 3, 0)
                .limitLedgerFormat(WITNESS, Formats.RELEASE_0_5)
                .startCity();
        submitToHost();
    }

    @Test
    void restoredWitnessRenewsAConfirmedLeaseThroughItsOwnFailover() throws IOException {
        startCity(WITNESS);
        submitToHost();
        backUpSite(WITNESS);
        stopSite(WITNESS);
        restoreSite(WITNESS);
        city.advanceMillis(15_000);

        stopSite(ORIGIN);
        city.getLeader(WITNESS).cutPower();
        city.advanceMillis(15_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
        assertExecutionsInTurn(HOST);
    }

    @Test
    void removedHostThatReturnsGetsNoLeaseFromAWitness() {
        startCity(WITNESS);
        submitToHost();
        city.listNodes(WITNESS).forEach(SimulatedNode::cutPower);
        stopSite(HOST);
        removeSite(HOST, ORIGIN);

        restartSite(WITNESS);
        city.advanceMillis(10_000);
        city.cutLink(ORIGIN, HOST);
        restartSite(HOST);
        city.advanceMillis(15_000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    @Test
    void hostIsUsedAgainThoughItsWitnessDiedDuringTheRevocation() {
        startCity(WITNESS);
        submitToHost();
        city.interceptFrames(hasMessage(message -> message.getWitnessRequest().getRevoke()));
        city.cutLink(ORIGIN, HOST);
        city.advanceMillis(12_000);
        stopSite(WITNESS);
        city.healCuts();
        city.advanceMillis(15_000);

        assertThat(city.offloadTask(ORIGIN, TASK).getSite()).isEqualTo(HOST);
        city.advanceMillis(5000);
        assertExecutionsInTurn(HOST, ORIGIN, HOST);
    }

    /** Returns as the task restarts, while the host still has its reservation. */
    private void revokeLease() {
        city.cutLink(ORIGIN, HOST);
        for (int count = 0; count < 100 && city.listExecutions(TASK).size() < 2; count++) {
            city.advanceMillis(200);
        }
    }
}
