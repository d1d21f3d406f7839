package io.edgebid.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Rule;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The end of a benchmark on several hosts, each of which has one node of every site. */
class CityShutdownTest extends AbstractProtocolTest {
    /** After the shortest interval the quorum ends before any task has moved. */
    @ParameterizedTest
    @CsvSource({"5, false", "50, true", "500, true", "5000, true"})
    void onlyALedgerThatWasCopiedBeforeTheShutdownLacksACommitment(int hostIntervalMillis, boolean tasksMove) {
        List<String> sites = List.of(ORIGIN, HOST, SPARE);
        city = CityFixture.builder()
                .addSite(ORIGIN, 6, 4)
                .addSite(HOST, 6, 4)
                .addSite(SPARE, 6, 4)
                .startCity();
        sites.forEach(site -> placeTasks(site, site, 10, site));
        city.advanceMillis(5000);
        Map<String, List<LedgerLine>> earlyLedgers =
                city.getSimulation().createRecord(List.of()).ledgers();

        for (int host = 0; host < 6; host++) {
            for (String site : sites) {
                city.getNode(site, host).shutDown();
            }
            city.advanceMillis(hostIntervalMillis);
        }
        city.runUntil(() -> city.getSimulation().listNodes().stream().noneMatch(SimulatedNode::isAlive), 150_000);

        city.assertSafety();
        RunRecord record = city.getSimulation().createRecord(List.of());
        assertThat(Checker.findViolations(new RunRecord(
                        record.city(),
                        record.metadata(),
                        record.history(),
                        record.executionLogs(),
                        earlyLedgers,
                        Map.of())))
                .extracting(Violation::rule)
                .filteredOn(Rule::isSafety)
                .containsOnly(tasksMove ? new Rule[] {Rule.EXECUTION_WITHOUT_COMMITMENT} : new Rule[0]);
    }
}
