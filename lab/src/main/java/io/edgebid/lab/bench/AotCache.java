package io.edgebid.lab.bench;

import io.edgebid.api.json.Json;
import io.edgebid.install.FileTrees;
import io.edgebid.lab.cluster.ClusterLauncher;
import io.edgebid.lab.cluster.ClusterSpec;
import io.edgebid.lab.cluster.NodeJvm;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.node.server.NodeMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Gives nodes a JDK ahead-of-time cache of loaded and linked classes. It is recorded from a real run of a small city,
 * and stored beside the jar, once for each build and set of JVM options. See journal/jvm-flags.md.
 */
public record AotCache(List<String> userOptions, Mode mode, Consumer<String> progress)
        implements ClusterLauncher.JvmSource {
    /** Below this, the training run takes longer than the start-up time that it saves. */
    private static final int MIN_AUTO_PROCESS_COUNT = 100;

    public enum Mode {
        ON,
        AUTO,
        OFF
    }

    @Override
    public NodeJvm prepareJvm(int processCount, List<String> hostOptions) throws IOException, InterruptedException {
        NodeJvm jvm = new NodeJvm(
                NodeMain.class.getName(),
                Stream.concat(hostOptions.stream(), userOptions.stream()).toList());
        List<Path> classPath = NodeJvm.listClassPath();
        Path jarDirectory = classPath.getFirst().resolveSibling("");
        // The JDK caches classes from jars only.
        if (mode == Mode.OFF || !classPath.stream().allMatch(Files::isRegularFile)) {
            return jvm;
        }
        Path buildDirectory = jarDirectory.resolve("aot", computeDigest(describeBuild(classPath, jarDirectory)));
        Path cacheFile = buildDirectory.resolve(computeDigest(jvm.listOptions()) + ".aot");
        boolean worthBuilding = mode == Mode.ON || processCount >= MIN_AUTO_PROCESS_COUNT;
        if (!Files.exists(cacheFile) && worthBuilding && Files.isWritable(jarDirectory)) {
            deleteOtherBuilds(Files.createDirectories(buildDirectory));
            try {
                buildCache(jvm, cacheFile);
            } catch (IOException e) {
                if (mode == Mode.ON) {
                    throw e;
                }
                progress.accept("continuing without an AOT cache: " + e.getMessage());
            }
        }
        return Files.exists(cacheFile) ? jvm.withOptions("-XX:AOTCache=" + cacheFile) : jvm;
    }

    /** Returns what the JVM compares before it accepts a cache. */
    private static List<String> describeBuild(List<Path> classPath, Path jarDirectory) throws IOException {
        List<String> description = new ArrayList<>(
                List.of(NodeJvm.getExecutable(), Runtime.version().toString()));
        for (Path jar : Stream.concat(classPath.stream(), FileTrees.listTree(jarDirectory.resolve("lib")).stream())
                .sorted()
                .toList()) {
            description.add(jar + " " + Files.size(jar) + " " + Files.getLastModifiedTime(jar));
        }
        return description;
    }

    private static String computeDigest(List<String> values) {
        return UUID.nameUUIDFromBytes(Json.toBytes(values)).toString();
    }

    private static void deleteOtherBuilds(Path buildDirectory) throws IOException {
        try (Stream<Path> builds = Files.list(buildDirectory.getParent())) {
            for (Path other :
                    builds.filter(build -> !build.equals(buildDirectory)).toList()) {
                FileTrees.deleteTree(other);
            }
        }
    }

    /** On failure the training directory stays, since the error refers to its logs. */
    private void buildCache(NodeJvm jvm, Path cacheFile) throws IOException, InterruptedException {
        progress.accept("building the AOT cache from a training run (once per build)");
        Path directory = Files.createTempDirectory(cacheFile.getParent(), "training");
        Path recording = recordTrainingRun(jvm, directory);
        Path newCacheFile = directory.resolve("cache.aot");
        Path logFile = directory.resolve("create.log");
        List<String> command = new ArrayList<>(List.of(NodeJvm.getExecutable()));
        command.addAll(jvm.withOptions(
                        "-XX:AOTMode=create", "-XX:AOTConfiguration=" + recording, "-XX:AOTCache=" + newCacheFile)
                .listOptions());
        if (new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(logFile.toFile())
                        .start()
                        .waitFor()
                != 0) {
            throw new IOException("creating the AOT cache failed; see " + logFile + ", or pass --aot-cache off");
        }
        Files.move(newCacheFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
        FileTrees.deleteTree(directory);
    }

    /** Returns the largest recording, which is that of the node that played the most roles. */
    private static Path recordTrainingRun(NodeJvm jvm, Path directory) throws IOException, InterruptedException {
        // Relative to each node's own directory.
        String recordingName = "recording.aotconf";
        NodeJvm recordingJvm = new NodeJvm(TrainingMain.class.getName(), jvm.extraOptions())
                .withOptions("-XX:AOTMode=record", "-XX:AOTConfiguration=" + recordingName);
        Scenario scenario = TrainingScenario.create();
        ClusterSpec spec = ClusterSpec.of(scenario.city());
        var _ = new Benchmark(
                        scenario,
                        ReplayTiming.NO_WAITS,
                        new OutputDirectory(directory, /* overwrite= */ false),
                        _ -> {})
                .runOnNewCluster(new ClusterLauncher((_, _) -> recordingJvm, _ -> {}), spec);
        return FileTrees.listTree(directory).stream()
                .filter(file -> file.endsWith(recordingName))
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow(() ->
                        new IOException("no node in " + directory + " wrote an AOT recording; pass --aot-cache off"));
    }
}
