package io.edgebid.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.std.StringDeserializer;
import java.io.IOException;

/** Rejects a number or boolean with the remedy and the text as written; Jackson's own error has only the parsed value. */
final class StrictStringDeserializer extends StringDeserializer {
    private static final long serialVersionUID = 1;

    @Override
    public String deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        if (parser.currentToken().isNumeric() || parser.currentToken().isBoolean()) {
            throw JsonMappingException.from(parser, "must be a string, so quote it: \"" + parser.getText() + "\"");
        }
        return super.deserialize(parser, context);
    }
}
