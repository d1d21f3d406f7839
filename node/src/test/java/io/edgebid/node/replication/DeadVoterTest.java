package io.edgebid.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.lab.disk.MemoryDisk;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restarts at a site of three whose node 0 is dead. */
class DeadVoterTest {
    private SimulatedSite site;

    @BeforeEach
    void startSite() {
        site = new SimulatedSite(1, 3, 64);
        site.commitEntries(10, 0);
        site.runFor(1000);
        site.nodes.get(0).crash();
        site.runFor(2000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void recoversAfterEachOrderlyRestart(int firstNode) {
        for (int node : List.of(firstNode, 3 - firstNode)) {
            site.commitEntries(5, 0);
            stopNode(node);
            site.restartNode(node);
        }

        assertThat(site.awaitLeader().replica.entryCount).isEqualTo(20);
        site.restartNode(0);
        site.runUntil(5000, site::hasAllVoters);
    }

    @Test
    void waitsIfTheStoppedVoterReturnsWithAStaleDisk() {
        MemoryDisk backup = site.nodes.get(2).disk.copyFiles();
        site.commitEntries(5, 0);
        stopNode(2);

        site.restartNode(2, backup);

        assertNoLeader();
    }

    @Test
    void waitsIfTheVoterThatKnewTheFinalPositionHasRestarted() {
        stopNode(2);
        site.restartNode(1);
        site.restartNode(2);

        assertNoLeader();
    }

    @Test
    void recoversWithoutAVoterThatWasDeletedFromTheSite() {
        List<Machine> machines = List.of(Machine.createAbsent(0), new Machine(1, 1, 1), new Machine(2, 1, 1));
        List.of(1, 2).forEach(node -> site.nodes.get(node).log.replaceSite(new Site("site", "", 1000, machines)));
        site.runFor(8000);

        List.of(1, 2).forEach(site::restartNode);

        assertThat(site.awaitLeader().replica.entryCount).isEqualTo(10);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: after a crash, an intact disk cannot be told from a stale one",
            withExceptions = AssertionError.class)
    void recoversAfterAPowerCut() {
        List.of(1, 2).forEach(site::restartNode);

        assertThat(site.awaitLeader().replica.entryCount).isEqualTo(10);
    }

    private void stopNode(int node) {
        AtomicBoolean stopped = new AtomicBoolean();
        site.nodes.get(node).log.stop(() -> stopped.set(true));
        site.runUntil(1000, stopped::get);
        site.runFor(1000);
    }

    private void assertNoLeader() {
        long leadershipCount = site.leadershipCount;
        site.runFor(20_000);
        assertThat(site.leadershipCount).isEqualTo(leadershipCount);
    }
}
