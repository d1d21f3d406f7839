package io.edgebid.gateway.adapter;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.json.Json;
import io.edgebid.gateway.protocol.ReplyRequest;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a gateway's request from one stream. It stores no byte of a body before it has checked the authorization. */
final class ReplyRequestHandler extends SimpleChannelInboundHandler<HttpObject> {
    private final Map<String, ChatSession> sessionsById;
    private ByteArrayOutputStream body = new ByteArrayOutputStream();
    /** Null once the request is answered. */
    private @Nullable ChatSession session;

    ReplyRequestHandler(Map<String, ChatSession> sessionsById) {
        this.sessionsById = sessionsById;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest request) {
            session = sessionsById.get(request.uri().substring(1));
            if (session == null) {
                rejectRequest(context, HttpResponseStatus.GONE);
            } else if (!session.acceptsAuthorization(request.headers().get(HttpHeaderNames.AUTHORIZATION, ""))) {
                rejectRequest(context, HttpResponseStatus.UNAUTHORIZED);
            }
        }
        if (session != null && message instanceof HttpContent content) {
            body.writeBytes(ByteBufUtil.getBytes(content.content()));
            if (body.size() > ReplyRequest.MAX_BODY_BYTES + ReplyRequest.MAX_REPLY_BYTES) {
                rejectRequest(context, HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE);
            } else if (content instanceof LastHttpContent) {
                startReply(context, session);
            }
        }
    }

    private void startReply(ChannelHandlerContext context, ChatSession target) {
        byte[] bytes = body.toByteArray();
        body = new ByteArrayOutputStream(0);
        int lineLength = 0;
        while (bytes[lineLength] != '\n') {
            lineLength++;
        }
        ReplyRequest prior =
                Json.parse(Arrays.copyOf(bytes, lineLength), ReplyRequest.class, "request", Json.UnknownKeys.IGNORE);
        if (!target.isServing()) {
            rejectRequest(context, HttpResponseStatus.GONE);
        } else if (target.isBusyWithOtherReply(prior.replyId())) {
            rejectRequest(context, HttpResponseStatus.CONFLICT);
        } else {
            ObjectNode request =
                    Json.parse(Arrays.copyOfRange(bytes, lineLength, bytes.length), ObjectNode.class, "request");
            var _ = context.writeAndFlush(new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));
            target.startReply(context.channel(), prior, request);
        }
    }

    private void rejectRequest(ChannelHandlerContext context, HttpResponseStatus status) {
        session = null;
        var _ = context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }
}
