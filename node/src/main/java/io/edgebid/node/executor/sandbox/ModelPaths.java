package io.edgebid.node.executor.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The existing paths that a command and its environment name, and the installations of their programs. */
final class ModelPaths {
    private static final Set<String> PROGRAM_DIRECTORY_NAMES = Set.of("bin", "sbin", "shims");
    private static final String WORD_SEPARATORS = "[\\s=:,;&|'\"<>()]+";
    private static final Pattern SHEBANG = Pattern.compile("\\A#!\\s*(/[!-~]+)");
    private static final Pattern BASE_INTERPRETER_DIRECTORY = Pattern.compile("(?m)^home *= *(/[ -~]+)");
    private static final int MAX_HEADER_BYTES = 1024;
    private static final Path USER_HOME = Path.of(System.getProperty("user.home"));

    private final @Nullable Path baseDirectory;
    private final Collection<Path> untrustedDirectories;
    private final List<Path> searchPath;
    private final Set<ResolvedPath> paths = new LinkedHashSet<>();
    private final Set<Path> installations = new HashSet<>();
    private final List<Path> namedPaths = new ArrayList<>();

    /**
     * @param baseDirectory where relative paths start; null ignores them
     * @param untrustedDirectories nothing in them is followed or read, since a task may have written it
     */
    ModelPaths(
            List<String> command,
            Map<String, String> environment,
            @Nullable Path baseDirectory,
            Collection<Path> untrustedDirectories) {
        this.baseDirectory = baseDirectory;
        this.untrustedDirectories = untrustedDirectories;
        this.searchPath = Stream.of(environment.getOrDefault("PATH", "").split(":", -1))
                .filter(entry -> entry.contains("/"))
                .flatMap(entry -> toPath(entry).stream())
                .toList();
        searchPath.forEach(this::addInstallation);
        // The packages of "pip install --user".
        addPath(USER_HOME.resolve(".local/lib"));
        List<String> words = command.stream().flatMap(this::splitWords).toList();
        words.forEach(word -> findProgram(word).ifPresent(this::addPath));
        words.forEach(this::addNamedPath);
        environment.forEach((name, value) -> {
            if (!name.equals("PATH") && !name.equals("HOME")) {
                splitWords(value).forEach(this::addNamedPath);
            }
        });
    }

    Set<ResolvedPath> getPaths() {
        return paths;
    }

    /** Returns whether the command or the environment names {@code realPath} itself. */
    boolean isNamed(Path realPath) {
        return namedPaths.contains(realPath);
    }

    Optional<Path> findProgram(String name) {
        return (name.contains("/")
                        ? toPath(name).stream()
                        : searchPath.stream().map(directory -> directory.resolve(name)))
                .filter(ModelPaths::isProgram)
                .findFirst();
    }

    /** Splits a text such as {@code --model=/data/x} or a shell script, but not a path that has such characters. */
    private Stream<String> splitWords(String text) {
        String value = text.replaceFirst("^[\\w-]+=", "");
        return findNamedPath(value).isPresent() ? Stream.of(value) : Stream.of(value.split(WORD_SEPARATORS, -1));
    }

    /** A plain word names only a file, and {@code //host/path} is the rest of a URL. */
    private Optional<Path> findNamedPath(String word) {
        boolean hasPathSyntax = word.contains("/") || word.equals(".");
        return toPath(word)
                .filter(path ->
                        !word.matches("//[^/].*") && (hasPathSyntax ? Files.exists(path) : Files.isRegularFile(path)));
    }

    private Optional<Path> toPath(String word) {
        return word.startsWith("/")
                ? Optional.of(Path.of(word))
                : Optional.ofNullable(baseDirectory).map(base -> base.resolve(word));
    }

    private void addNamedPath(String word) {
        findNamedPath(word).flatMap(this::addPath).ifPresent(namedPaths::add);
    }

    /** Also adds what is needed to run {@code path}. Returns its real path if it was added, now or earlier. */
    private Optional<Path> addPath(Path path) {
        Optional<ResolvedPath> result = ResolvedPath.resolve(path, untrustedDirectories);
        if (result.isEmpty() || !Files.exists(result.get().realPath())) {
            return Optional.empty();
        }
        Path realPath = result.get().realPath();
        if (paths.add(result.get())) {
            readPath(realPath, SHEBANG).ifPresent(this::addPath);
            readPath(realPath.resolve("pyvenv.cfg"), BASE_INTERPRETER_DIRECTORY).ifPresent(directory -> {
                addInstallation(directory);
                addPath(realPath.resolve("bin/python"));
            });
            Stream.concat(Stream.of(realPath), result.get().targetsByLink().keySet().stream())
                    .filter(file -> isProgram(file) && isProgramDirectory(file.resolveSibling("")))
                    .forEach(file -> addInstallation(file.resolveSibling("")));
        }
        return Optional.of(realPath);
    }

    /** Adds a directory of programs, and the prefix that has their libraries unless it also holds unrelated files. */
    private void addInstallation(Path directory) {
        Path prefix = directory.resolveSibling("");
        if (installations.add(directory) && addPath(directory).isPresent() && isProgramDirectory(directory)) {
            boolean general = prefix.getNameCount() <= 1
                    || prefix.resolveSibling("").endsWith("home")
                    || prefix.equals(USER_HOME)
                    || prefix.endsWith(".local");
            for (String name : List.of("lib", "libexec")) {
                if (addPath(prefix.resolve(name)).isPresent() && !general) {
                    addPath(prefix);
                }
            }
        }
    }

    /** Returns the first path that {@code pattern} captures in the beginning of {@code file}, if any. */
    private Optional<Path> readPath(Path file, Pattern pattern) {
        if (ResolvedPath.isWithin(file, untrustedDirectories) || !Files.isRegularFile(file)) {
            return Optional.empty();
        }
        try (InputStream input = Files.newInputStream(file)) {
            String header = new String(input.readNBytes(MAX_HEADER_BYTES), UTF_8);
            return pattern.matcher(header).results().findFirst().map(match -> Path.of(match.group(1)));
        } catch (IOException _) {
            // A binary need not be readable.
            return Optional.empty();
        }
    }

    private static boolean isProgram(Path file) {
        return Files.isRegularFile(file) && Files.isExecutable(file);
    }

    private static boolean isProgramDirectory(Path directory) {
        return PROGRAM_DIRECTORY_NAMES.contains(String.valueOf(directory.getFileName()));
    }
}
