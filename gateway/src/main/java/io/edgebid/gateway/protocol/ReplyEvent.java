package io.edgebid.gateway.protocol;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.json.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of an adapter's response, which has one of these kinds. A gateway uses only whole lines, and another execution
 * can continue the reply after any {@code part}.
 *
 * @param part more of the only choice
 * @param tokenCount with {@code part}: the reply's tokens up to its end, across all executions
 * @param rest the remainder of each choice, which ends the reply
 * @param usage with {@code rest}, if the server reports it
 * @param error the server has failed, or has rejected the request
 * @param interrupted the task is stopping
 */
public record ReplyEvent(
        @Nullable Choice part,
        @Nullable Integer tokenCount,
        @Nullable List<Choice> rest,
        @Nullable ObjectNode usage,
        @Nullable ApiError error,
        @Nullable Boolean interrupted) {
    public static final ReplyEvent INTERRUPTED = new ReplyEvent(null, null, null, null, null, true);

    public static ReplyEvent ofPart(Choice part, int tokenCount) {
        return new ReplyEvent(part, tokenCount, null, null, null, null);
    }

    public static ReplyEvent ofRest(List<Choice> rest, @Nullable ObjectNode usage) {
        return new ReplyEvent(null, null, rest, usage, null, null);
    }

    public static ReplyEvent ofError(ApiError error) {
        return new ReplyEvent(null, null, null, null, error, null);
    }

    /** Returns the line without its terminator. */
    public byte[] formatLine() {
        if (part != null
                && tokenCount != null
                && part.logprobs() == null
                && part.delta().size() == 1) {
            CharSequence content = ChoiceBuilder.getContent(part.delta());
            if (!content.isEmpty()) {
                return TextLine.formatLine(tokenCount, content);
            }
        }
        return Json.toBytes(this);
    }
}
