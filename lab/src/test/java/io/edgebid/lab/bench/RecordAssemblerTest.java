package io.edgebid.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.recorder.RecordFiles;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.WorkloadEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordAssemblerTest {
    private static final City CITY = new City(
            null,
            Stream.of("a", "b.1")
                    .map(id -> City.CitySite.of(id, null, 1, List.of(new City.MachineGroup(3, 1, 1))))
                    .toList(),
            List.of());
    private static final List<HostClock> HOSTS = List.of(
            new HostClock("w", List.of(new NodeId("a", 0), new NodeId("b.1", 1)), 29_900, 30_100, 800),
            new HostClock("x", List.of(new NodeId("a", 1), new NodeId("b.1", 2)), -50_400, -49_600, 800),
            new HostClock("y", List.of(new NodeId("a", 2)), -10, 10, 800),
            new HostClock("z", List.of(new NodeId("b.1", 0)), 0, 20, 800));
    private static final DriverRun RUN =
            new DriverRun(CITY, List.of(), new DriverRun.Summary(3, 11_000_000, null, HOSTS, List.of()));

    private final List<Path> recordDirectories = new ArrayList<>();

    @TempDir
    Path directory;

    @TempDir
    Path output;

    @BeforeEach
    void writeSimultaneousSteps() throws IOException {
        Iterator<Long> localTimesUs =
                List.of(1_030_000L, 950_000L, 1_000_000L, 1_000_010L).iterator();
        for (HostClock host : HOSTS) {
            recordDirectories.add(directory.resolve(host.host()));
            long timeUs = localTimesUs.next();
            for (NodeId node : host.nodes()) {
                try (RecordFiles files = new RecordFiles(recordDirectories.getLast(), node, 1)) {
                    files.writeExecution(
                            new ExecutionLine(timeUs, ExecutionLine.Event.STEP, null, null, null, null, null, null));
                }
            }
        }
    }

    @Test
    void correctsEachHostsClockOffset() throws IOException {
        RunRecord record = assembleRecord(recordDirectories, null, false);

        assertThat(record.executionLogs())
                .hasSize(6)
                .extracting(log -> log.getFirst().timeUs())
                .containsOnly(1_000_000L);
        assertThat(record.metadata().clockErrorUs()).isEqualTo(800);
    }

    @Test
    void rejectsAMissingHost() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> assembleRecord(recordDirectories.subList(0, 3), null, false))
                .withMessageContaining("b.1/0");
        assertThat(output).isEmptyDirectory();
    }

    @Test
    void expandsHostFaults() throws IOException {
        Path faultsFile = Files.writeString(directory.resolve("faults.jsonl"), """
                {"op": "kill", "hosts": ["z"], "scheduled_us": 3000000, "applied_us": 3000500}
                {"op": "partition", "hosts": ["x", "y"], "scheduled_us": 2000000, "applied_us": 2000500}
                """);

        RunRecord record = assembleRecord(recordDirectories, faultsFile, false);

        assertThat(record.history())
                .extracting(HistoryLine::event)
                .containsExactly(
                        new WorkloadEvent.Isolate(1000.0, "a", new MachineSelector.Index(0)),
                        new WorkloadEvent.Isolate(1000.0, "b.1", new MachineSelector.Index(2)),
                        new WorkloadEvent.Partition(1000.0, List.of("a"), null, null),
                        new WorkloadEvent.Kill(2000.0, "b.1", new MachineSelector.Index(0)));
        assertThat(record.history().getLast().appliedFault())
                .isEqualTo(new HistoryLine.AppliedFault(3_000_500L, List.of(0), true));
    }

    @Test
    void restrictsHostFaultToListedNodes() throws IOException {
        String fault = """
                {"op": "pause", "hosts": ["x"], "nodes": ["%s"], "scheduled_us": 3000000, "applied_us": 3000500}
                """;
        Path faultsFile = Files.writeString(directory.resolve("faults.jsonl"), fault.formatted("b.1.2"));
        assertThat(assembleRecord(recordDirectories, faultsFile, false).history())
                .extracting(HistoryLine::event)
                .containsExactly(new WorkloadEvent.Pause(2000.0, "b.1", new MachineSelector.Index(2)));

        Files.writeString(faultsFile, fault.formatted("a.0"));
        assertThatThrownBy(() -> assembleRecord(recordDirectories, faultsFile, false))
                .hasMessageContaining("node a.0 is not on the hosts [x]");
    }

    @Test
    void replacesAnEarlierAssemblyOnlyWhenAsked() throws IOException {
        var _ = assembleRecord(recordDirectories, null, false);
        Path oldLog = Files.createFile(output.resolve("executions/old.jsonl"));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> assembleRecord(recordDirectories, null, false))
                .withMessageContaining("--overwrite");
        assertThat(oldLog).exists();

        assertThat(assembleRecord(recordDirectories, null, true).executionLogs())
                .hasSize(6);
    }

    @Test
    void replacesOnlyAnEarlierRunsFiles() throws IOException {
        new OutputDirectory(output, false).prepare();
        var _ = assembleRecord(recordDirectories, null, false);
        Path notes = Files.createFile(output.resolve("notes.txt"));

        new OutputDirectory(output, true).prepare();
        assertThatIllegalArgumentException()
                .isThrownBy(new OutputDirectory(recordDirectories.getFirst(), true)::prepare);

        assertThat(notes).exists();
        assertThat(output.resolve("executions")).doesNotExist();
        assertThat(recordDirectories.getFirst().resolve("executions")).isNotEmptyDirectory();
    }

    private RunRecord assembleRecord(List<Path> sources, Path faultsFile, boolean overwrite) throws IOException {
        return RecordAssembler.assembleRecord(RUN, sources, faultsFile, new OutputDirectory(output, overwrite));
    }
}
