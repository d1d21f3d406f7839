package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    void distinguishesInvalidCleanAndViolatingRecords() {
        assertThat(runCommand("check", directory.toString())).isEqualTo(ExitCodes.INVALID_INPUT);

        writeShedRecord(Answer.of(1_000, RequestOutcome.OK, null));
        assertThat(runCommand("check", directory.toString())).isEqualTo(ExitCodes.SUCCESS);

        writeShedRecord(Answer.NONE);
        assertThat(runCommand("check", "--json", directory.toString())).isEqualTo(ExitCodes.FAILURE);
        assertThat(output.toString()).contains("history.jsonl: no such file", "\"answer_deadline\"");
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
