package io.edgebid.node.executor.image;

import io.edgebid.node.executor.sandbox.Namespaces;
import io.edgebid.node.executor.sandbox.SandboxSpec.Kind;
import io.edgebid.node.executor.sandbox.SandboxSpec.Mount;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Lets a container run the host's sh and env, which hold its command back until it has its limits, and an adapter's JVM. An image
 * may have no shell and another C library, so they run through the host's own dynamic loader.
 */
record HostPrograms(List<Mount> mounts) {
    private static final String DIRECTORY = "/.edgebid-host";

    /** Blocks. This JVM has mapped the loader and the C library too. */
    static HostPrograms findPrograms() throws IOException {
        List<String> files = Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1).stream()
                .filter(line -> line.contains("/"))
                .map(line -> line.substring(line.indexOf('/')).replace(" (deleted)", ""))
                .toList();
        return new HostPrograms(List.of(
                new Mount(
                        Kind.READ_ONLY,
                        DIRECTORY + "/loader",
                        findFile(files, "ld-linux[^/]*").toString()),
                new Mount(
                        Kind.READ_ONLY,
                        DIRECTORY + "/lib",
                        findFile(files, "libc\\.so\\.6").resolveSibling("").toString()),
                new Mount(Kind.READ_ONLY, DIRECTORY + "/sh", Namespaces.findProgram("sh")),
                new Mount(Kind.READ_ONLY, DIRECTORY + "/env", Namespaces.findProgram("env"))));
    }

    /** {@code name} is sh or env. */
    static List<String> createCommand(String name) {
        return loadProgram(DIRECTORY + "/" + name);
    }

    /** Adds the JDK and each path that the adapter's words name, at their paths on the host, and returns the words that run it. */
    static List<String> addAdapter(List<String> words, List<Mount> mounts) {
        Set<String> paths = new TreeSet<>(List.of(System.getProperty("java.home")));
        words.stream()
                .skip(1)
                .flatMap(word -> Stream.of(word.split("[=:]", -1)))
                .filter(word -> word.startsWith("/") && Files.exists(Path.of(word)))
                .forEach(paths::add);
        for (String path : paths) {
            if (paths.stream().noneMatch(other -> path.startsWith(other + "/"))) {
                mounts.add(new Mount(Kind.READ_ONLY, path, ""));
            }
        }
        // By default the JVM starts a process through a helper program, which needs the host's loader at its usual
        // path.
        return Stream.of(
                        loadProgram(words.getFirst()),
                        List.of("-Djdk.lang.Process.launchMechanism=FORK"),
                        words.subList(1, words.size()))
                .flatMap(List::stream)
                .toList();
    }

    private static List<String> loadProgram(String program) {
        return List.of(DIRECTORY + "/loader", "--inhibit-cache", "--library-path", DIRECTORY + "/lib", program);
    }

    private static Path findFile(List<String> files, String namePattern) throws IOException {
        return files.stream()
                .filter(file -> file.matches(".*/" + namePattern))
                .findFirst()
                .map(Path::of)
                .orElseThrow(() -> new IOException("cannot find the host's " + namePattern));
    }
}
