package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.ErrorCode;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request that has waited past its timeout, as in a paused node's socket, undoes no later one. */
class ExpiredRequestTest extends AbstractUpdateTest {
    @BeforeEach
    void startTask() {
        stateSize = 100;
        startReadyTaskAt(ORIGIN, createTask(TASK));
    }

    @Test
    void cancelAndDrainAreNotExecuted() {
        ClientRequest.Builder drain =
                ClientRequest.newBuilder().setDrain(DrainRequest.newBuilder().setDraining(true));

        assertError(
                sendWithAge(ClientRequest.newBuilder().setCancelTaskId(TASK), 20_000),
                ErrorCode.ERROR_CODE_UNAVAILABLE);
        assertError(sendWithAge(drain, 20_000), ErrorCode.ERROR_CODE_UNAVAILABLE);

        assertRunningAt(TASK, ORIGIN);
        assertThat(city.getSite(ORIGIN).getDrainState().getSite()).isFalse();
    }

    @Test
    void lastRetryIsExecutedAndAnExpiredCopyGetsItsAnswer() {
        ClientRequest.Builder cancellation =
                ClientRequest.newBuilder().setIdempotencyKey("cancel").setCancelTaskId(TASK);

        ClientReply reply = sendWithAge(cancellation, 2000);

        assertThat(reply.hasTask()).isTrue();
        assertThat(sendWithAge(cancellation, 20_000)).isEqualTo(reply);
    }

    @Test
    void putOfTheOldVersionDoesNotDropAnAcknowledgedUpdate() {
        assertThat(putTask(createTask(TASK).setModel("other")).getPreparing()).isTrue();

        ClientReply reply = sendWithAge(
                ClientRequest.newBuilder().setPutTask(SubmitTask.newBuilder().setSpec(createTask(TASK))), 10_000);
        city.advanceMillis(5000);

        assertRefused(reply.getAnswer(), RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED);
        assertThat(getTask().getSpec().getModel()).isEqualTo("other");
    }

    @Test
    void requestsThatTheNetworkDelaysWithinTheSiteAreNotExecuted() {
        CityFixture.FrameCapture requests =
                city.interceptFrames(sent -> sent.frame().hasRequest());
        for (ClientRequest.Builder request : List.of(
                ClientRequest.newBuilder().setCancelTaskId(TASK),
                ClientRequest.newBuilder().setDrain(DrainRequest.newBuilder().setDraining(true)),
                ClientRequest.newBuilder().setOffloadTaskId(TASK),
                ClientRequest.newBuilder().setShedTaskCount(1),
                ClientRequest.newBuilder().setSubmit(SubmitTask.newBuilder().setSpec(createTask("late"))))) {
            city.getNode(ORIGIN, WORKER).sendRequest(request.build(), _ -> {});
        }
        city.advanceMillis(2010);

        requests.deliverFrames();
        city.advanceMillis(5000);

        assertExecutionSites(TASK, ORIGIN);
        assertRunningAt(TASK, ORIGIN);
        assertThat(city.listExecutions("late")).isEmpty();
        assertThat(city.getSite(ORIGIN).getDrainState().getSite()).isFalse();
    }

    @Test
    void requestThatIsDelayedWithinItsTimeoutIsExecuted() {
        CityFixture.FrameCapture requests =
                city.interceptFrames(sent -> sent.frame().hasRequest());
        CompletableFuture<ClientReply> reply = new CompletableFuture<>();
        city.getNode(ORIGIN, WORKER)
                .sendRequest(ClientRequest.newBuilder().setCancelTaskId(TASK).build(), reply::complete);
        city.advanceMillis(1500);

        requests.deliverFrames();

        assertThat(city.awaitReply(reply).hasTask()).isTrue();
    }

    @Test
    void lateRetryThatTheNetworkDelaysPastItsTimeoutIsNotExecuted() {
        CityFixture.FrameCapture requests =
                city.interceptFrames(sent -> sent.frame().hasRequest());
        ClientRequest.Builder cancellation =
                ClientRequest.newBuilder().setCancelTaskId(TASK).setAgeNanos(Timing.fromMillis(1980));
        city.getNode(ORIGIN, WORKER).sendRequest(cancellation.build(), _ -> {});
        city.advanceMillis(250);

        requests.deliverFrames();
        city.advanceMillis(5000);

        assertRunningAt(TASK, ORIGIN);
    }

    private ClientReply sendWithAge(ClientRequest.Builder request, double ageMillis) {
        CompletableFuture<ClientReply> reply = new CompletableFuture<>();
        city.getNode(ORIGIN, WORKER)
                .sendRequest(request.setAgeNanos(Timing.fromMillis(ageMillis)).build(), reply::complete);
        return city.awaitReply(reply);
    }
}
