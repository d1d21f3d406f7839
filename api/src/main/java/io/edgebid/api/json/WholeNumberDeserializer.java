package io.edgebid.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Accepts 4.0 as 4 but rejects 4.5; Jackson's own setting either truncates both or rejects both. */
final class WholeNumberDeserializer<T> extends JsonDeserializer<T> {
    /** Many countries write 8000 as 8.000. */
    static final Pattern THOUSANDS_PATTERN = Pattern.compile("[-+]?[1-9]\\d{0,2}\\.\\d{3}");

    private final Function<BigDecimal, T> exactConversion;
    private final T maxValue;

    private WholeNumberDeserializer(Function<BigDecimal, T> exactConversion, T maxValue) {
        this.exactConversion = exactConversion;
        this.maxValue = maxValue;
    }

    static SimpleModule createModule() {
        var forInt = new WholeNumberDeserializer<>(BigDecimal::intValueExact, Integer.MAX_VALUE);
        var forLong = new WholeNumberDeserializer<>(BigDecimal::longValueExact, Long.MAX_VALUE);
        return new SimpleModule()
                .addDeserializer(int.class, forInt)
                .addDeserializer(Integer.class, forInt)
                .addDeserializer(long.class, forLong)
                .addDeserializer(Long.class, forLong);
    }

    @Override
    public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        if (parser.hasToken(JsonToken.VALUE_STRING)) {
            throw InvalidFormatException.from(parser, "not a number", parser.getText(), Long.class);
        }
        if (!parser.currentToken().isNumeric()) {
            throw MismatchedInputException.from(parser, Long.class, "not a number");
        }
        if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                && THOUSANDS_PATTERN.matcher(parser.getText()).matches()) {
            throw JsonMappingException.from(parser, describeAmbiguity(parser.getText()));
        }
        try {
            return exactConversion.apply(parser.getDecimalValue());
        } catch (ArithmeticException | NumberFormatException e) {
            throw JsonMappingException.from(
                    parser, "must be a whole number of at most " + maxValue + ", got " + parser.getText(), e);
        }
    }

    private static String describeAmbiguity(String text) {
        String digits = text.replace(".", "");
        return text.endsWith(".000")
                ? text + " is ambiguous: write " + text.replace(".000", "") + " or " + digits
                : "must be a whole number, got " + text + ": if the point separates thousands, write " + digits;
    }
}
