package io.edgebid.lab.bench;

import io.edgebid.install.FileTrees;
import io.edgebid.lab.cluster.ClusterDirectory;
import io.edgebid.lab.cluster.NodeProcesses;
import io.edgebid.lab.profile.ReportFiles;
import io.edgebid.lab.record.RunDirectory;
import io.edgebid.lab.recorder.RecordFiles;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.usage.RunUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The directory of a run record. Files that no run writes are never touched.
 *
 * @param overwrite whether an earlier run's files may be deleted
 */
public record OutputDirectory(Path path, boolean overwrite) {
    static final String CLUSTER_DIRECTORY = "cluster";
    static final String HOSTS_DIRECTORY = "hosts";
    static final List<String> NODE_RECORD_DIRECTORIES = List.of(
            RecordFiles.EXECUTIONS_DIRECTORY,
            RecordFiles.REPLICAS_DIRECTORY,
            RecordFiles.MESSAGES_DIRECTORY,
            RunUsage.DIRECTORY);

    private static final String MARKER_FILE = ".edgebid-run";

    public Path getClusterDirectory() {
        return path.resolve(CLUSTER_DIRECTORY);
    }

    /** Creates the directory, or checks that {@link #prepare} would accept it. Deletes nothing. */
    public void reserve() throws IOException {
        if (FileTrees.isMissingOrEmpty(path)) {
            Files.createFile(Files.createDirectories(path).resolve(MARKER_FILE));
        }
        if (!Files.exists(path.resolve(MARKER_FILE))) {
            throw new IllegalArgumentException(path + " must be a new or empty directory, or an earlier run's output");
        }
        checkReplaceable(listRunEntries());
        if (Files.exists(path.resolve(CLUSTER_DIRECTORY))) {
            NodeProcesses.checkStopped(ClusterDirectory.open(path.resolve(CLUSTER_DIRECTORY)));
        }
    }

    /** Creates the directory, or deletes an earlier run's files from it. Any other non-empty directory is refused. */
    public void prepare() throws IOException {
        reserve();
        deleteEntries(listRunEntries());
    }

    /** Deletes an earlier assembly, and keeps the driver's files from which it was made. */
    void prepareAssembly() throws IOException {
        checkReplaceable(listAssembledEntries());
        deleteEntries(listAssembledEntries());
    }

    private List<Path> listAssembledEntries() {
        return Stream.concat(
                        new RunDirectory(path).listCityWideEntries().stream(),
                        Stream.concat(NODE_RECORD_DIRECTORIES.stream(), Stream.of(ReportFiles.PROFILE_FILE))
                                .map(path::resolve))
                .toList();
    }

    private List<Path> listRunEntries() {
        return Stream.concat(
                        listAssembledEntries().stream(),
                        Stream.of(
                                        CLUSTER_DIRECTORY,
                                        HOSTS_DIRECTORY,
                                        Scenario.CITY_FILE,
                                        DriverRun.SUMMARY_FILE,
                                        DriverRun.HISTORY_FILE)
                                .map(path::resolve))
                .toList();
    }

    private void checkReplaceable(List<Path> entries) {
        if (!overwrite && entries.stream().anyMatch(entry -> Files.exists(entry, LinkOption.NOFOLLOW_LINKS))) {
            throw new IllegalArgumentException(
                    path + " holds the files of an earlier run; choose another directory, or pass --overwrite");
        }
    }

    private static void deleteEntries(List<Path> entries) throws IOException {
        for (Path entry : entries) {
            FileTrees.deleteTree(entry);
        }
    }
}
