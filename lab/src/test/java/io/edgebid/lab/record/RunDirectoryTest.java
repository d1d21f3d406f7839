package io.edgebid.lab.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.json.JsonFiles;
import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.LedgerLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunDirectoryTest {
    @TempDir
    Path path;

    private final RunRecord record = new RecordBuilder()
            .addPreload("a", 0, 900, Reason.COMPLETED)
            .addSubmit(1000, "b", Answer.NONE)
            .addCrash(RecordBuilder.HOST, 1, 2000, 3000)
            .addSitePause(RecordBuilder.ORIGIN, 500, 4000)
            .addPartition(RecordBuilder.HOST, 5000, 6000)
            .build();

    @Test
    void readsWhatItWrote() throws IOException {
        new RunDirectory(path).writeRecord(record);

        assertThat(new RunDirectory(path).readRecord()).isEqualTo(record);
        List<String> lines = Files.readAllLines(path.resolve("history.jsonl"));
        assertThat(lines.get(1)).contains("\"op\":\"submit\"", "\"scheduled_us\":1000000", "\"answered_us\":null");
        assertThat(lines.get(2))
                .contains("\"machine\":1,", "\"applied_us\":2000000,\"machines\":[1],\"was_voter\":true");
    }

    @Test
    void toleratesAddedKeysAndMissingMetadata() throws IOException {
        new RunDirectory(path).writeRecord(record);
        Files.delete(path.resolve("run.json"));
        for (String name : List.of("history.jsonl", "ledger/origin.jsonl", "executions/0.jsonl")) {
            Files.writeString(
                    path.resolve(name), Files.readString(path.resolve(name)).replace("}", ",\"added\":[1]}"));
        }

        RunRecord actual = new RunDirectory(path).readRecord();

        assertThat(actual).usingRecursiveComparison().ignoringFields("metadata").isEqualTo(record);
        assertThat(actual.computeEndUs()).isEqualTo(16_000_000);
    }

    @Test
    void mergesReplicasWithEarliestTimes() {
        JsonFiles.writeLines(path.resolve("replicas/host/0.1.jsonl"), List.of(createLine(1, 10), createLine(2, 25)));
        JsonFiles.writeLines(path.resolve("replicas/host/1.1.jsonl"), List.of(createLine(2, 20), createLine(3, 30)));

        new RunDirectory(path).completeRecord(record.city(), record.metadata(), List.of());

        assertThat(JsonFiles.readLog(path.resolve("ledger/host.jsonl"), LedgerLine.class))
                .containsExactly(createLine(1, 10), createLine(2, 20), createLine(3, 30));
    }

    private static LedgerLine createLine(long logIndex, long timeUs) {
        return new LedgerLine(
                timeUs,
                logIndex,
                CapacityChange.Kind.HOLD,
                "r" + logIndex,
                "a",
                null,
                0,
                1,
                1,
                1,
                null,
                null,
                null,
                null);
    }
}
