package io.edgebid.lab.simulation;

import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ErrorCode;
import java.util.function.Consumer;

/** Sends requests to a site as its client does. */
@FunctionalInterface
public interface RequestSender {
    /** Calls {@code onReply} exactly once, with the error {@code UNAVAILABLE} if the outcome is unknown. */
    void sendRequest(String site, ClientRequest request, Consumer<ClientReply> onReply);

    static boolean isUnavailable(ClientReply reply) {
        return reply.hasError() && reply.getError().getCode() == ErrorCode.ERROR_CODE_UNAVAILABLE;
    }
}
