package io.edgebid.lab.cluster;

import io.edgebid.core.model.NodeId;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How a node's JVM is started: with this process's JDK and class path.
 *
 * @param extraOptions follow the default options, and so override them
 */
public record NodeJvm(String mainClass, List<String> extraOptions) {
    /** Chosen for hundreds of JVMs on one host; journal/jvm-flags.md has what each gains. */
    private static final List<String> DEFAULT_OPTIONS = List.of(
            "-XX:+UseSerialGC",
            "-Xms20m",
            "-XX:NewSize=10m",
            // Bounds what one young collection copies, and so its pause (journal/stalls.md).
            "-XX:MaxNewSize=64m",
            // Reaches that size sooner when an overload begins (journal/admission-queue.md).
            "-XX:NewRatio=1",
            // A survivor is copied once. With empty survivor spaces, the young generation also grows with the old one
            // at every collection, and not only at full ones (journal/single-origin.md).
            "-XX:MaxTenuringThreshold=0",
            "-XX:SurvivorRatio=100",
            // The node collects its whole heap after it has grown, and that should return the excess at once.
            "-XX:-ShrinkHeapInSteps",
            "-XX:MinHeapFreeRatio=20",
            "-XX:MaxHeapFreeRatio=30",
            // Only address space until it is used. It fits a ledger at its limits (journal/audit.md).
            "-Xmx2g",
            "-Xss512k",
            "-XX:ActiveProcessorCount=2",
            "-XX:TieredStopAtLevel=1",
            // The warm-up calls many methods fewer times than the default threshold.
            "-XX:CompileThresholdScaling=0.1",
            // Otherwise a backlogged compiler skips or drops those methods, and compiles them in the first burst.
            "-XX:Tier3LoadFeedback=100",
            "-XX:TieredCompileTaskTimeout=20000",
            // Otherwise a growing code cache causes full collections, which discard the code that only a burst runs.
            "-XX:-UseCodeCacheFlushing",
            "-XX:SweeperThreshold=100",
            // At a fixed address, the class archive's pages are shared by all nodes of a host.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0",
            // Method profiles serve only C2, and enlarge the archive.
            "-XX:-AOTRecordTraining",
            "-XX:-AOTReplayTraining",
            "-XX:TrimNativeHeapInterval=10000",
            "-XX:+UseCompactObjectHeaders",
            "-XX:-UsePerfData",
            // Saves four wake-ups a second; a node hardly locks.
            "-XX:AsyncDeflationInterval=0",
            "-XX:+ExitOnOutOfMemoryError",
            "-Dio.netty.leakDetection.level=disabled",
            "-Dio.netty.allocator.type=pooled",
            "-Dio.netty.allocator.maxOrder=6",
            "-Dio.netty.jfr.enabled=false",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow");

    /** A JVM for another operating system rejects these. */
    private static final List<String> LINUX_OPTIONS =
            System.getProperty("os.name").equals("Linux") ? List.of("-XX:+UseTransparentHugePages") : List.of();

    public NodeJvm withOptions(String... options) {
        return new NodeJvm(
                mainClass,
                Stream.concat(extraOptions.stream(), Stream.of(options)).toList());
    }

    public static String getExecutable() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    public static List<Path> listClassPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath())
                .toList();
    }

    public List<String> listOptions() {
        String classPath = listClassPath().stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
        return Stream.of(DEFAULT_OPTIONS, LINUX_OPTIONS, extraOptions, List.of("-cp", classPath))
                .flatMap(List::stream)
                .toList();
    }

    /** The options go in an argument file: {@link ProcessHandle} reports no arguments for a command over 4 KiB. */
    void writeOptionsFile(ClusterDirectory directory) throws IOException {
        List<String> lines = listOptions().stream()
                .map(option -> "\"" + option.replace("\\", "\\\\").replace("\"", "\\\"") + "\"")
                .toList();
        Files.write(directory.getJvmOptionsFile(), lines);
    }

    List<String> createCommand(ClusterDirectory directory, NodeId node) {
        String configFile = directory.getConfigFile(node).toString();
        return List.of(getExecutable(), "@" + directory.getJvmOptionsFile(), mainClass, "node", "--config", configFile);
    }
}
