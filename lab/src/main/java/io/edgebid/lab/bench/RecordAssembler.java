package io.edgebid.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.install.FileTrees;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RunDirectory;
import io.edgebid.lab.record.RunMetadata;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.usage.RunUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Combines the driver's history with the files that the nodes wrote, all on the driver's clock. */
public final class RecordAssembler {
    /** Matches the paths that {@link RecordFiles} writes; the groups are the site and the node index. */
    private static final Pattern NODE_FILE_PATTERN = Pattern.compile("(?:"
            + String.join("|", OutputDirectory.NODE_RECORD_DIRECTORIES) + ")/([^/]+)[./](\\d{1,9})\\.\\d+\\.jsonl");

    private record NodeFile(NodeId node, Path source) {}

    private RecordAssembler() {}

    /**
     * Writes the run record to {@code output}.
     *
     * @param faultsFile one {@link HostFault} a line
     */
    public static RunRecord assembleRecord(
            DriverRun run, List<Path> recordDirectories, @Nullable Path faultsFile, OutputDirectory output)
            throws IOException {
        List<HistoryLine> history = faultsFile == null ? run.history() : addHostFaults(run, faultsFile);
        List<NodeId> nodes = run.createDirectory().listNodes();
        Map<Path, NodeFile> filesByTarget = findNodeFiles(recordDirectories, output.path());
        Set<NodeId> missingNodes = new LinkedHashSet<>(nodes);
        filesByTarget.values().forEach(file -> missingNodes.remove(file.node()));
        if (!missingNodes.isEmpty()) {
            throw new IllegalArgumentException("the record directories lack the files of %d nodes, such as %s"
                    .formatted(missingNodes.size(), missingNodes.iterator().next()));
        }

        List<HostClock> hosts = run.summary().hosts();
        Map<NodeId, Long> offsetsUs = new HashMap<>();
        hosts.forEach(host -> host.nodes().forEach(node -> offsetsUs.put(node, host.getOffsetUs())));
        output.prepareAssembly();
        filesByTarget.entrySet().parallelStream().forEach(entry -> {
            NodeFile file = entry.getValue();
            copyLog(file.source(), entry.getKey(), offsetsUs.getOrDefault(file.node(), 0L));
        });
        RunUsage.writeSetup(output.path(), run.summary().toSetup());
        RunMetadata metadata = new RunMetadata(
                        nodes.size(),
                        HostClock.computeClockErrorUs(hosts),
                        run.summary().endUs())
                .withSettlingTime(history);
        return new RunDirectory(output.path()).completeRecord(run.city(), metadata, history);
    }

    private static Map<Path, NodeFile> findNodeFiles(List<Path> recordDirectories, Path output) throws IOException {
        Map<Path, NodeFile> filesByTarget = new HashMap<>();
        for (Path directory : recordDirectories) {
            Path root = directory.toRealPath();
            if (Files.isSameFile(root, output)) {
                throw new IllegalArgumentException(
                        "a host's record directory must not be the output, got " + directory);
            }
            for (Path file : FileTrees.listTree(root)) {
                Matcher name = NODE_FILE_PATTERN.matcher(root.relativize(file).toString());
                if (name.matches()) {
                    NodeId node = new NodeId(name.group(1), Integer.parseInt(name.group(2)));
                    filesByTarget.put(output.resolve(name.group()), new NodeFile(node, file));
                }
            }
        }
        return filesByTarget;
    }

    private static void copyLog(Path source, Path target, long offsetUs) {
        if (offsetUs == 0) {
            try {
                Files.createDirectories(target.getParent());
                Files.copy(source, target);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot copy " + source + ": " + e.getMessage(), e);
            }
            return;
        }
        List<ObjectNode> lines = JsonFiles.readLog(source, ObjectNode.class);
        lines.forEach(line -> line.put("time_us", line.required("time_us").longValue() - offsetUs));
        JsonFiles.writeLines(target, lines);
    }

    private static List<HistoryLine> addHostFaults(DriverRun run, Path faultsFile) {
        Directory directory = run.createDirectory();
        long startUs =
                HistoryLine.findTimeOriginUs(run.history()).orElse(run.summary().endUs() - Scenario.SETTLING_TIME_US);
        List<HistoryLine> history = new ArrayList<>(run.history());
        JsonFiles.forEachLine(
                faultsFile,
                HostFault.class,
                fault -> history.addAll(
                        fault.toHistoryLines(directory, run.summary().hosts(), startUs)));
        // Stable, so a shed's offload lines stay directly after it.
        history.sort(Comparator.comparingLong(HistoryLine::scheduledUs));
        return history;
    }
}
