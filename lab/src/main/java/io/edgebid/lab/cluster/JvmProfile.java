package io.edgebid.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A set of options for a node's JVM, from the files of bin/, which the build copies into this module. */
public enum JvmProfile {
    /** That of an installed node. */
    PRODUCTION,
    /** For many nodes on one host: a small heap, and only the C1 compiler. */
    COMPACT;

    /** {@code cached} says whether the JVM records or uses an AOT cache, which C2 needs. */
    public List<String> listOptions(boolean cached) {
        List<String> fileNames = new ArrayList<>(List.of("node.options"));
        if (System.getProperty("os.name").equals("Linux")) {
            fileNames.add("node-linux.options");
        }
        fileNames.add(this == PRODUCTION && cached ? "node-c2.options" : "node-c1.options");
        if (this == COMPACT) {
            fileNames.add("node-compact.options");
        }
        return fileNames.stream().flatMap(JvmProfile::readOptions).toList();
    }

    private static Stream<String> readOptions(String fileName) {
        try (InputStream input = requireNonNull(JvmProfile.class.getResourceAsStream("/" + fileName))) {
            return new String(input.readAllBytes(), UTF_8).lines().filter(line -> line.startsWith("-"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
