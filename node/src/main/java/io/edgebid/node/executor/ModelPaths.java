package io.edgebid.node.executor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import java.io.IOException;
import java.io.InputStream;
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
    private static final String WORD_SEPARATORS = "[\\s=:,;'\"<>()]+";
    private static final int MAX_SHEBANG_BYTES = 256;

    /** Lists the installations, such as virtual environments, of the command's programs and of the model's {@code PATH}. */
    List<Path> listProgramPaths() throws IOException {
        String name = model.command().getFirst();
        // A node that bid on a model whose program is missing would attract tasks that can only fail.
        Path program = findProgram(name)
                .orElseThrow(() -> new InvalidInputException(
                        "process_executor: a command's program is not an executable file: " + name));
        List<Path> files = new ArrayList<>();
        for (String word : splitWords(Stream.concat(model.command().stream(), readShebang(program).stream()))) {
            Path file = findProgram(word).orElse(null);
            if (file != null) {
                files.addAll(listLinkChain(file));
            }
        }
        return Stream.concat(
                        files.stream().flatMap(file -> widenToParent(file).stream()),
                        splitSearchPath(model.getEnvironment().getOrDefault("PATH", "")))
                .flatMap(ModelPaths::widenToInstallation)
                .filter(path -> Files.exists(path) && !isGeneralDirectory(path))
                .toList();
    }

    /** Lists each directory that an argument or a variable names, and the directory of each file. */
    List<Path> listDataPaths() {
        Stream<String> variables = model.getEnvironment().entrySet().stream()
                .filter(variable -> !variable.getKey().equals("PATH"))
                .map(variable -> variable.getValue());
        return splitWords(Stream.concat(model.command().stream().skip(1), variables)).stream()
                .filter(word -> word.contains("/"))
                .map(word -> workingDirectory.resolve(word).normalize())
                .flatMap(path -> Files.isDirectory(path) ? Stream.of(path) : widenToParent(path).stream())
                .filter(path -> !isGeneralDirectory(path))
                .toList();
    }

    private Optional<Path> findProgram(String name) {
        String searchPath =
                model.getEnvironment().getOrDefault("PATH", System.getenv().getOrDefault("PATH", ""));
        return (name.contains("/") ? Stream.of(workingDirectory) : splitSearchPath(searchPath))
                .map(directory -> directory.resolve(name).normalize())
                .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
                .findFirst();
    }

    private Stream<Path> splitSearchPath(String searchPath) {
        return Stream.of(searchPath.split(":", -1))
                .map(directory -> workingDirectory.resolve(directory).normalize());
    }

    /** Returns each text whole, and the parts of one such as {@code --model=/data/x} or a shell script. */
    private static List<String> splitWords(Stream<String> texts) {
        return texts.flatMap(text -> Stream.concat(Stream.of(text), Stream.of(text.split(WORD_SEPARATORS, -1))))
                .distinct()
                .toList();
    }

    private static Optional<String> readShebang(Path program) {
        try (InputStream input = Files.newInputStream(program)) {
            return new String(input.readNBytes(MAX_SHEBANG_BYTES), ISO_8859_1)
                    .lines()
                    .findFirst()
                    .filter(line -> line.matches("#!\\p{Print}+"))
                    .map(line -> line.substring("#!".length()));
        } catch (IOException _) {
            // A binary need not be readable.
            return Optional.empty();
        }
    }

    /** Lists {@code file} and each path that its symbolic links lead through. */
    private static List<Path> listLinkChain(Path file) throws IOException {
        List<Path> chain = new ArrayList<>(List.of(file));
        while (Files.isSymbolicLink(chain.getLast())) {
            Path link = chain.getLast();
            chain.add(link.resolveSibling("")
                    .toRealPath()
                    .resolve(Files.readSymbolicLink(link))
                    .normalize());
        }
        return chain;
    }

    private static Stream<Path> widenToInstallation(Path path) {
        if (!PROGRAM_DIRECTORY_NAMES.contains(String.valueOf(path.getFileName()))) {
            return Stream.of(path);
        }
        // The rest of ~/.local holds the user's data.
        return path.endsWith(".local/bin") ? Stream.of(path, path.resolveSibling("lib")) : widenToParent(path).stream();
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
