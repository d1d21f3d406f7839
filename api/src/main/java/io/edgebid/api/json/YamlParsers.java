package io.edgebid.api.json;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactoryBuilder;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.events.ScalarEvent;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Parses the subset of YAML that has an unambiguous JSON equivalent. */
final class YamlParsers {
    private static final int MAX_CHARACTER_COUNT = 32 << 20;

    private YamlParsers() {}

    static JsonParser createParser(InputStream input) throws IOException {
        LoaderOptions options = new LoaderOptions();
        options.setCodePointLimit(MAX_CHARACTER_COUNT);
        YAMLFactoryBuilder builder = YAMLFactory.builder()
                .loaderOptions(options)
                .streamReadConstraints(Json.MAPPER.getFactory().streamReadConstraints())
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .enable(
                        YAMLParser.Feature.PARSE_BOOLEAN_LIKE_WORDS_AS_STRINGS,
                        YAMLParser.Feature.EMPTY_STRING_AS_NULL);
        return new YAMLFactory(builder) {
            @Override
            protected YAMLParser _createParser(Reader reader, IOContext context) {
                return new StrictParser(context, _parserFeatures, _yamlParserFeatures, options, reader);
            }
        }.createParser(new UnicodeReader(input));
    }

    /** A subclass, since only that sees the anchor of a scalar. */
    private static final class StrictParser extends YAMLParser {
        StrictParser(IOContext context, int parserFeatures, int yamlFeatures, LoaderOptions options, Reader reader) {
            super(context, parserFeatures, yamlFeatures, options, null, reader);
        }

        @Override
        public JsonToken nextToken() throws IOException {
            JsonToken token = super.nextToken();
            // Jackson would return the alias's name as a string.
            if (isCurrentAlias()) {
                throw new JsonParseException(this, "aliases are not supported, got *" + getText());
            }
            // Jackson would drop either one from a text such as a password.
            if (_lastEvent instanceof ScalarEvent scalar
                    && scalar.getTag() != null
                    && !scalar.getTag().equals(Tag.STR.getValue())) {
                throw new JsonParseException(this, "tags are not supported; quote a text that starts with !");
            }
            if (_lastEvent instanceof ScalarEvent scalar && scalar.getAnchor() != null) {
                throw new JsonParseException(this, "anchors are not supported; quote a text that starts with &");
            }
            if (token == JsonToken.VALUE_NUMBER_INT && getText().matches("[-+]?0[0-9_]+")) {
                throw new JsonParseException(
                        this,
                        "a number must have no leading zero, which means octal in YAML, got " + getText()
                                + "; quote it if it is text");
            }
            // Pasted from a web page, the whole document would be one string.
            if (token == JsonToken.VALUE_STRING
                    && getParsingContext().inRoot()
                    && getText().contains(":\u00A0")) {
                throw new JsonParseException(this, "a key's colon needs a space after it, got a no-break space");
            }
            return token;
        }
    }
}
