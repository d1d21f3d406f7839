package io.edgebid.node.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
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
    private final List<Path> namedPaths = new ArrayList<>();

    /**
     * @param baseDirectory where relative paths start; null ignores them
     * @param untrustedDirectories nothing in them is followed or read, since a task may have written it
     */
    ModelPaths(
            List<String> command,
            Map<String, String> environment,
            @Nullable Path baseDirectory,
            Collection<Path> untrustedDirectories)
            throws IOException {
        this.baseDirectory = baseDirectory;
        this.untrustedDirectories = untrustedDirectories;
        this.searchPath = Stream.of(environment.getOrDefault("PATH", "").split(":", -1))
                .filter(entry -> entry.contains("/"))
                .flatMap(entry -> toPath(entry).stream())
                .toList();
        for (Path directory : searchPath) {
            addInstallation(directory);
        }
        // The packages of "pip install --user".
        addPath(USER_HOME.resolve(".local/lib"));
        List<String> words = command.stream().flatMap(this::splitWords).toList();
        for (String word : words) {
            for (Path program : findProgram(word).stream().toList()) {
                addPath(program);
            }
        }
        Stream<String> values = environment.keySet().stream()
                .filter(name -> !name.equals("PATH") && !name.equals("HOME"))
                .map(environment::get);
        for (String word :
                Stream.concat(words.stream(), values.flatMap(this::splitWords)).toList()) {
            for (Path path : findNamedPath(word).stream().toList()) {
                addPath(path).ifPresent(namedPaths::add);
            }
        }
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
                .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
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

    /** Also adds what is needed to run {@code path}. Returns its real path if it was added, now or earlier. */
    private Optional<Path> addPath(Path path) throws IOException {
        Optional<ResolvedPath> resolved =
                ResolvedPath.resolve(path, untrustedDirectories).filter(result -> Files.exists(result.realPath()));
        if (resolved.isPresent() && paths.add(resolved.get())) {
            Path realPath = resolved.get().realPath();
            if (Files.isDirectory(realPath)) {
                for (Path directory : readPaths(realPath.resolve("pyvenv.cfg"), BASE_INTERPRETER_DIRECTORY)) {
                    addInstallation(directory);
                    addPath(realPath.resolve("bin/python"));
                }
            } else {
                for (Path interpreter : readPaths(realPath, SHEBANG)) {
                    addPath(interpreter);
                }
                for (Path file : Stream.concat(Stream.of(realPath), resolved.get().targetsByLink().keySet().stream())
                        .toList()) {
                    if (isProgramDirectory(file.resolveSibling(""))
                            && Files.isExecutable(file)
                            && Files.isRegularFile(file)) {
                        addInstallation(file.resolveSibling(""));
                    }
                }
            }
        }
        return resolved.map(ResolvedPath::realPath);
    }

    /** Adds a directory of programs, and the prefix that has their libraries unless it also holds unrelated files. */
    private void addInstallation(Path directory) throws IOException {
        Path prefix = directory.resolveSibling("");
        if (addPath(directory).isPresent() && isProgramDirectory(directory)) {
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
    private List<Path> readPaths(Path file, Pattern pattern) {
        if (ResolvedPath.isWithin(file, untrustedDirectories) || !Files.isRegularFile(file)) {
            return List.of();
        }
        try (InputStream input = Files.newInputStream(file)) {
            Matcher match = pattern.matcher(new String(input.readNBytes(MAX_HEADER_BYTES), UTF_8));
            return match.find() ? List.of(Path.of(match.group(1))) : List.of();
        } catch (IOException _) {
            // A binary need not be readable.
            return List.of();
        }
    }

    private static boolean isProgramDirectory(Path directory) {
        return PROGRAM_DIRECTORY_NAMES.contains(String.valueOf(directory.getFileName()));
    }
}
