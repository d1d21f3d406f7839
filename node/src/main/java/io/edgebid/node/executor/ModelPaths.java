package io.edgebid.node.executor;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Derives, from the paths in a model's command and environment, the directories that its processes need. */
record ModelPaths(Model model, Path workingDirectory) {
    private static final Set<String> PROGRAM_DIRECTORY_NAMES = Set.of("bin", "sbin", "shims");
    private static final String PATH_SEPARATORS = "[\\s=:,;'\"<>()]+";

    /** Lists the installations of the program and of the model's own {@code PATH}, such as a virtual environment. */
    List<Path> listProgramPaths() throws IOException {
        Path program = findProgram();
        List<Path> programs = new ArrayList<>(List.of(program));
        while (Files.isSymbolicLink(program)) {
            program = program.toAbsolutePath()
                    .resolveSibling("")
                    .toRealPath()
                    .resolve(Files.readSymbolicLink(program))
                    .normalize();
            programs.add(program);
        }
        Stream<Path> directories = Stream.concat(
                programs.stream().flatMap(file -> widenToParent(file).stream()),
                splitSearchPath(model.getEnvironment().getOrDefault("PATH", "")).filter(Files::isDirectory));
        return directories
                .flatMap(path -> PROGRAM_DIRECTORY_NAMES.contains(String.valueOf(path.getFileName()))
                        ? widenToParent(path).stream()
                        : Stream.of(path))
                .filter(path -> !isGeneralDirectory(path))
                .toList();
    }

    /** Lists each directory that an argument or a variable names, and the directory of each file. */
    List<Path> listDataPaths() {
        Stream<String> variables = model.getEnvironment().entrySet().stream()
                .filter(variable -> !variable.getKey().equals("PATH"))
                .map(variable -> variable.getValue());
        return Stream.concat(model.command().stream().skip(1), variables)
                .flatMap(text -> Stream.concat(Stream.of(text), Stream.of(text.split(PATH_SEPARATORS, -1))))
                .filter(word -> word.contains("/"))
                .map(word -> workingDirectory.resolve(word).normalize())
                .flatMap(path -> Files.isDirectory(path) ? Stream.of(path) : widenToParent(path).stream())
                .filter(path -> !isGeneralDirectory(path))
                .toList();
    }

    /** A node that bid on a model whose program is missing would attract tasks that can only fail. */
    private Path findProgram() {
        String program = model.command().getFirst();
        String searchPath =
                model.getEnvironment().getOrDefault("PATH", System.getenv().getOrDefault("PATH", ""));
        return (program.contains("/") ? Stream.of(workingDirectory) : splitSearchPath(searchPath))
                .map(directory -> directory.resolve(program).normalize())
                .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        "process_executor: a command's program is not an executable file: " + program));
    }

    private Stream<Path> splitSearchPath(String searchPath) {
        return Stream.of(searchPath.split(":", -1))
                .map(directory -> workingDirectory.resolve(directory).normalize());
    }

    /** Returns the parent if it is specific to the model, and otherwise {@code path} if that exists. */
    private static Optional<Path> widenToParent(Path path) {
        Path parent = path.resolveSibling("");
        return parent.getNameCount() > 1 && Files.isDirectory(parent) && !isGeneralDirectory(parent)
                ? Optional.of(parent)
                : Optional.of(path).filter(Files::exists);
    }

    /** Naming the home directory, a temporary directory or a device is no reason to share it. */
    private static boolean isGeneralDirectory(Path path) {
        return Path.of(System.getProperty("user.home")).startsWith(path)
                || path.getNameCount() == 0
                || TaskFileSystem.isTemporary(path)
                || (!path.startsWith("/dev/shm")
                        && Stream.of("/dev", "/proc", "/sys").anyMatch(path::startsWith));
    }
}
