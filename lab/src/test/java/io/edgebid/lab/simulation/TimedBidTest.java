package io.edgebid.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Chats leave site a for machines that prefill 2,000 tokens a second. Any one of those has room for all of them. */
class TimedBidTest {
    private static final String SITE = """
            {"id": "%s", "uplink_mbps": 1000, "machines": [
              {"count": 3, "accelerator_slots": 64, "memory_mib": 90000, "prefill_tokens_per_s": %d}]}""";
    private static final String SHED = """
            {"at_ms": 0, "op": "shed", "site": "a", "task_count": %d}
            """;
    private static final int TOKENS_PER_SECOND = 2000;
    private static final double MAX_GAP_MS = 100;

    @TempDir
    Path directory;

    private final StringBuilder workload = new StringBuilder();
    private int winnerTokensPerSecond = TOKENS_PER_SECOND;
    private RunIndex run;

    @Test
    void shedSpreadsOverTheMachinesAndEachRestoresInTurn() throws IOException {
        addChats("chat", 15, 2000);
        workload.append(SHED.formatted(15));

        simulateCity("b");

        assertThat(countTargets(Execution::machine).values()).containsExactly(5L, 5L, 5L);
        assertThat(listGapsMs()).hasSize(15).allMatch(gapMs -> gapMs < MAX_GAP_MS);
        // Restores that shared a machine would all end after 5 s.
        List<Double> moveSeconds = listMoveSeconds();
        assertThat(moveSeconds.get(2)).isLessThan(1.2);
        // The next restore on a machine begins 0.2 s after the previous task's start.
        assertThat(moveSeconds.get(3) - moveSeconds.getFirst()).isBetween(1.2, 1.4);
    }

    @Test
    void shedPassesOverTheChatsThatWouldNotBeReadyInTime() throws IOException {
        addChats("chat", 16, 4096);
        workload.append(SHED.formatted(16));

        simulateCity("b");

        // A fourth chat on a machine would be ready after 9.4 s.
        assertThat(listOffloads().stream().filter(line -> line.answer().isRefused()))
                .hasSize(7)
                .allMatch(line -> "preparation_too_slow".equals(line.answer().reason()));
        assertThat(listGapsMs()).hasSize(9).allMatch(gapMs -> gapMs < MAX_GAP_MS);
        assertThat(listMoveSeconds().getLast()).isLessThan(9);
    }

    @Test
    void shedChoosesTheChatsThatCostTheLeast() throws IOException {
        addChats("long", 3, 8000);
        addChats("short", 3, 500);
        addChats("longer", 3, 9000);
        workload.append(SHED.formatted(3));

        simulateCity("b");

        assertThat(listOffloads())
                .extracting(line -> ((Offload) line.event()).task())
                .containsExactlyInAnyOrder("short-0", "short-1", "short-2");
    }

    @Test
    void offloadsBehindALongQueueWorkUntilTheirTurn() throws IOException {
        addChats("chat", 24, 4096);
        addOffloads(24, 0);

        simulateCity("b");

        assertThat(listGapsMs()).hasSize(24).allMatch(gapMs -> gapMs < MAX_GAP_MS);
        assertThat(listMoveSeconds().getLast()).isBetween(17.0, 20.0);
        assertThat(listOffloads().stream().filter(line -> line.answer().cutoverInS() > 9))
                .hasSize(15);
    }

    @Test
    @ExpectedToFail("its deadline follows from its reported cost")
    void offloadWorksOnWhileItsRestoreTakesFarLongerThanReported() throws IOException {
        winnerTokensPerSecond = 300;
        addChats("chat", 1, 4096);
        addOffloads(1, 0);

        simulateCity("b");

        // The source has reported 2 s.
        assertThat(listMoveSeconds().getFirst()).isBetween(13.0, 17.0);
        assertThat(listGapsMs()).singleElement().matches(gapMs -> gapMs < MAX_GAP_MS);
    }

