package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_OVERLOADED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An origin with a standing queue of requests refuses further ones until the queue has drained. */
class OverloadTest extends AbstractProtocolTest {
    private final ClientRequest.Builder submission = ClientRequest.newBuilder()
            .setIdempotencyKey("submission")
            .setSubmit(SubmitTask.newBuilder().setSpec(createTask(TASK)));

    private CityFixture.FrameCapture lostBids;

    @BeforeEach
    void startCity() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSites(HOST).startCity();
    }

    @Test
    void refusalIsFinalForItsKeyOnly() {
        createStandingQueue();
        assertRefused(sendRequest(ORIGIN, submission).getAnswer(), REFUSAL_REASON_OVERLOADED);

        city.advanceMillis(1000);
        lostBids.stopCapture();
        city.getLeader(ORIGIN).cutPower();
        city.advanceMillis(4000);

        assertRefused(sendRequest(ORIGIN, submission).getAnswer(), REFUSAL_REASON_OVERLOADED);
        assertThat(city.listExecutions(TASK)).isEmpty();
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
    }

    @Test
    void copyOfAdmittedRequestIsNotRefused() {
        var statuses = city.interceptFrames(
                CityFixture.hasMessage(message -> message.hasStatus() || message.hasLeaseRequest()));
        var original = city.startRequest(ORIGIN, submission);
        statuses.awaitFrame();
        createStandingQueue();

        var copy = city.startRequest(ORIGIN, submission);
        assertRefused(city.submitTask(ORIGIN, createTask("other")), REFUSAL_REASON_OVERLOADED);
        assertThat(copy).isNotDone();
        lostBids.stopCapture();
        statuses.deliverFrames();

        assertPlaced(city.awaitAnswer(copy), HOST);
        assertThat(city.awaitReply(original)).isEqualTo(copy.join());
    }

    @Test
    void declinedRequestsStopNegotiating() {
        var declined = createStandingQueue().getFirst();

        assertThat(declined).isDone();
        assertRefused(city.awaitAnswer(declined), REFUSAL_REASON_OVERLOADED);
        assertThat(city.awaitAnswer(declined).getRoundCount()).isGreaterThanOrEqualTo(2);
    }

    @Test
    void deferredRequestIsPlacedOnceTheQueueDrains() {
        var bids = city.interceptFrames(CityFixture.hasMessage(SiteMessage::hasBid));
        startSubmissions(ORIGIN, "queued", 70);
        city.advanceMillis(330);

        var deferred = city.startSubmit(ORIGIN, createTask(TASK).setAcceleratorSlots(0));
        city.advanceMillis(50);
        assertThat(deferred).isNotDone();
        bids.deliverFrames();

        assertPlaced(city.awaitAnswer(deferred), ORIGIN);
    }

    @Test
    void saturatedOriginWaitsForSlowHostToStart() {
        var confirms = city.interceptFrames(CityFixture.hasMessage(SiteMessage::hasConfirm));
        var reply = city.startRequest(ORIGIN, submission);
        confirms.awaitFrame();
        var replies = city.interceptFrames(CityFixture.isFrom(HOST).and(CityFixture.isTo(ORIGIN)));
        confirms.deliverFrames();

        SimulatedNode leader = city.getLeader(ORIGIN);
        for (int index = 0; index < 30; index++) {
            leader.pause();
            city.advanceMillis(47);
            leader.resume();
            city.advanceMillis(5);
        }
        replies.deliverFrames();

        assertPlaced(city.awaitAnswer(reply), HOST);
    }

    /** Fills the host with holds whose bids are lost, then sends requests for 600 ms and returns their replies. */
    private List<CompletableFuture<ClientReply>> createStandingQueue() {
        lostBids = city.interceptFrames(CityFixture.hasMessage(SiteMessage::hasBid));
        var queued = startSubmissions(ORIGIN, "queued", 100);
        List<CompletableFuture<ClientReply>> replies = new ArrayList<>();
        for (String id : createIds("later", 30)) {
            city.advanceMillis(20);
            replies.add(city.startSubmit(ORIGIN, createTask(id)));
        }
        assertThat(queued).noneMatch(reply -> reply.isDone());
        return replies;
    }
}
