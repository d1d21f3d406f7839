package io.edgebid.lab.aot;

import io.edgebid.install.FileTrees;
import io.edgebid.lab.cluster.JvmProfile;
import io.edgebid.lab.cluster.NodeJvm;
import io.edgebid.node.platform.JitWarmUp;
import io.edgebid.node.server.TrainedClasses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Builds a JDK ahead-of-time cache: loaded and linked classes, and for C2 the profiles of the hot methods. */
public final class AotCacheBuilder {
    /** C2 must have compiled a method in the training run to compile it at a node's start. */
    private static final int PROFILING_ROUND_COUNT = 3;

    /** The name of a hidden class, such as a lambda's, has a plus sign. */
    private static final Pattern INITIALIZATION = Pattern.compile("Initializing '([^'+]+)'");

    private AotCacheBuilder() {}

    /** Builds the cache of {@code edgebid node}, which runs {@code nodeJar}, and deletes the other files beside it. */
    public static void buildInstalledCache(Path nodeJar, List<String> userOptions, Path cacheFile)
            throws IOException, InterruptedException {
        Path directory = Files.createDirectories(cacheFile.resolveSibling(""));
        // The node's user reads it, whatever the umask of the user who installs.
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
        NodeJvm jvm = NodeJvm.create(JvmProfile.PRODUCTION, /* cached= */ true, List.of(nodeJar))
                .withOptions(userOptions);
        buildCache(jvm, JvmProfile.PRODUCTION, /* installed= */ true, cacheFile);
        FileTrees.deleteSiblings(cacheFile, TrainedClasses.getListFile(cacheFile));
    }

    /** On failure the training directory stays, since the error refers to its logs. */
    static void buildCache(NodeJvm jvm, JvmProfile profile, boolean installed, Path cacheFile)
            throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(cacheFile.getParent(), "training");
        String recordingOption = "-XX:AOTConfiguration=" + directory.resolve("recording.aotconf");
        Path initializationLog = directory.resolve("initialization.log");
        // A run that reached the default threshold in every method of a burst would take ten times as long.
        NodeJvm recordingJvm = jvm.withOptions(List.of(
                "-XX:AOTMode=record",
                recordingOption,
                "-Xlog:class+init=info:file=\"" + initializationLog + "\":none:filecount=0",
                "-XX:CompileThresholdScaling=0.1",
                // A method that is still in C2's queue at the end counts as cold.
                "-XX:CICompilerCount=" + Math.max(2, Runtime.getRuntime().availableProcessors()),
                // The whole warm-up, which also reaches HTTP/1.1 and the TLS of the API.
                "-D" + JitWarmUp.ROUND_COUNT_PROPERTY + "=" + JitWarmUp.ROUND_COUNT,
                // Their profiles would outweigh those of real sockets and disks.
                "-D" + JitWarmUp.BURST_COUNT_PROPERTY + "=0",
                "-Dedgebid.initializeClasses=true"));
        new TrainingRun(recordingJvm, installed, profile == JvmProfile.PRODUCTION ? PROFILING_ROUND_COUNT : 1)
                .trainNode(directory.resolve("city"));

        Path newCacheFile = directory.resolve("cache.aot");
        Path logFile = directory.resolve("create.log");
        List<String> command = new ArrayList<>(List.of(NodeJvm.getExecutable()));
        command.addAll(jvm.withOptions(List.of("-XX:AOTMode=create", recordingOption, "-XX:AOTCache=" + newCacheFile))
                .listOptions());
        Process creation = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        if (creation.waitFor() != 0) {
            throw new IOException("creating the AOT cache failed; see " + logFile);
        }
        Path newListFile = Files.write(directory.resolve("classes"), listInitializedClasses(initializationLog));
        publishFile(newListFile, TrainedClasses.getListFile(cacheFile));
        publishFile(newCacheFile, cacheFile);
        FileTrees.deleteTree(directory);
    }

    private static List<String> listInitializedClasses(Path logFile) throws IOException {
        return INITIALIZATION
                .matcher(Files.readString(logFile))
                .results()
                .map(match -> match.group(1).replace('/', '.'))
                .toList();
    }

    private static void publishFile(Path file, Path destination) throws IOException {
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));
        Files.move(file, destination, StandardCopyOption.ATOMIC_MOVE);
    }
}
