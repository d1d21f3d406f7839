package io.edgebid.gateway.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.edgebid.api.json.Json;
import io.edgebid.gateway.protocol.AdapterConnections;
import io.edgebid.gateway.protocol.AdapterEndpoint;
import io.edgebid.gateway.protocol.ReplyAttempt;
import io.edgebid.gateway.protocol.ReplyRequest;
import io.edgebid.gateway.protocol.SessionParameters;
import io.edgebid.gateway.protocol.Sockets;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Plays moving conversations on an adapter of its own, with a stub for the server. A cold JVM would add 300 ms to the pause of
 * its first move, and compile for seconds of processor time during its first burst (journal/gateway-token-path.md).
 */
final class AdapterWarmUp {
    /** The JVM compiles a method after 200 calls. */
    private static final int CONVERSATION_COUNT = 300;

    private static final String HOST = "127.0.0.1";
    private static final String READY_PREFIX = "edgebid:ready ";
    private static final String CHUNKS = """
            data: {"id":"0","created":1,"choices":[{"index":0,"delta":{"content":" one"},"finish_reason":null}]}

            data: {"choices":[{"index":0,"delta":{},"finish_reason":"stop"}],"usage":{"completion_tokens":1}}

            data: [DONE]

            """;

    private final EventLoop loop = Sockets.createLoops(1).next();
    private final AdapterConnections connections = new AdapterConnections(loop);
    private final BlockingQueue<String> reports = new LinkedBlockingQueue<>();
    private final String key = UUID.randomUUID().toString();
    private final OpenAiAdapter adapter;

    AdapterWarmUp() {
        Channel stub = Sockets.bindListener(
                        loop,
                        new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
                        channel -> channel.pipeline().addLast(new HttpServerCodec(), new StubHandler()))
                .syncUninterruptibly()
                .channel();
        adapter = new OpenAiAdapter(
                loop, ((InetSocketAddress) stub.localAddress()).getPort(), new NodeReports(reports::add, _ -> {}));
        adapter.startSessions(new ServerProfile("warm-up", /* continuesReplies= */ true));
    }

    /** Blocks for the first conversation. The others follow on the returned thread, until it is interrupted. */
    Thread startConversations() throws InterruptedException {
        // Its task stays, and keeps the listener open.
        playConversation("0");
        return Thread.ofPlatform().daemon().name("warm-up").start(() -> {
            try {
                for (int index = 1; index < CONVERSATION_COUNT; index++) {
                    playConversation(Integer.toString(index));
                    sendInstruction("stop", Integer.toString(index));
                }
            } catch (InterruptedException _) {
                // Real tasks do the rest.
            } finally {
                var _ = loop.parent().shutdownGracefully(0, 0, TimeUnit.SECONDS);
            }
        });
    }

    private void playConversation(String id) throws InterruptedException {
        sendInstruction("prepare", id);
        sendInstruction("start", id);
        String report = reports.take();
        while (!report.startsWith(READY_PREFIX)) {
            if (report.startsWith("edgebid:failed")) {
                throw new IllegalStateException("the warm-up has reported " + report);
            }
            report = reports.take();
        }
        AdapterEndpoint endpoint =
                requireNonNull(AdapterEndpoint.parseEndpoint(report.substring(report.lastIndexOf(' ') + 1)));
        ReplyRequest prior =
                new ReplyRequest(key, JsonNodeFactory.instance.objectNode().put("content", "Zero"), 1);
        ByteBuffer body =
                ByteBuffer.wrap(Json.toBytes(ServerProfile.createProbeRequest().without("max_tokens")));
        CompletableFuture<Integer> status = new CompletableFuture<>();
        loop.execute(() -> new ReplyAttempt(0, _ -> {}, _ -> {}, status::complete)
                .sendRequest(connections, endpoint, key, prior, body));
        var _ = status.join();
    }

    private void sendInstruction(String op, String id) {
        String parameters = Json.toText(new SessionParameters(SessionParameters.computeDigest(key), Integer.MAX_VALUE));
        byte[] line = Json.toBytes(new Instruction(op, id, id, id, parameters, 1L, HOST, 0, ""));
        adapter.handleInstruction(Instruction.parseLine(new String(line, UTF_8)));
    }

    private static final class StubHandler extends SimpleChannelInboundHandler<HttpObject> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (message instanceof LastHttpContent) {
                HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
                HttpUtil.setTransferEncodingChunked(response, true);
                var _ = context.write(response);
                var _ = context.writeAndFlush(new DefaultHttpContent(Unpooled.copiedBuffer(CHUNKS, UTF_8)));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
