package io.edgebid.gateway.protocol;

import com.fasterxml.jackson.databind.node.ObjectNode;

/**
 * The first line of a request to an adapter. The client's body follows it unchanged.
 *
 * @param replyId the same in each attempt, so that a new attempt replaces one whose connection is dead
 * @param prefix the fields of the assistant's message that the client has got; empty at first
 * @param tokenCount of {@code prefix}
 */
public record ReplyRequest(String replyId, ObjectNode prefix, int tokenCount) {
    public static final int MAX_BODY_BYTES = 16 << 20;

    /** Of the heap that a reply takes, which exceeds the size of its JSON. */
    public static final int MAX_REPLY_BYTES = 32 << 20;
}
