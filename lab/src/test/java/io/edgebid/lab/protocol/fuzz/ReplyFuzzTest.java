package io.edgebid.lab.protocol.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.RecoveryLoss;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ForwardedReply;
import io.edgebid.core.proto.Frame;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.http.ApiServer;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.runtime.NodeStatus;
import io.edgebid.node.validation.FrameFilter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Answers every route of the HTTP API with changed copies of a simulated leader's reply. */
class ReplyFuzzTest implements NodeService {
    private static final int CHANGES_PER_ROUTE = 40;
    private static final String SUBMISSION = """
            {"id": "new", "kind": "chat", "model": "m", "accelerator_slots": 99, "memory_mib": 1, "uplink_mbps": 1,
             "latency_limit_ms": 100, "duration_s": 1}""";
    private static final Map<String, String> BODIES = Map.of(
            "POST /v1/tasks", SUBMISSION, "POST /v1/dry-run", SUBMISSION, "POST /v1/shed", "{\"task_count\": 2}");

    private ClientRequest request;
    private Consumer<ClientReply> onReply;

    @ParameterizedTest
    @MethodSource("io.edgebid.lab.protocol.fuzz.FrameFuzzTest#listSeeds")
    void noReplyMakesARouteFail(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        FuzzWorkload workload = new FuzzWorkload(random.split());
        workload.runSteps(40);
        CityFixture city = workload.getCity();
        MessageMutator mutator = new MessageMutator(random.split(), FuzzWorkload.SITE_IDS);
        NodeId node = new NodeId(FuzzWorkload.SITE_IDS.getFirst(), 0);
        FrameFilter filter = new FrameFilter(node, (_, _) -> {}, (_, _) -> {}, _ -> {});
        ApiServer server = new ApiServer(TokenFile.ofOperator("token"), this);
        Map<String, ClientReply> repliesByRoute = new HashMap<>();

        for (String route : server.getRouter().listRoutes()) {
            for (int count = 0; count < CHANGES_PER_ROUTE; count++) {
                EmbeddedChannel channel = sendRequest(server, route);
                if (request != null) {
                    ClientReply reply = repliesByRoute.computeIfAbsent(
                            route, _ -> city.getSimulation().callSite(node.site(), request));
                    mutator.recordValues(reply);
                    ClientReply changed = (ClientReply)
                            (random.nextInt(3) == 0 ? mutator.generateMessage(reply) : mutator.mutateMessage(reply));
                    Frame frame = Frame.newBuilder()
                            .setReply(ForwardedReply.newBuilder().setReply(changed))
                            .build();

                    onReply.accept(filter.filterFrame(node, frame).getReply().getReply());

                    channel.runPendingTasks();
                    channel.checkException();
                    assertThat((ByteBuf) channel.outboundMessages().peek())
                            .as(route)
                            .isNotNull();
                }
                channel.finishAndReleaseAll();
            }
        }

        assertThat(repliesByRoute).containsKeys("POST /v1/tasks", "POST /v1/shed", "GET /v1/tasks", "GET /v1/events");
        assertThat(filter.getInvalidFrameCount()).isPositive();
    }

    private EmbeddedChannel sendRequest(ApiServer server, String route) {
        request = null;
        String body = BODIES.getOrDefault(route, "");
        String text = "%s%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer token\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(
                        route.replace("{id}", "task-9").replace("{index}", "0"),
                        route.endsWith("/events") ? "?after=0" : "",
                        body.length(),
                        body);
        EmbeddedChannel channel = new EmbeddedChannel(server);
        channel.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
        return channel;
    }

    @Override
    public void handleRequest(ClientRequest newRequest, Consumer<ClientReply> newOnReply) {
        request = newRequest;
        onReply = newOnReply;
    }

    @Override
    public NodeStatus getStatus() {
        return new NodeStatus(null, true, true);
    }

    @Override
    public void forceRecovery(RecoveryLoss acceptedLoss, Consumer<RecoveryResult> onResult) {
        onResult.accept(new RecoveryResult(RecoveryResult.Status.REFUSED, "the site has a quorum"));
    }
}
