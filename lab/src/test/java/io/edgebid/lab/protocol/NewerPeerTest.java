package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulationListener;
import io.edgebid.lab.simulation.Transmission;
import io.edgebid.node.validation.InvalidFrameException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a node makes of the messages that a later release may send during a rolling upgrade. */
class NewerPeerTest extends AbstractProtocolTest {
    private static final int UNKNOWN_NUMBER = 99;
    private static final UnknownFieldSet UNKNOWN_FIELD = UnknownFieldSet.newBuilder()
            .addField(
                    UNKNOWN_NUMBER,
                    UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    private final List<String> problems = new ArrayList<>();

    /** The origin has no slots, and the host's watermark leaves two of its four to background moves. */
    @BeforeEach
    void startCity() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithPolicy(HOST, 4, new SitePolicy(0.5, null, null, null, null, null, null)))
                .startCity();
        city.getSimulation()
                .setExpectedErrors(error -> error instanceof InvalidFrameException && problems.add(error.getMessage()));
    }

    @Test
    void announcementWithAnUnknownCauseGetsTheTermsOfABackgroundMove() {
        rewriteMessages(
                SiteMessage::hasAnnouncement,
                message -> message.getAnnouncementBuilder().setCauseValue(UNKNOWN_NUMBER));

        CityFixture.FrameCapture declines = city.recordFrames(hasMessage(SiteMessage::hasDecline));

        assertThat(city.submitTask(ORIGIN, createTask("large").setAcceleratorSlots(3))
                        .getOutcome())
                .isEqualTo(Outcome.OUTCOME_REFUSED);
        assertThat(declines.listMessages())
                .extracting(message -> message.getDecline().getReason())
                .contains(DeclineReason.DECLINE_REASON_WATERMARK);
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
        assertThat(problems).last().asString().contains("origin/", "Announcement.cause has the unknown value 99");
    }

    static Stream<Consumer<TaskSpec.Builder>> listSpecChanges() {
        return Stream.of(
                spec -> spec.setKindValue(UNKNOWN_NUMBER),
                spec -> spec.setUnknownFields(UNKNOWN_FIELD),
                spec -> spec.setAcceleratorSlots(-1),
                spec -> spec.setModel("x".repeat(300_000)));
    }

    @ParameterizedTest
    @MethodSource("listSpecChanges")
    void announcementOfATaskThatTheSiteCannotInterpretIsDeclined(Consumer<TaskSpec.Builder> change) {
        rewriteMessages(
                SiteMessage::hasAnnouncement,
                message -> change.accept(message.getAnnouncementBuilder().getSpecBuilder()));

        assertDeclined(city.submitTask(ORIGIN, createTask(TASK)), DeclineReason.DECLINE_REASON_UNSPECIFIED);
        assertThat(city.listLedgerLines(HOST)).isNullOrEmpty();
    }

    @Test
    void declineWithAnUnknownReasonIsStillADecline() {
        city.submitTask(HOST, createTask("first").setMemoryMib(8000));
        rewriteMessages(
                SiteMessage::hasDecline, message -> message.getDeclineBuilder().setReasonValue(UNKNOWN_NUMBER));

        assertDeclined(
                city.submitTask(ORIGIN, createTask(TASK).setMemoryMib(10_000)),
                DeclineReason.DECLINE_REASON_UNSPECIFIED);
    }

    @Test
    void evictionWithAnUnknownCauseMovesTheTaskAfterItsCooldown() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSites(HOST, SPARE).startCity();
        city.getSimulation().setExpectedErrors(InvalidFrameException.class::isInstance);
        boolean atHost = city.submitTask(ORIGIN, createTask(TASK)).getSite().equals(HOST);
        rewriteMessages(
                SiteMessage::hasEviction,
                message -> message.getEvictionBuilder().setCauseValue(UNKNOWN_NUMBER));

        city.sendDrainRequest(atHost ? HOST : SPARE, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(25_000);
        assertRunningAt(TASK, atHost ? HOST : SPARE);
        city.advanceMillis(15_000);

        assertRunningAt(TASK, atHost ? SPARE : HOST);
    }

    @Test
    void leaseIsRenewedDespiteUnknownMessagesAndPhasesInItsEnvelopes() {
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
        rewriteFrames(transmission -> transmission.frame().hasEnvelope(), frame -> {
            for (SiteMessage.Builder message : frame.getEnvelopeBuilder().getMessagesBuilderList()) {
                if (message.hasLeaseRequest()) {
                    message.getLeaseRequestBuilder().getStatusesBuilder(0).setPhaseValue(UNKNOWN_NUMBER);
                }
            }
            frame.getEnvelopeBuilder()
                    .setUnknownFields(UNKNOWN_FIELD)
                    .addMessages(0, SiteMessage.newBuilder().setUnknownFields(UNKNOWN_FIELD))
                    .getReportBuilder()
                    .addFreeSlots(-1);
        });

        city.advanceMillis(15_000);

        assertExecutionSites(TASK, HOST);
        assertRunningAt(TASK, HOST);
    }

    @Test
    void executionInAnUnknownPhaseIsNotTakenForEnded() {
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
        rewriteFrames(
                transmission -> transmission.frame().getWorkerReport().getExecutionsCount() > 0,
                frame -> frame.getWorkerReportBuilder().getExecutionsBuilder(0).setPhaseValue(UNKNOWN_NUMBER));

        city.advanceMillis(6000);

        assertExecutionSites(TASK, HOST);
        assertRunningAt(TASK, HOST);
    }

    @Test
    void stopWithAnUnknownReasonStopsTheExecution() {
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
        rewriteFrames(
                transmission -> transmission.frame().getWorkerCommand().getStopsCount() > 0,
                frame -> frame.getWorkerCommandBuilder().getStopsBuilder(0).setReasonValue(UNKNOWN_NUMBER));

        assertThat(city.cancelTask(ORIGIN, TASK).getState()).isEqualTo(TaskState.TASK_STATE_CANCELLED);
        assertCommittedTaskCount(HOST, 0);
    }

    @Test
    void requestWithAnUnknownFieldIsNotExecutedAndItsErrorSaysWhy() {
        ClientReply reply = callFollower(ClientRequest.newBuilder()
                .setSubmit(SubmitTask.newBuilder().setSpec(createTask(TASK)).setUnknownFields(UNKNOWN_FIELD)));

        assertError(reply, ErrorCode.ERROR_CODE_UNAVAILABLE);
        assertThat(reply.getError().getDetail())
                .contains(city.getLeader(ORIGIN).getId().toString(), "SubmitTask has the unknown field 99", "upgrade");
        assertCommittedTaskCount(HOST, 0);
    }

    @Test
    void replyWithAnUnknownStateIsAnErrorInsteadOfAGuess() {
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
        rewriteFrames(
                transmission -> transmission.frame().getReply().getReply().hasTask(),
                frame -> frame.getReplyBuilder()
                        .getReplyBuilder()
                        .getTaskBuilder()
                        .setStateValue(UNKNOWN_NUMBER));

        ClientReply reply = callFollower(ClientRequest.newBuilder().setGetTaskId(TASK));

        assertError(reply, ErrorCode.ERROR_CODE_UNAVAILABLE);
        assertThat(reply.getError().getDetail()).contains("TaskView.state has the unknown value 99");
    }

    @Test
    void grantThatStartsInTheFutureRenewsNothing() {
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
        rewriteMessages(
                SiteMessage::hasLeaseGrant,
                message -> message.getLeaseGrantBuilder().getStartBuilder().setNanos(1L << 58));
        city.advanceMillis(2000);

        city.partitionSites(HOST);
        city.advanceMillis(5000);

        assertThat(city.listRunningSites(TASK)).isEmpty();
    }

    @Test
    void hostAcceptsALowerGenerationFromAnOriginThatLostItsDisks() {
        city.getLeader(ORIGIN).restart(DiskState.INTACT);
        city.advanceMillis(6000);
        assertPlaced(city.submitTask(ORIGIN, createTask("earlier")), HOST);
        city.cancelTask(ORIGIN, "earlier");
        city.listNodes(ORIGIN).forEach(node -> node.restart(DiskState.EMPTY));
        city.advanceMillis(10_000);

        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
    }

    @Test
    void exceptionInTheControllerEndsOnlyItsTerm() {
        assertPlaced(city.submitTask(HOST, createTask("local")), HOST);
        RuntimeException defect = new IllegalStateException("injected");
        List<RuntimeException> errors = new ArrayList<>();
        city.getSimulation().setExpectedErrors(errors::add);
        throwOnce(defect, isFrom(HOST).and(hasMessage(SiteMessage::hasBid)));

        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
        city.advanceMillis(5000);

        assertThat(errors).containsExactly(defect);
        assertThat(city.listNodes(HOST)).allMatch(node -> node.getStatus().ready());
        assertExecutionSites("local", HOST);
    }

    @Test
    void simulationFailsOnAnErrorThatItDoesNotExpect() {
        RuntimeException defect = new IllegalStateException("injected");
        throwOnce(defect, isFrom(HOST).and(hasMessage(SiteMessage::hasBid)));

        assertThatThrownBy(() -> city.submitTask(ORIGIN, createTask(TASK))).hasCause(defect);
    }

    private static void assertDeclined(Answer answer, DeclineReason expectedReason) {
        assertRefused(answer, RefusalReason.REFUSAL_REASON_NO_CAPACITY);
        assertThat(answer.getCandidatesList())
                .filteredOn(candidate -> candidate.getSite().equals(HOST))
                .extracting(CandidateView::getReason)
                .containsExactly(expectedReason);
    }

    private ClientReply callFollower(ClientRequest.Builder request) {
        CompletableFuture<ClientReply> reply = new CompletableFuture<>();
        city.getNode(ORIGIN, (city.getLeader(ORIGIN).getId().index() + 1) % 3)
                .sendRequest(request.build(), reply::complete);
        return city.awaitReply(reply);
    }

    private void rewriteMessages(Predicate<SiteMessage> condition, Consumer<SiteMessage.Builder> change) {
        rewriteFrames(
                hasMessage(condition),
                frame -> frame.getEnvelopeBuilder().getMessagesBuilderList().stream()
                        .filter(message -> condition.test(message.build()))
                        .forEach(change));
    }

    private void rewriteFrames(Predicate<Transmission> condition, Consumer<Frame.Builder> change) {
        SimulatedCity simulation = city.getSimulation();
        city.interceptFrames(condition);
        simulation.addListener(new SimulationListener() {
            @Override
            public void onSend(Transmission sent, boolean completed) {
                if (completed && condition.test(sent)) {
                    Frame.Builder frame = sent.frame().toBuilder();
                    change.accept(frame);
                    Transmission changed = new Transmission(sent.sender(), sent.receiver(), frame.build());
                    simulation
                            .getEvents()
                            .schedule(
                                    Timing.fromMillis(sent.isLocal() ? 0 : 5),
                                    () -> simulation.getNetwork().deliverFrame(changed));
                }
            }
        });
    }

    private void throwOnce(RuntimeException defect, Predicate<Transmission> condition) {
        city.getSimulation().addListener(new SimulationListener() {
            private boolean thrown;

            @Override
            public void onSend(Transmission sent, boolean completed) {
                if (!thrown && condition.test(sent)) {
                    thrown = true;
                    throw defect;
                }
            }
        });
    }
}
