package io.edgebid.api.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/**
 * Converts between records and JSON text.
 *
 * <p>Keys are the record's component names in snake_case, and enum constants are lower case. A component is required
 * unless it is {@code @Nullable}; null components are not written. An {@link IllegalArgumentException} from a record's
 * constructor becomes the cause in the error message.
 */
public final class Json {
    static final int MAX_NESTING_DEPTH = 32;
    static final long MAX_DOCUMENT_BYTES = 256L << 20;

    static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_NESTING_DEPTH)
                            .maxDocumentLength(MAX_DOCUMENT_BYTES)
                            .build())
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .annotationIntrospector(new RequiredComponentIntrospector())
            .addModule(WholeNumberDeserializer.createModule()
                    .addDeserializer(String.class, new StrictStringDeserializer()))
            .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS, MapperFeature.ACCEPT_CASE_INSENSITIVE_VALUES)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .accessorNaming(new ComponentAccessorNaming())
            .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .build();

    /** A tree keeps each number as written, so that it gets the same checks when it is parsed again. */
    private static final ObjectReader STRICT_READER = MAPPER.reader()
            .with(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

    private static final ObjectReader TOLERANT_READER = STRICT_READER
            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .with(DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE);

    /** Users' input rejects unknown keys; output of another version of the product may have added some. */
    public enum UnknownKeys {
        REJECT,
        IGNORE
    }

    private Json() {}

    /**
     * Parses one value and rejects unknown keys.
     *
     * @param source names the input in error messages, such as "request body"
     * @throws InvalidInputException if {@code content} is not a valid {@code type}
     */
    public static <T> T parse(byte[] content, Class<T> type, String source) {
        return parse(content, type, source, UnknownKeys.REJECT);
    }

    public static <T> T parse(byte[] content, Class<T> type, String source, UnknownKeys unknownKeys) {
        try (JsonParser parser = MAPPER.createParser(content)) {
            return readValue(parser, type, unknownKeys, source);
        } catch (IOException e) {
            throw new InvalidInputException(source + ": " + ErrorMessages.describeReadFailure(e), e);
        }
    }

    /** Returns {@code value} as UTF-8 on one line, with no line terminator. */
    public static byte[] toBytes(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static String toText(Object value) {
        return new String(toBytes(value), StandardCharsets.UTF_8);
    }

    public static String toPrettyText(Object value) {
        try {
            return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns one object with the keys of both records, for formats that extend another format's lines. */
    public static ObjectNode mergeObjects(Object first, Object second) {
        return MAPPER.<ObjectNode>valueToTree(first).setAll(MAPPER.<ObjectNode>valueToTree(second));
    }

    /** Reverses {@link #mergeObjects}: reads the keys of {@code object} that {@code type} declares. */
    public static <T> T extractObject(ObjectNode object, Class<T> type) {
        try {
            return TOLERANT_READER.treeToValue(object, type);
        } catch (JsonProcessingException e) {
            throw new InvalidInputException(ErrorMessages.describeJsonError(e), e);
        }
    }

    static ObjectReader createReader(Class<?> type, UnknownKeys unknownKeys) {
        return (unknownKeys == UnknownKeys.REJECT ? STRICT_READER : TOLERANT_READER).forType(type);
    }

    static <T> T readValue(JsonParser parser, Class<T> type, UnknownKeys unknownKeys, String source)
            throws IOException {
        return Json.<T>readOptionalValue(parser, createReader(type, unknownKeys), source, 1)
                .orElseThrow(() -> new InvalidInputException(source + ": expected a JSON value, got no content"));
    }

    /** Reads the only value, if any, of {@code parser}, whose input starts at {@code firstLine} of {@code source}. */
    static <T> Optional<T> readOptionalValue(JsonParser parser, ObjectReader reader, String source, long firstLine)
            throws IOException {
        try {
            if (parser.nextToken() == null) {
                return Optional.empty();
            }
            if (parser.hasToken(JsonToken.VALUE_NULL)) {
                throw new JsonParseException(parser, "expected an object, got null");
            }
            T value = reader.readValue(parser);
            if (parser.nextToken() != null) {
                throw new JsonParseException(parser, "unexpected content after the first value");
            }
            return Optional.of(value);
        } catch (JsonProcessingException e) {
            long line = firstLine - 1 + Math.max(1, parser.currentLocation().getLineNr());
            throw new InvalidInputException(source + ", line " + line + ": " + ErrorMessages.describeJsonError(e), e);
        }
    }
}
