package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.ErrorCode.ERROR_CODE_UNAVAILABLE;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How long a node waits for its leader's reply. */
class AnswerDeadlineTest extends AbstractProtocolTest {
    private SimulatedNode node;

    @BeforeEach
    void startCity() {
        city = CityFixture.builder().addSite(createSiteWithOneWorker(ORIGIN, 4)).startCity();
        node = city.getNode(ORIGIN, 3);
    }

    @Test
    void nodeWithoutALeaderAnswersInTimeDespiteAPause() {
        city.isolateNode(node);
        double startMillis = city.getTimeMillis();
        var reply = startQuery();
        var waitMillis = reply.thenApply(_ -> city.getTimeMillis() - startMillis);

        city.advanceMillis(1850);
        node.pause();
        city.advanceMillis(300);
        node.resume();

        assertError(city.awaitReply(reply), ERROR_CODE_UNAVAILABLE);
        assertThat(waitMillis.join()).isBetween(1580.0, 1650.0);
    }

    @Test
    void nodeThatHearsItsLeaderWaitsPastTheLeadersLastDeadline() {
        var replies = city.interceptFrames(transmission -> transmission.frame().hasReply());
        var reply = startQuery();

        city.advanceMillis(1820);
        replies.deliverFrames();

        assertThat(city.awaitReply(reply).hasSite()).isTrue();
    }

    @Test
    void answerBesideASlowWinnerLeavesTimeForAFailover() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSite(HOST, 1, 1).startCity();
        FrameCapture confirms = city.recordFrames(hasMessage(SiteMessage::hasConfirm));
        double startMillis = city.getTimeMillis();
        city.getNode(HOST, 0).stallDisk(Timing.fromMillis(800));
        CompletableFuture<ClientReply> reply = city.startSubmit(ORIGIN, createTask(TASK));
        confirms.awaitFrame();
        city.getNode(HOST, 0).stallDisk(Timing.fromMillis(900));

        assertThat(city.awaitAnswer(reply).getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);

        assertThat(city.getTimeMillis() - startMillis).isLessThan(1450);
    }

    private CompletableFuture<ClientReply> startQuery() {
        CompletableFuture<ClientReply> reply = new CompletableFuture<>();
        node.sendRequest(ClientRequest.newBuilder().setGetSite(true).build(), reply::complete);
        return reply;
    }
}
