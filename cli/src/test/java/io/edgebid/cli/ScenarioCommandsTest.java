package io.edgebid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.ExitCodes;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.record.RunDirectory;
import io.edgebid.lab.record.RunMetadata;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent.Shed;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioCommandsTest {
    private final StringWriter output = new StringWriter();

    @TempDir
    Path directory;

    private int runCommand(String... arguments) {
        PrintWriter writer = new PrintWriter(output, true);
        return Main.createCommandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
    }

    @Test
    void generatesScenarioWithOverriddenShape() {
        int exitCode = runCommand(
                "scenario", "generate", "--shape=herding", "--sites=12", "--topology=ring", "--output=" + directory);

        assertThat(exitCode).isZero();
        Scenario scenario = Scenario.read(directory);
        assertThat(scenario.city().links()).hasSize(12);
        assertThat(scenario.timedEvents()).hasSize(300).allMatch(event -> event.atMs() < 200);
    }

    @Test
    void namesTheLineOfAnInvalidExecutorValue() throws IOException {
        runCommand("scenario", "generate", "--shape=small", "--output=" + directory);
        Path executorFile = Files.writeString(directory.resolve("executor.json"), """
                {
                  "first_port": 80,
                  "models": {"*": {"command": ["true"]}}
                }
                """);

        int exitCode = runCommand(
                "cluster",
                "init",
                "--city=" + directory.resolve("city.json"),
                "--dir=" + directory.resolve("city"),
                "--hosts=127.0.0.1,127.0.0.2,127.0.0.3",
                "--process-executor=" + executorFile);

        assertThat(exitCode).isEqualTo(ExitCodes.INVALID_INPUT);
        assertThat(output.toString()).contains("executor.json, line 2: first_port must be");
    }

    @Test
    void distinguishesInvalidCleanAndViolatingRecords() {
        assertThat(runCommand("check", directory.toString())).isEqualTo(ExitCodes.INVALID_INPUT);

        writeShedRecord(Answer.of(1_000, RequestOutcome.OK, null));
        assertThat(runCommand("check", directory.toString())).isEqualTo(ExitCodes.SUCCESS);

        writeShedRecord(Answer.NONE);
        assertThat(runCommand("check", "--json", directory.toString())).isEqualTo(ExitCodes.FAILURE);
        assertThat(output.toString()).contains("history.jsonl: no such file", "\"answer_deadline\"");
    }

    @Test
    void simulatesFaultsReproduciblyAndWritesRecordThatPassesCheck() {
        String scenario = directory.resolve("scenario").toString();
        runCommand("scenario", "generate", "--shape=small", "--faults=site", "--output=" + scenario);

        for (String run : List.of("7-first", "7-second", "8")) {
            int exitCode =
                    runCommand("simulate", scenario, "--seed=" + run.charAt(0), "--output=" + directory.resolve(run));
            assertThat(exitCode).as(output::toString).isZero();
        }

        assertThat(readHistory("7-first")).isEqualTo(readHistory("7-second")).isNotEqualTo(readHistory("8"));
        assertThat(runCommand("check", directory.resolve("8").toString())).isZero();
    }

    @Test
    void blackBoxCheckAcceptsARunWithAHoldAndNoPlacement() throws Exception {
        Prerequisites.requireProgram("python3");
        Files.writeString(directory.resolve("city.json"), """
                {"name": "cut", "links": [{"from": "north", "to": "south", "rtt_ms": 20}], "sites": [
                 {"id": "north", "uplink_mbps": 1000, "machines": [{"count": 3, "accelerator_slots": 1, "memory_mib": 8192}]},
                 {"id": "south", "uplink_mbps": 1000, "machines": [{"count": 3, "accelerator_slots": 1, "memory_mib": 8192}]}]}
                """);
        Files.writeString(directory.resolve("workload.jsonl"), """
                {"op": "submit", "task": "t", "site": "north", "kind": "camera", "model": "m", "accelerator_slots": 1, \
                "memory_mib": 1024, "uplink_mbps": 8, "latency_limit_ms": 50, "duration_s": 3600}
                {"at_ms": 900, "op": "partition", "sites": ["south"], "one_way": true}
                {"at_ms": 910, "op": "offload", "task": "t", "site": "north"}
                {"at_ms": 3000, "op": "heal"}
                """);
        Path run = directory.resolve("run");
        assertThat(runCommand("simulate", directory.toString(), "--output=" + run))
                .isZero();
        assertThat(run.resolve("ledger/south.jsonl")).content().contains("\"hold\"");

        Process check = new ProcessBuilder(
                        "python3",
                        "-B",
                        "../tools/promise-check/promise_check.py",
                        "record",
                        run.toString(),
                        "--scenario=" + directory)
                .redirectErrorStream(true)
                .start();

        assertThat(check.getInputStream()).asString(UTF_8).contains("holds_per_placement: 0", "PASSED");
        assertThat(check.waitFor()).isZero();
    }

    @Test
    void writesRecordAndTraceOfOneRandomSeed() {
        Path run = directory.resolve("run");
        Path trace = directory.resolve("trace.log");

        assertThat(runCommand("simulate", "--random", "--seeds=57", "--output=" + run, "--trace=" + trace))
                .isZero();

        assertThat(trace).content().contains("faults begin", "announcement {", "put_task {");
        assertThat(List.of("report.json", "report.html")).map(run::resolve).allMatch(Files::isRegularFile);
        assertThat(runCommand("check", run.toString())).as(output::toString).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "simulate",
                "simulate --random --seeds=9..1",
                "simulate --random --seeds=many",
                "simulate --random --steering=0",
                "simulate --random --seeds=1..2 --trace=unused.log"
            })
    void rejectsInvalidSimulateArguments(String commandLine) {
        assertThat(runCommand(commandLine.split(" "))).isEqualTo(ExitCodes.INVALID_INPUT);
    }

    private List<HistoryLine> readHistory(String run) {
        return new RunDirectory(directory.resolve(run)).readRecord().history();
    }

    private void writeShedRecord(Answer answer) {
        City city = new City(null, List.of(CitySite.of("a", null, 1, List.of(new MachineGroup(3, 1, 1)))), List.of());
        new RunDirectory(directory)
                .completeRecord(
                        city,
                        new RunMetadata(3, 0, null),
                        List.of(HistoryLine.ofRequest(new Shed(0.0, "a", 1), 0, answer)));
    }
}
