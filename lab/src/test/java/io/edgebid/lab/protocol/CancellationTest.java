package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.simulation.CityFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cancel ends one task, once, although a later task has the same id. */
class CancellationTest extends AbstractUpdateTest {
    private final ClientRequest.Builder cancellation =
            ClientRequest.newBuilder().setIdempotencyKey("cancel").setCancelTaskId(TASK);

    @BeforeEach
    void startTaskThatStopsSlowly() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 400))
                .addSite(HOST, 3, 0)
                .startCity();
        city.listNodes(ORIGIN).forEach(node -> node.getProcessModel().setStopNanos(Timing.fromMillis(300)));
        assertPlaced(putTask(createTask(TASK)), ORIGIN);
        awaitReady(TASK);
    }

    @Test
    void openCancelSparesATaskThatReplacesItsOwn() {
        CompletableFuture<ClientReply> reply = city.startRequest(ORIGIN, cancellation);
        city.advanceMillis(250);

        List<CompletableFuture<ClientReply>> puts = new ArrayList<>();
        while (!reply.isDone()) {
            puts.add(city.startRequest(
                    ORIGIN,
                    ClientRequest.newBuilder()
                            .setPutTask(SubmitTask.newBuilder().setSpec(createTask(TASK)))));
            city.advanceMillis(0.5);
        }
        city.advanceMillis(2000);

        assertThat(awaitAnswers(puts)).anyMatch(Answer::getStarted);
        assertThat(reply.resultNow().getTask().getState()).isEqualTo(TaskState.TASK_STATE_CANCELLED);
        assertRunningAt(TASK, ORIGIN);
        assertThat(sendRequest(ORIGIN, cancellation)).isEqualTo(reply.resultNow());
    }

    @Test
    void cancelWhoseAnswerWasLostInAFailoverIsNotExecutedAgain() {
        city.getLeader(ORIGIN).sendRequest(cancellation.build(), _ -> {});
        city.advanceMillis(100);
        city.getLeader(ORIGIN).kill();
        city.advanceMillis(3000);
        assertPlaced(putTask(createTask(TASK)), ORIGIN);

        assertThat(city.callSite(ORIGIN, cancellation).getTask().getState()).isEqualTo(TaskState.TASK_STATE_CANCELLED);

        city.advanceMillis(2000);
        assertRunningAt(TASK, ORIGIN);
    }

    @Test
    void cancelThatIsRepeatedAfterAFailoverStillWaitsForTheStop() {
        CompletableFuture<ClientReply> reply = city.startRequest(ORIGIN, cancellation);
        city.advanceMillis(20);
        city.getLeader(ORIGIN).kill();

        assertThat(city.awaitReply(reply).getTask().getState()).isEqualTo(TaskState.TASK_STATE_CANCELLED);
    }

    @Test
    void answersOfDrainsDoNotDisplaceThatOfACancel() {
        ClientReply reply = sendRequest(ORIGIN, cancellation);
        putTask(createTask(TASK));
        Random random = new Random(1);
        awaitAnswers(IntStream.range(0, 300)
                .mapToObj(_ ->
                        random.ints(250, '0', 'z').mapToObj(Character::toString).collect(Collectors.joining()))
                .map(id ->
                        city.startSubmit(ORIGIN, createTask(id).setMemoryMib(1).setUplinkMbps(0)))
                .toList());
        DrainRequest.Builder drain = DrainRequest.newBuilder().setDraining(true);
        city.sendDrainRequest(ORIGIN, drain);
        city.advanceMillis(20_000);

        for (int index = 0; index < 700; index++) {
            assertThat(city.sendDrainRequest(ORIGIN, drain).getBlockedTaskCount())
                    .isEqualTo(301);
        }
        city.advanceMillis(1000);

        assertThat(sendRequest(ORIGIN, cancellation)).isEqualTo(reply);
        assertThat(getTask().getState()).isEqualTo(TaskState.TASK_STATE_RUNNING);
        assertThat(city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder()).getBlockedTasksCount())
                .isEqualTo(301);
    }
}
