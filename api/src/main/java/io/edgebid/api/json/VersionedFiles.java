package io.edgebid.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonMappingException;
import io.edgebid.api.json.Json.UnknownKeys;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.error.MarkedYAMLException;

/**
 * Reads configuration files, which have the key {@code version}, by the rules of {@link Json}. A name ending in .yaml or
 * .yml means YAML.
 */
public final class VersionedFiles {
    private record Header(int version) {}

    private interface TokenCheck {
        @Nullable
        String findError(String key, JsonToken token, String text);
    }

    private VersionedFiles() {}

    /** Checks the version first, since the other keys of an unknown version may not parse. */
    public static <T> T read(Path file, Class<T> type, int expectedVersion) {
        try {
            int version = readValue(file, Header.class, UnknownKeys.IGNORE).version();
            if (version != expectedVersion) {
                throw locateError(file, "version must be " + expectedVersion + " for this release, got " + version);
            }
            return readValue(file, type, UnknownKeys.REJECT);
        } catch (IOException e) {
            throw new InvalidInputException(file + ": " + ErrorMessages.describeReadFailure(e), e);
        }
    }

    /** Reads a user's file that has no version, with the same error lines. */
    public static <T> T readUnversioned(Path file, Class<T> type) {
        try {
            return readValue(file, type, UnknownKeys.REJECT);
        } catch (IOException e) {
            throw new InvalidInputException(file + ": " + ErrorMessages.describeReadFailure(e), e);
        }
    }

    /** Runs a check of what was read from {@code file}, and adds the line to its {@link IllegalArgumentException}. */
    public static void validateContent(Path file, Runnable check) {
        try {
            check.run();
        } catch (IllegalArgumentException invalid) {
            try {
                throw locateError(file, String.valueOf(invalid.getMessage()));
            } catch (IOException e) {
                throw new InvalidInputException(file + ": " + invalid.getMessage(), e);
            }
        }
    }

    /** Rejects a null value of each key that {@code keyFilter} accepts, which {@link #read} takes for an absent key. */
    public static void rejectNullValues(Path file, Predicate<String> keyFilter) {
        checkTokens(
                file,
                (key, token, _) ->
                        token == JsonToken.VALUE_NULL && keyFilter.test(key) ? NonNullDeserializer.MESSAGE : null);
    }

    /**
     * Rejects a decimal such as 3.600, in a file whose numbers people may type with a point between thousands. A fraction
     * needs no final 0, so 12.345 is one, as every JSON and YAML writer prints it.
     */
    public static void rejectThousandsPoints(Path file) {
        checkTokens(
                file,
                (_, token, text) -> token == JsonToken.VALUE_NUMBER_FLOAT
                                && text.endsWith("0")
                                && WholeNumberDeserializer.THOUSANDS_PATTERN
                                        .matcher(text)
                                        .matches()
                        ? "%s is ambiguous: write %s, or %s for a fraction"
                                .formatted(text, text.replace(".", ""), Double.valueOf(text))
                        : null);
    }

    private static void checkTokens(Path file, TokenCheck check) {
        try (InputStream input = Files.newInputStream(file);
                JsonParser parser = createParser(file, input)) {
            while (parser.nextToken() != null) {
                String key = parser.currentName();
                String error = key == null ? null : check.findError(key, parser.currentToken(), parser.getText());
                if (error != null) {
                    throw new InvalidInputException(
                            file + ", line " + parser.currentTokenLocation().getLineNr() + ": " + key + ": " + error);
                }
            }
        } catch (IOException e) {
            throw new InvalidInputException(file + ": " + ErrorMessages.describeReadFailure(e), e);
        }
    }

    private static <T> T readValue(Path file, Class<T> type, UnknownKeys unknownKeys) throws IOException {
        try (InputStream input = Files.newInputStream(file);
                JsonParser parser = createParser(file, input)) {
            return Json.readValue(parser, type, unknownKeys, file.toString());
        } catch (InvalidInputException e) {
            if (e.getCause() instanceof JsonMappingException cause
                    && !(cause.getCause() instanceof JsonProcessingException)) {
                throw locateError(file, ErrorMessages.describeJsonError(cause));
            }
            throw isYaml(file) ? restateAsYamlError(file, e) : e;
        }
    }

    private static InvalidInputException restateAsYamlError(Path file, InvalidInputException error) throws IOException {
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            if (cause instanceof MarkedYAMLException syntax) {
                int line = syntax.getProblemMark().getLine() + 1;
                return new InvalidInputException(
                        file + ", line " + line + ": invalid YAML: " + syntax.getProblem(), error);
            }
            if (cause instanceof CharacterCodingException encoding) {
                throw encoding;
            }
        }
        return new InvalidInputException(String.valueOf(error.getMessage()).replace(" JSON", " YAML"), error);
    }

    /**
     * Adds the line of the longest key path that {@code description} starts with. The parser's position is of no use,
     * since a record is validated only after its last key.
     */
    private static InvalidInputException locateError(Path file, String description) throws IOException {
        String target = toSegments("/" + description);
        int line = 1;
        int matchLength = 0;
        try (InputStream input = Files.newInputStream(file);
                JsonParser parser = createParser(file, input)) {
            try {
                while (parser.nextToken() != null) {
                    String path = toSegments(parser.getParsingContext().pathAsPointer() + "/");
                    if (path.length() > matchLength && target.startsWith(path)) {
                        matchLength = path.length();
                        line = parser.currentTokenLocation().getLineNr();
                    }
                }
            } catch (JsonProcessingException _) {
                // The parser has reached this error or a later one.
            }
        }
        return new InvalidInputException(file + ", line " + line + ": " + description);
    }

    private static String toSegments(String path) {
        return path.replaceAll("[\\[\\].: /]+", "/");
    }

    private static JsonParser createParser(Path file, InputStream input) throws IOException {
        return isYaml(file) ? YamlParsers.createParser(input) : Json.MAPPER.createParser(input);
    }

    private static boolean isYaml(Path file) {
        return file.toString().matches("(?is).*\\.ya?ml");
    }
}
