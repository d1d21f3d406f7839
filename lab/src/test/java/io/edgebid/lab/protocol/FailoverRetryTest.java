package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.StateRecorder;
import io.edgebid.lab.simulation.Transmission;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A request that is repeated or delayed across a takeover takes effect once, and in its order. */
class FailoverRetryTest extends AbstractFailoverTest {
    private static final ClientRequest OFFLOAD = ClientRequest.newBuilder()
            .setIdempotencyKey("offload")
            .setOffloadTaskId("camera")
            .build();

    @Test
    void repeatsTheAnswerOfAnOffloadThatNoWitnessHasStored() {
        city.submitTask("home", createFailoverTask("camera"));
        dropWritesOfHome();
        Answer first = city.callSite("home", OFFLOAD.toBuilder()).getAnswer();

        cutPower("home");
        city.advanceMillis(4500);

        assertThat(first.getStarted()).isTrue();
        assertThat(askWitness("a", OFFLOAD.toBuilder()).getAnswer()).isEqualTo(first);
        city.advanceMillis(10_000);
        assertThat(city.listExecutions("camera")).extracting(Execution::site).containsExactly("home", first.getSite());
    }

    @Test
    void repeatsTheTokenOfAnOffloadWhoseWinnerHasRestartedTheTask() {
        Answer first = offloadToSiteD();
        FrameCapture requests = city.interceptFrames(hasMessage(SiteMessage::hasListingRequest));

        cutPower("home");
        city.runUntil(() -> city.listRunningSites("camera").isEmpty(), 7000);
        requests.stopCapture();
        city.advanceMillis(4000);

        assertThat(city.listExecutions("camera"))
                .extracting(Execution::site)
                .containsExactly("home", first.getSite(), first.getSite());
        assertThat(askWitness("a", OFFLOAD.toBuilder()).getAnswer()).isEqualTo(first);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: only the winner has the answer until two witnesses have stored it",
            withExceptions = AssertionError.class)
    void repeatsTheAnswerOfAnOffloadWhoseWinnerIsPausedDuringTheTakeover() {
        Answer first = offloadToSiteD();

        cutPower("home");
        city.listNodes(first.getSite()).forEach(SimulatedNode::pause);
        city.advanceMillis(12_000);

        assertThat(askWitness("a", OFFLOAD.toBuilder()).getAnswer()).isEqualTo(first);
    }

    @Test
    void movesATaskOnceIfTheOriginFailsBeforeItsAnswer() {
        city.submitTask("home", createFailoverTask("camera"));
        dropWritesOfHome();
        FrameCapture confirms = city.recordFrames(hasMessage(SiteMessage::hasConfirm));
        var _ = city.startRequest("home", OFFLOAD.toBuilder());
        confirms.awaitFrame();

        cutPower("home");
        city.advanceMillis(4500);
        Answer answer = askWitness("a", OFFLOAD.toBuilder()).getAnswer();
        city.advanceMillis(10_000);

        assertThat(answer.getStarted()).isTrue();
        assertThat(city.listExecutions("camera")).extracting(Execution::site).containsExactly("home", answer.getSite());
    }

    @Test
    void givesNoAnswerWhileTheWinnerMayStillListTheOffload() {
        Answer first = offloadToSiteD();
        FrameCapture listings = city.interceptFrames(isFrom("d").and(hasMessage(SiteMessage::hasListing)));
        cutPower("home");
        city.advanceMillis(4300);

        CompletableFuture<ClientReply> repeated =
                city.startRequest("a", OFFLOAD.toBuilder().setOrigin("home"));
        city.advanceMillis(300);

        assertThat(repeated).isNotDone();
        listings.deliverFrames();
        assertThat(city.awaitAnswer(repeated)).isEqualTo(first);
    }

    @Test
    void repeatsTheAnswerOfAnOffloadWhoseTaskIsCancelledBeforeItsWinnerHasListed() {
        Answer first = offloadToSiteD();
        FrameCapture listings = city.interceptFrames(isFrom("d").and(hasMessage(SiteMessage::hasListing)));
        cutPower("home");
        city.advanceMillis(4300);
        var _ = city.startRequest(
                "a", ClientRequest.newBuilder().setCancelTaskId("camera").setOrigin("home"));
        city.advanceMillis(200);

        listings.deliverFrames();
        city.advanceMillis(3000);

        assertThat(city.listRunningSites("camera")).isEmpty();
        assertThat(askWitness("a", OFFLOAD.toBuilder()).getAnswer()).isEqualTo(first);
    }

