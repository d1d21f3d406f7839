package io.edgebid.node.server;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the small text files that a node keeps about its data. */
final class DataFiles {
    private DataFiles() {}

    static String readText(Path file) throws IOException {
        try {
            return Files.readString(file);
        } catch (CharacterCodingException e) {
            throw new IOException(file + " is corrupt: it is not UTF-8 text", e);
        }
    }
}
