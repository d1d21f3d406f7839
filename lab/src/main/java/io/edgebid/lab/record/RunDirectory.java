package io.edgebid.lab.record;

import static io.edgebid.lab.recorder.RecordFiles.EXECUTIONS_DIRECTORY;
import static io.edgebid.lab.recorder.RecordFiles.MESSAGES_DIRECTORY;
import static io.edgebid.lab.recorder.RecordFiles.REPLICAS_DIRECTORY;

import io.edgebid.api.json.Json;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.recorder.MessageCountLine;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.Scenario;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The files of a run record. */
public record RunDirectory(Path path) {
    private static final String METADATA_FILE = "run.json";
    private static final String HISTORY_FILE = "history.jsonl";
    private static final String LEDGER_DIRECTORY = "ledger";
    private static final String EXTENSION = ".jsonl";

    public Path getReportFile() {
        return path.resolve("report.json");
    }

    public Path getHtmlReportFile() {
        return path.resolve("report.html");
    }

    /** Returns the files and directories that describe the whole run. */
    public List<Path> listCityWideEntries() {
        return List.of(
                path.resolve(METADATA_FILE),
                path.resolve(HISTORY_FILE),
                path.resolve(LEDGER_DIRECTORY),
                getReportFile(),
                getHtmlReportFile());
    }

    /** Adds the history and the merged ledgers to the files that nodes wrote here, and returns the whole record. */
    public RunRecord completeRecord(City city, RunMetadata metadata, List<HistoryLine> history) {
        Map<String, List<LedgerLine>> ledgers = new LinkedHashMap<>();
        for (CitySite site : city.sites()) {
            List<List<LedgerLine>> replicas = readLogs(path.resolve(REPLICAS_DIRECTORY, site.id()), LedgerLine.class);
            ledgers.put(
                    site.id(),
                    RunRecord.mergeReplicas(
                            replicas.stream().flatMap(List::stream).toList()));
        }
        RunRecord record = addNodeLogs(city, metadata, history, ledgers);
        writeCityWideFiles(record);
        return record;
    }

    /** Writes a record that was collected in memory. */
    public void writeRecord(RunRecord record) {
        writeCityWideFiles(record);
        for (int index = 0; index < record.executionLogs().size(); index++) {
            JsonFiles.writeLines(
                    path.resolve(EXECUTIONS_DIRECTORY, index + EXTENSION),
                    record.executionLogs().get(index));
        }
        record.messageCounts()
                .forEach((site, lines) ->
                        JsonFiles.writeLines(path.resolve(MESSAGES_DIRECTORY, site + ".0.0" + EXTENSION), lines));
    }

    public RunRecord readRecord() {
        List<HistoryLine> history = JsonFiles.readLog(path.resolve(HISTORY_FILE), HistoryLine.class);
        City city = City.read(path.resolve(Scenario.CITY_FILE));
        return addNodeLogs(
                city, readMetadata(), history, readLogsBySite(LEDGER_DIRECTORY, "\\.jsonl$", LedgerLine.class));
    }

    private RunRecord addNodeLogs(
            City city, RunMetadata metadata, List<HistoryLine> history, Map<String, List<LedgerLine>> ledgers) {
        return new RunRecord(
                city,
                metadata,
                history,
                readLogs(path.resolve(EXECUTIONS_DIRECTORY), ExecutionLine.class),
                ledgers,
                readLogsBySite(MESSAGES_DIRECTORY, "\\.\\d+\\.\\d+\\.jsonl$", MessageCountLine.class));
    }

    private void writeCityWideFiles(RunRecord record) {
        JsonFiles.write(path.resolve(Scenario.CITY_FILE), record.city());
        JsonFiles.write(path.resolve(METADATA_FILE), record.metadata());
        JsonFiles.writeLines(path.resolve(HISTORY_FILE), record.history());
        for (CitySite site : record.city().sites()) {
            JsonFiles.writeLines(
                    path.resolve(LEDGER_DIRECTORY, site.id() + EXTENSION),
                    record.ledgers().getOrDefault(site.id(), List.of()));
        }
    }

    /** The report has the same keys, and serves where there is no metadata file. */
    private RunMetadata readMetadata() {
        return Stream.of(path.resolve(METADATA_FILE), getReportFile())
                .filter(Files::exists)
                .findFirst()
                .map(file -> JsonFiles.read(file, RunMetadata.class, Json.UnknownKeys.IGNORE))
                .orElse(new RunMetadata(0, 0, null));
    }

    private <T> Map<String, List<T>> readLogsBySite(String directory, String suffixPattern, Class<T> type) {
        Map<String, List<T>> linesBySite = new TreeMap<>();
        for (Path file : listLogs(path.resolve(directory))) {
            String site = file.getFileName().toString().replaceFirst(suffixPattern, "");
            linesBySite.computeIfAbsent(site, _ -> new ArrayList<>()).addAll(JsonFiles.readLog(file, type));
        }
        return linesBySite;
    }

    private static <T> List<List<T>> readLogs(Path directory, Class<T> type) {
        return listLogs(directory).stream()
                .map(file -> JsonFiles.readLog(file, type))
                .toList();
    }

    private static List<Path> listLogs(Path directory) {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(EXTENSION))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + directory + ": " + e.getMessage(), e);
        }
    }
}
