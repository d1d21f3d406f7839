package io.edgebid.lab.cluster;

import io.edgebid.node.server.NodeMain;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How a node's JVM is started, with this process's JDK.
 *
 * @param options a later one overrides an earlier one
 */
public record NodeJvm(String mainClass, List<Path> classPath, List<String> options) {
    /** For hundreds of JVMs on one host; journal/jvm-flags.md has what each gains. */
    static final List<String> SINGLE_HOST_OPTIONS = List.of(
            "-XX:ActiveProcessorCount=2",
            // At a fixed address, the class archive's pages are shared by all nodes of a host.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0",
            // Saves four wake-ups a second; a node hardly locks.
            "-XX:AsyncDeflationInterval=0");

    /** A JVM with the compact profile and this process's class path. */
    public NodeJvm(String mainClass, List<String> extraOptions) {
        this(mainClass, listClassPath(), concat(JvmProfile.COMPACT.listOptions(/* cached= */ false), extraOptions));
    }

    public static NodeJvm create(JvmProfile profile, boolean cached, List<Path> classPath) {
        return new NodeJvm(NodeMain.class.getName(), classPath, profile.listOptions(cached));
    }

    public NodeJvm withOptions(List<String> extraOptions) {
        return new NodeJvm(mainClass, classPath, concat(options, extraOptions));
    }

    private static List<String> concat(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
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
        String paths = classPath.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
        return concat(options, List.of("-cp", paths));
    }

    /** The options go in an argument file: {@link ProcessHandle} reports no arguments for a command over 4 KiB. */
    void writeOptionsFile(Path optionsFile) throws IOException {
        List<String> lines = listOptions().stream()
                .map(option -> "\"" + option.replace("\\", "\\\\").replace("\"", "\\\"") + "\"")
                .toList();
        Files.write(optionsFile, lines);
    }

    List<String> createCommand(Path optionsFile, Path configFile) {
        return List.of(getExecutable(), "@" + optionsFile, mainClass, "node", "--config", configFile.toString());
    }
}
