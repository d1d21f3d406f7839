package io.edgebid.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How a node's JVM is started: with this process's JDK and class path, and the options of an installed node.
 *
 * @param extraOptions follow those options, and so override them
 */
public record NodeJvm(String mainClass, List<String> extraOptions) {
    /** For hundreds of JVMs on one host; journal/jvm-flags.md has what each gains. */
    static final List<String> SINGLE_HOST_OPTIONS = List.of(
            "-XX:ActiveProcessorCount=2",
            // At a fixed address, the class archive's pages are shared by all nodes of a host.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0",
            // Method profiles serve only C2, and enlarge the archive.
            "-XX:-AOTRecordTraining",
            "-XX:-AOTReplayTraining",
            // Saves four wake-ups a second; a node hardly locks.
            "-XX:AsyncDeflationInterval=0");

    private static final List<String> INSTALLED_OPTIONS = (System.getProperty("os.name")
                            .equals("Linux")
                    ? Stream.of("node.options", "node-linux.options")
                    : Stream.of("node.options"))
            .flatMap(NodeJvm::readOptions)
            .toList();

    /** Reads a file of bin/, which the build copies into this module. */
    private static Stream<String> readOptions(String fileName) {
        try (InputStream input = requireNonNull(NodeJvm.class.getResourceAsStream("/" + fileName))) {
            return new String(input.readAllBytes(), UTF_8).lines().filter(line -> line.startsWith("-"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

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
        return Stream.of(INSTALLED_OPTIONS, extraOptions, List.of("-cp", classPath))
                .flatMap(List::stream)
                .toList();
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
