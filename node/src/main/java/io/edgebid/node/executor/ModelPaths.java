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
    private static final int MAX_SCRIPT_BYTES = 16 * 1024;
    /** Naming a file there is no reason to share the directory. */
    private static final Set<String> SYSTEM_DIRECTORIES =
            Set.of("/", "/boot", "/etc", "/home", "/opt", "/run", "/usr", "/var", "/var/lib");

    /** Lists the installations, such as virtual environments, of the programs that the command or {@code PATH} leads to. */
    List<Path> listProgramPaths() throws IOException {
        String name = model.command().getFirst();
        // A node that bid on a model whose program is missing would attract tasks that can only fail.
        if (findProgram(name).isEmpty()) {
            throw new InvalidInputException("process_executor: a command's program is not an executable file: " + name);
        }
        List<Path> files = new ArrayList<>();
        for (Path file : listNamedFiles(model.command().stream())) {
            files.addAll(listLinkChain(file));
            for (Path program : listNamedFiles(readScript(file).lines())) {
                if (isProgramDirectory(program.resolveSibling(""))) {
                    files.addAll(listLinkChain(program));
                }
            }
        }
        return Stream.of(
                        files.stream().map(file -> file.resolveSibling("")),
                        splitSearchPath(getSearchPath()),
                        // The packages of "pip install --user".
                        Stream.of(PrivatePaths.getHome().resolve(".local/lib")))
                .flatMap(paths -> paths)
                .map(ModelPaths::widenToInstallation)
                .filter(path -> Files.exists(path) && !isGeneralDirectory(path))
                .distinct()
                .toList();
    }

    /** Lists each existing path that an argument or a variable names, and the directory that has or will have it. */
    List<Path> listDataPaths() throws IOException {
        Stream<String> variables = model.getEnvironment().entrySet().stream()
                .filter(variable -> !variable.getKey().equals("PATH"))
                .map(variable -> variable.getValue());
        List<Path> paths = new ArrayList<>();
        for (Path path : listNamedPaths(Stream.concat(model.command().stream(), variables))) {
            Path existing = path;
            while (!Files.exists(existing)) {
                existing = existing.resolveSibling("");
            }
            for (Path link : listLinkChain(existing)) {
                Path directory = Files.isDirectory(link) ? link : link.resolveSibling("");
                for (Path candidate : isProgramDirectory(directory) ? List.<Path>of() : List.of(directory, link)) {
                    if (!isSystemDirectory(candidate) && !isSystemDirectory(candidate.toRealPath())) {
                        paths.add(candidate);
                    }
                }
            }
        }
        return paths;
    }

    private List<Path> listNamedPaths(Stream<String> texts) {
        return texts.flatMap(this::splitWords)
                // The second kind is the rest of a URL.
                .filter(word -> word.contains("/") && !word.startsWith("//"))
                .map(word -> workingDirectory.resolve(word).normalize())
                .toList();
    }

    private List<Path> listNamedFiles(Stream<String> texts) {
        return texts.flatMap(text -> Stream.concat(Stream.of(text), Stream.of(text.split(WORD_SEPARATORS, -1))))
                .distinct()
                .flatMap(word -> Stream.concat(
                        findProgram(word).stream(),
                        Stream.of(workingDirectory.resolve(word).normalize())))
                .filter(Files::isRegularFile)
                .distinct()
                .toList();
    }

    /** Splits a text such as {@code --model=/data/x} or a shell script, but not a path that has such characters. */
    private Stream<String> splitWords(String text) {
        String value = text.replaceFirst("^[\\w-]+=", "");
        return Files.isDirectory(workingDirectory.resolve(value).resolveSibling(""))
                ? Stream.of(value)
                : Stream.of(value.split(WORD_SEPARATORS, -1));
    }

    private String getSearchPath() {
        return model.getEnvironment().getOrDefault("PATH", System.getenv().getOrDefault("PATH", ""));
    }

    private Optional<Path> findProgram(String name) {
        return (name.contains("/") ? Stream.of(workingDirectory) : splitSearchPath(getSearchPath()))
                .map(directory -> directory.resolve(name).normalize())
                .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
                .findFirst();
    }

    private Stream<Path> splitSearchPath(String searchPath) {
        return Stream.of(searchPath.split(":", -1))
                .map(directory -> workingDirectory.resolve(directory).normalize());
    }

    /** Returns the beginning of a script, in ASCII, or an empty text for any other file. */
    private static String readScript(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            String text = new String(input.readNBytes(MAX_SCRIPT_BYTES), ISO_8859_1);
            return text.startsWith("#!") || file.toString().endsWith(".sh")
                    ? text.replaceAll("^#!|[^\\p{Print}\\n]", " ")
                    : "";
        } catch (IOException _) {
            // A binary need not be readable.
            return "";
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

    private static boolean isProgramDirectory(Path directory) {
        return PROGRAM_DIRECTORY_NAMES.contains(String.valueOf(directory.getFileName()));
    }

    private static Path widenToInstallation(Path directory) {
        Path parent = directory.resolveSibling("");
        // The rest of ~/.local holds the user's data.
        return isProgramDirectory(directory) && !isGeneralDirectory(parent) && !parent.endsWith(".local")
                ? parent
                : directory;
    }

    private static boolean isGeneralDirectory(Path path) {
        return isSystemDirectory(path) || path.equals(PrivatePaths.getHome()) || TaskFileSystem.isTemporary(path);
    }

    private static boolean isSystemDirectory(Path path) {
        return SYSTEM_DIRECTORIES.contains(path.toString())
                || (!path.startsWith("/dev/shm")
                        && Stream.of("/dev", "/proc", "/sys").anyMatch(path::startsWith));
    }
}
