package io.edgebid.gateway.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.json.Json;
import io.edgebid.gateway.protocol.ChoiceBuilder;
import io.edgebid.gateway.protocol.ReplyRequest;
import org.jspecify.annotations.Nullable;

/**
 * A session's checkpoint: the request that fills a server's cache with its conversation. It only saves time, since each
 * request from a gateway has the whole conversation.
 */
final class ChatHistory {
    /** A shorter history is prefilled in less time than a preparation takes. */
    private static final int MIN_REPORTED_BYTES = 1024;

    private byte @Nullable [] prompt;
    private ChoiceBuilder reply = new ChoiceBuilder(0);
    private long reportedBytes;

    /** {@code request} is still as the client sent it. */
    void startTurn(ObjectNode request, ReplyRequest prior) {
        byte[] bytes =
                Json.toBytes(request.objectNode().<ObjectNode>setAll(request).retain(ServerRequests.PROMPT_KEYS));
        prompt = bytes.length <= NodeReports.MAX_CHECKPOINT_BYTES ? bytes : null;
        reply = new ChoiceBuilder(0);
        reply.addDelta(prior.prefix());
    }

    ChoiceBuilder getReply() {
        return reply;
    }

    /** The node prepares only a task that has a checkpoint, and prefills the latest one first. */
    boolean isReportDue() {
        return prompt != null
                && Math.abs(getSizeBytes() - reportedBytes) >= Math.max(MIN_REPORTED_BYTES, reportedBytes / 2);
    }

    /** Returns an empty text if nothing is new, or if the conversation is too short or too long for a checkpoint. */
    String takeCheckpoint() {
        long sizeBytes = getSizeBytes();
        if (prompt == null || sizeBytes == reportedBytes || (reportedBytes == 0 && sizeBytes < MIN_REPORTED_BYTES)) {
            return "";
        }
        reportedBytes = sizeBytes;
        ObjectNode request = Json.parse(prompt, ObjectNode.class, "prompt");
        if (!reply.getContent().isEmpty() && ServerRequests.isContinuable(request)) {
            ServerRequests.appendPrefix(request, reply.build().delta());
        }
        byte[] checkpoint = Json.toBytes(request);
        return checkpoint.length <= NodeReports.MAX_CHECKPOINT_BYTES ? new String(checkpoint, UTF_8) : "";
    }

    long getSizeBytes() {
        return prompt == null ? 0 : (long) prompt.length + reply.getContent().length();
    }
}