    @Test
    void repeatsTheAnswerOfAPreparedOffloadThatNoWitnessHasStored() {
        var _ = new StateRecorder(city.getSimulation(), (_, _) -> 100_000);
        city.submitTask("home", createFailoverTask("camera"));
        city.advanceMillis(5000);
        var _ = city.interceptFrames(isFrom("home").and(hasRow("o" + OFFLOAD.getIdempotencyKey())));
        Answer first = city.callSite("home", OFFLOAD.toBuilder()).getAnswer();

        cutPower("home");
        city.advanceMillis(4500);

        assertThat(first.getPreparing()).isTrue();
        assertThat(askWitness("a", OFFLOAD.toBuilder()).getAnswer()).isEqualTo(first);
        city.advanceMillis(15_000);
        assertThat(city.listExecutions("camera")).hasSize(2);
    }

    @Test
    void answersARecallOnlyOnceTheWitnessesHaveItsAnswer() {
        city.submitTask("home", createFailoverTask("camera"));
        city.offloadTask("home", "camera");
        city.advanceMillis(3000);
        FrameCapture writes = dropWritesOfHome();

        CompletableFuture<ClientReply> recall =
                city.startRequest("home", ClientRequest.newBuilder().setRecallTaskId("camera"));
        city.advanceMillis(500);

        assertThat(city.listRunningSites("camera")).containsExactly("home");
        assertThat(recall).isNotDone();
        writes.deliverFrames();
        assertThat(city.awaitAnswer(recall).getStarted()).isTrue();
    }

    @Test
    void refusesAnOffloadOnlyOnceTheWitnessesHaveThatAnswer() {
        city.submitTask("home", createFailoverTask("camera").setLatencyLimitMs(0.5));
        FrameCapture writes = dropWritesOfHome();

        CompletableFuture<ClientReply> offload = city.startRequest("home", OFFLOAD.toBuilder());
        writes.awaitFrame();
        city.advanceMillis(100);

        assertThat(offload).isNotDone();
        writes.deliverFrames();
        assertThat(city.awaitAnswer(offload).getOutcome()).isEqualTo(Outcome.OUTCOME_REFUSED);
    }

    @Test
    void updateThatHasWaitedAtAPausedNodeReplacesNoLaterOne() {
        city.submitTask("home", createFailoverTask("camera"));
        SimulatedNode follower =
                city.getNode("home", (city.getLeader("home").getId().index() + 1) % 3);
        follower.pause();
        follower.sendRequest(createUpdate(1500).build(), _ -> {});
        city.partitionSites("home");
        city.advanceMillis(12_000);
        assertThat(askWitness("a", createUpdate(2048)).getAnswer().getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
        city.healCuts();
        city.advanceMillis(15_000);

        follower.resume();
        city.advanceMillis(5000);

        assertThat(city.getTask("home", "camera").getSpec().getMemoryMib()).isEqualTo(2048);
    }

    /** Returns an answer that only the winner has, which is not a witness. */
    private Answer offloadToSiteD() {
        WITNESSES.forEach(witness -> city.setRoundTrip("home", witness, 40));
        city.advanceMillis(30_000);
        city.submitTask("home", createFailoverTask("camera").setLatencyLimitMs(20));
        dropWritesOfHome();
        return city.callSite("home", OFFLOAD.toBuilder()).getAnswer();
    }

    private static ClientRequest.Builder createUpdate(int memoryMib) {
        return ClientRequest.newBuilder()
                .setPutTask(SubmitTask.newBuilder()
                        .setSpec(createFailoverTask("camera").setMemoryMib(memoryMib)));
    }

    private FrameCapture dropWritesOfHome() {
        return city.interceptFrames(isFrom("home")
                .and(hasMessage(message -> message.getTableRequest().getWritesCount() > 0)));
    }

    private static Predicate<Transmission> hasRow(String rowKey) {
        return hasMessage(message -> message.getTableRequest().getWritesList().stream()
                .flatMap(write -> write.getRowsList().stream())
                .anyMatch(row -> row.getRowKey().equals(rowKey)));
    }
}