    @Test
    void burstSpreadsOverSites() throws IOException {
        addChats("chat", 24, 4096);
        addOffloads(24, 40);

        simulateCity("b", "c");

        assertThat(countTargets(Execution::site).values()).hasSize(2).allMatch(count -> count >= 9);
    }

    @Test
    void guestsThatMoveOnRestoreInTurnToo() throws IOException {
        addChats("chat", 6, 2000);
        addOffloads(6, 0);
        for (int index = 0; index < 6; index++) {
            workload.append("""
                    {"at_ms": 20000, "op": "offload", "task": "chat-%d", "site": "a"}
                    """.formatted(index));
        }

        simulateCity("b", "c");

        assertThat(listMoves()).hasSize(6).allMatch(executions -> executions.size() == 3);
        // Two restores that shared a machine would both end after 2 s.
        assertThat(listMoveSeconds().get(2) - 20).isLessThan(1.3);
    }

    private void addChats(String prefix, int count, int tokenCount) {
        for (int index = 0; index < count; index++) {
            workload.append("""
            {"op": "submit", "task": "%s", "site": "a", "kind": "chat", "model": "m", "accelerator_slots": 1, \
            "memory_mib": 100, "uplink_mbps": 1, "latency_limit_ms": 150, "duration_s": 900, "context_tokens": %d, \
            "state_bytes": 4000, "changed_bytes_per_s": 10}
            """.formatted(prefix + "-" + index, tokenCount));
        }
    }

    private void addOffloads(int count, int intervalMs) {
        for (int index = 0; index < count; index++) {
            workload.append("""
                    {"at_ms": %d, "op": "offload", "task": "chat-%d", "site": "a"}
                    """.formatted(index * intervalMs, index));
        }
    }

    /** Each further site is 10 ms farther from site a. Also checks every promise. */
    private void simulateCity(String... otherSites) throws IOException {
        StringBuilder sites = new StringBuilder(SITE.formatted("a", TOKENS_PER_SECOND));
        StringBuilder links = new StringBuilder();
        for (int index = 0; index < otherSites.length; index++) {
            sites.append(", ").append(SITE.formatted(otherSites[index], winnerTokensPerSecond));
            links.append(index == 0 ? "" : ", ")
                    .append("{\"from\": \"a\", \"to\": \"%s\", \"rtt_ms\": %d}"
                            .formatted(otherSites[index], 10 * (index + 1)));
        }
        Files.writeString(directory.resolve("city.json"), "{\"sites\": [%s], \"links\": [%s]}".formatted(sites, links));
        Files.writeString(directory.resolve("workload.jsonl"), workload);
        run = new RunIndex(SimulatedReplay.simulateScenario(
                Scenario.read(directory),
                new ReplayTiming(70, 60),
                new SimulationSettings(1, City.PROCESS_PER_MACHINE, NegotiationPolicy.DEFAULT),
                null));
        assertThat(Checker.findViolations(run)).isEmpty();
    }

    private List<HistoryLine> listOffloads() {
        return run.getRecord().history().stream()
                .filter(line -> line.event() instanceof Offload)
                .toList();
    }

    private List<List<Execution>> listMoves() {
        return run.getTasks().stream()
                .map(task -> task.executions())
                .filter(executions -> executions.size() > 1)
                .toList();
    }

    private <K> Map<K, Long> countTargets(Function<Execution, K> classifier) {
        return listMoves().stream()
                .map(List::getLast)
                .collect(Collectors.groupingBy(classifier, Collectors.counting()));
    }

    private List<Double> listGapsMs() {
        return listMoves().stream()
                .map(move -> (move.getLast().readyUs() - move.getFirst().stopUs()) / 1e3)
                .toList();
    }

    /** Returns when each moved task was ready again, since the first request, sorted. */
    private List<Double> listMoveSeconds() {
        long startUs = listOffloads().getFirst().scheduledUs();
        return listMoves().stream()
                .map(move -> (move.getLast().readyUs() - startUs) / 1e6)
                .sorted()
                .toList();
    }
}
