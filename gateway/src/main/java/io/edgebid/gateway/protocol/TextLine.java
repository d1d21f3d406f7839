package io.edgebid.gateway.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.json.Json;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The line {@code TOKEN_COUNT TEXT}, which stands for a {@link ReplyEvent} whose part has only text. Nearly every token is
 * one, and a gateway copies it to its client without parsing it (journal/gateway-token-path.md).
 *
 * @param escapedText a JSON string in UTF-8, without its quotes
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record TextLine(int tokenCount, byte[] escapedText) {
    /** Returns null if {@code line} is a JSON object instead. */
    static @Nullable TextLine parseLine(byte[] line) {
        int tokenCount = 0;
        int index = 0;
        while (Character.isDigit(line[index])) {
            tokenCount = 10 * tokenCount + line[index++] - '0';
        }
        return index == 0 ? null : new TextLine(tokenCount, Arrays.copyOfRange(line, index + 1, line.length));
    }

    /** Returns the line without its terminator. */
    static byte[] formatLine(int tokenCount, CharSequence text) {
        byte[] count = (tokenCount + " ").getBytes(UTF_8);
        byte[] quoted = Json.toBytes(text.toString());
        return ByteBuffer.allocate(count.length + quoted.length - 2)
                .put(count)
                .put(quoted, 1, quoted.length - 2)
                .array();
    }
}
