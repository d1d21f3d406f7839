package io.edgebid.gateway.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.Json;
import io.edgebid.gateway.protocol.AdapterEndpoint;
import io.edgebid.gateway.protocol.Http2Pipelines;
import io.edgebid.gateway.protocol.SessionParameters;
import io.edgebid.gateway.protocol.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs conversations on an OpenAI-compatible server. All its tasks share one listener, and one connection can carry all their
 * replies. So a move seldom waits for a handshake.
 */
final class OpenAiAdapter implements Adapter {
    private final EventLoop loop;
    private final AdapterCertificate certificate = AdapterCertificate.generateCertificate();
    private final Map<String, ChatSession> sessionsById = new HashMap<>();
    private final PrefillMeter prefills = new PrefillMeter(System::nanoTime);
    private final ChatServer server;
    private final NodeReports reports;
    private volatile @Nullable ServerProfile profile;
    /** At the port of the first task, until no task is left. The node skips a port that is in use. */
    private @Nullable ChannelFuture sharedListener;

    OpenAiAdapter(int serverPort, NodeReports reports) {
        this(Sockets.createLoops(1).next(), serverPort, reports);
    }

    OpenAiAdapter(EventLoop loop, int serverPort, NodeReports reports) {
        this.loop = loop;
        this.server = new ChatServer(loop, serverPort);
        this.reports = reports;
    }

    @Override
    public void waitUntilLoaded() throws InterruptedException {
        ServerProfile probed = ServerProfile.probeServer(server, reports.log());
        if (!probed.continuesReplies()) {
            reports.log().accept("the server cannot continue a reply, so each is sent only once it is complete");
        }
        startSessions(probed);
    }

    /** Must precede the first instruction. */
    void startSessions(ServerProfile serverProfile) {
        profile = serverProfile;
        var _ = loop.scheduleWithFixedDelay(
                () -> sessionsById.values().forEach(ChatSession::checkProgress), 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public void handleInstruction(Instruction instruction) {
        loop.execute(() -> {
            try {
                executeInstruction(instruction);
            } catch (InvalidInputException e) {
                reports.sendReport(
                        "failed", instruction.id(), "only a gateway can create this model's tasks: " + e.getMessage());
            }
        });
    }

    private void executeInstruction(Instruction instruction) {
        String id = instruction.id();
        switch (instruction.op()) {
            case "prepare" -> openSession(instruction).prefillHistory(requireNonNullElse(instruction.checkpoint(), ""));
            case "start" -> {
                openSession(instruction).startServing();
                reportEndpoint(id, requireNonNull(instruction.host()), requireNonNull(instruction.port()));
            }
            case "checkpoint" -> {
                if (sessionsById.containsKey(id)) {
                    sessionsById.get(id).reportCheckpoint();
                }
            }
            // No last checkpoint: the move would wait for it, and the gateway sends the conversation anyway.
            case "stop" -> {
                if (sessionsById.containsKey(id)) {
                    sessionsById.remove(id).stopServing();
                }
                if (sessionsById.isEmpty() && sharedListener != null) {
                    var _ = sharedListener.channel().close();
                    sharedListener = null;
                }
                reports.sendReport("stopped", id);
            }
            default -> {}
        }
    }

    private ChatSession openSession(Instruction instruction) {
        return sessionsById.computeIfAbsent(
                instruction.id(),
                id -> new ChatSession(
                        id,
                        Json.parse(
                                requireNonNullElse(instruction.parameters(), "").getBytes(UTF_8),
                                SessionParameters.class,
                                "parameters",
                                Json.UnknownKeys.IGNORE),
                        server,
                        requireNonNull(profile),
                        prefills,
                        reports));
    }

    private void initializeConnection(Channel channel) {
        Http2Pipelines.addHandlers(
                channel,
                certificate.tls(),
                Sockets.createInitializer(stream -> stream.pipeline()
                        .addLast(
                                new Http2StreamFrameToHttpObjectCodec(/* isServer= */ true),
                                new ReplyRequestHandler(sessionsById))));
    }

    private static int getPort(Channel listener) {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private void reportEndpoint(String id, String host, int port) {
        if (sharedListener == null || sharedListener.cause() != null) {
            sharedListener = Sockets.bindListener(loop, new InetSocketAddress(host, port), this::initializeConnection);
        }
        ChannelFuture binding = sharedListener;
        binding.addListener(_ -> {
            if (binding.isSuccess()) {
                AdapterEndpoint endpoint = new AdapterEndpoint(
                        host.contains(":") ? "[" + host + "]" : host,
                        getPort(binding.channel()),
                        "/" + id,
                        certificate.fingerprint());
                reports.sendReport("ready", id, endpoint.formatEndpoint());
            } else {
                reports.sendReport("failed", id, "cannot listen at the first task's port: " + binding.cause());
            }
        });
    }
}
