package io.edgebid.gateway.chat;

import io.edgebid.gateway.protocol.ApiError;
import io.netty.channel.EventLoop;

/** The response to one request, on its connection's event loop. */
public interface ClientResponse {
    EventLoop getLoop();

    /** Returns true also if the client has disconnected. */
    boolean hasEnded();

    /** Returns false while the client reads too slowly. */
    boolean isWritable();

    /** Returns false if the gateway cannot keep {@code sizeBytes} for this reply, beside its request. */
    boolean reserveMemory(long sizeBytes);

    /** Sends server-sent events, which are the concatenation of {@code parts}. */
    void sendEvents(byte[]... parts);

    /** Ends the response. */
    void sendLastEvents(byte[]... parts);

    /** Ends the response. */
    void sendJson(Object body);

    /** Ends the response, with an event if it is streaming. */
    void sendError(ApiError error);

    void setCallbacks(Runnable onWritable, Runnable onDisconnected);
}
