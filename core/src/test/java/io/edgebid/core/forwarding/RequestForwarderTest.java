package io.edgebid.core.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.ForwardedReply;
import io.edgebid.core.proto.ForwardedRequest;
import io.edgebid.core.proto.ShedPlan;
import io.edgebid.core.proto.SubmitTask;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestForwarderTest {
    private final List<ForwardedRequest> forwarded = new ArrayList<>();
    private final RequestForwarder forwarder = new RequestForwarder(0, (request, _) -> forwarded.add(request));

    @Test
    void openOffloadsOfShedsBlockOnlyOtherSheds() {
        ClientRequest.Builder shed = ClientRequest.newBuilder().setShedTaskCount(10_000);
        for (int shedCount = 0; shedCount < 2; shedCount++) {
            assertThat(sendRequest(shed)).isEmpty();
            ShedPlan.Builder plan = ShedPlan.newBuilder().addAllTaskIds(Collections.nCopies(10_000, "task"));
            forwarder.handleReply(
                    ForwardedReply.newBuilder()
                            .setCallId(forwarded.getLast().getCallId())
                            .setReply(ClientReply.newBuilder().setShedPlan(plan))
                            .build(),
                    0);
        }

        assertThat(List.of(
                        ClientRequest.newBuilder().setCancelTaskId("task"),
                        ClientRequest.newBuilder()
                                .setDrain(DrainRequest.newBuilder().setDraining(true)),
                        ClientRequest.newBuilder().setOffloadTaskId("task"),
                        ClientRequest.newBuilder().setSubmit(SubmitTask.getDefaultInstance())))
                .flatMap(this::sendRequest)
                .isEmpty();
        assertThat(sendRequest(shed))
                .map(reply -> reply.getError().getDetail())
                .containsExactly("this node is at its limit of 20000 open requests for sheds");
        forwarder.tick(Timing.ANSWER_DEADLINE);
        assertThat(sendRequest(shed)).isEmpty();
    }

    @Test
    void repeatsOneRequestATickUntilTheLeaderAnswersALaterOne() {
        for (int count = 0; count < 50; count++) {
            sendRequest(ClientRequest.newBuilder().setOffloadTaskId("task"));
        }
        forwarder.handleRequest(
                ClientRequest.newBuilder().setOffloadTaskId("later").build(), _ -> {}, 1);
        ForwardedReply reply = ForwardedReply.newBuilder()
                .setCallId(forwarded.getLast().getCallId())
                .build();
        forwarded.clear();

        forwarder.tick(Timing.LEADER_CHANGE_TIMEOUT);
        assertThat(forwarded).hasSize(1);

        forwarder.handleReply(reply, Timing.LEADER_CHANGE_TIMEOUT);
        forwarder.tick(Timing.LEADER_CHANGE_TIMEOUT + RequestForwarder.TICK_INTERVAL);
        assertThat(forwarded).hasSize(50);

        forwarder.tick(3 * Timing.LEADER_CHANGE_TIMEOUT);
        assertThat(forwarded).hasSize(51);
    }

    @Test
    void repeatsABatchOfRequestsAtEachTickAfterADisconnectionAndAllOfThemToANewLeader() {
        int requestCount = 2 * WorkLimits.MAX_REQUESTS_PER_BATCH;
        for (int count = 0; count < requestCount; count++) {
            sendRequest(ClientRequest.newBuilder().setOffloadTaskId("task"));
        }
        forwarded.clear();

        forwarder.handleDisconnection(1);
        forwarder.tick(Timing.LEADER_CHANGE_TIMEOUT);
        assertThat(forwarded).hasSize(WorkLimits.MAX_REQUESTS_PER_BATCH);
        forwarder.tick(Timing.LEADER_CHANGE_TIMEOUT + RequestForwarder.TICK_INTERVAL);
        assertThat(forwarded)
                .map(ForwardedRequest::getCallId)
                .hasSize(requestCount)
                .doesNotHaveDuplicates();

        forwarded.clear();
        forwarder.handleLeaderChange(Timing.LEADER_CHANGE_TIMEOUT + RequestForwarder.TICK_INTERVAL);
        assertThat(forwarded).hasSize(requestCount);
    }

    /** Returns the replies that come at once, and so without forwarding. */
    private List<ClientReply> sendRequest(ClientRequest.Builder request) {
        List<ClientReply> replies = new ArrayList<>();
        forwarder.handleRequest(request.build(), replies::add, 0);
        return replies;
    }
}
