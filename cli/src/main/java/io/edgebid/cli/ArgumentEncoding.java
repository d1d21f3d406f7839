package io.edgebid.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The JVM replaces each undecodable byte of an argument with U+FFFD, so two ids could become one. */
final class ArgumentEncoding {
    static final String CHARSET_NAME = System.getProperty("native.encoding");

    private ArgumentEncoding() {}

    /** Returns whether the argument at {@code index} has a U+FFFD that the caller may not have passed. */
    static boolean isAltered(List<String> arguments, int index) {
        String argument = arguments.get(index);
        if (!argument.contains("\uFFFD")) {
            return false;
        }
        try {
            // One character for each byte. The JVM's own options come first, and a NUL ends each argument.
            String[] passed =
                    Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1).split("\0", -1);
            int passedIndex = passed.length - 1 - arguments.size() + index;
            String encoded = new String(argument.getBytes(Charset.forName(CHARSET_NAME)), ISO_8859_1);
            return passedIndex < 0 || !passed[passedIndex].equals(encoded);
        } catch (IOException _) {
            // Only Linux shows the bytes.
            return true;
        }
    }
}
