package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.simulation.CityFixture;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An origin's leader crashes while a task stops for a move to the last free slot. Its successor gets the request again. */
class OrphanedHoldTest extends AbstractLongStopTest {
    private static final class RestartedTaskException extends RuntimeException {
        private static final long serialVersionUID = 1;

        RestartedTaskException() {
            super("the offload was refused, and has restarted its task");
        }
    }

    @Test
    void updateIsNotRefusedForItsOwnHoldAtTheOrigin() {
        startTask(2, 0);

        CompletableFuture<ClientReply> reply = city.startRequest(
                ORIGIN,
                ClientRequest.newBuilder()
                        .setPutTask(
                                SubmitTask.newBuilder().setSpec(createTask(TASK).setParameters("2"))));
        crashLeaderDuringTheStop(ORIGIN);

        assertPreparing(city.awaitAnswer(reply), ORIGIN);
        city.advanceMillis(6000);
        assertExecutionSites(TASK, ORIGIN, ORIGIN);
    }

    @Test
    void offloadIsNotRefusedForItsOwnHoldAtAnotherSite() {
        startTask(1, 1);

        CompletableFuture<ClientReply> reply = startOffload(TASK, /* maxPreparationMillis= */ 0);
        crashLeaderDuringTheStop(HOST);

        assertPreparing(city.awaitAnswer(reply), HOST);
        city.advanceMillis(6000);
        assertExecutionSites(TASK, ORIGIN, HOST);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a task stops before its move is decided, and a second fault can then refuse the move",
            withExceptions = RestartedTaskException.class)
    void refusedOffloadDoesNotRestartItsTask() {
        startTask(1, 1);

        CompletableFuture<ClientReply> reply = startOffload(TASK, /* maxPreparationMillis= */ 0);
        crashLeaderDuringTheStop(HOST);
        city.partitionSites(HOST);

        Answer answer = city.awaitAnswer(reply);
        city.advanceMillis(6000);
        if (answer.getOutcome() == Outcome.OUTCOME_REFUSED
                && city.listExecutions(TASK).size() > 1) {
            throw new RestartedTaskException();
        }
    }

    private void startTask(int originSlotCount, int hostSlotCount) {
        startCity(
                CityFixture.builder()
                        .addSite(createSiteWithOneWorker(ORIGIN, originSlotCount))
                        .addSite(createSiteWithOneWorker(HOST, hostSlotCount)),
                /* stopMillis= */ 3000);
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
        awaitReady(TASK);
    }

    private void crashLeaderDuringTheStop(String winner) {
        city.advanceMillis(300);
        assertThat(city.listHolds(winner)).hasSize(1);
        city.getLeader(ORIGIN).kill();
    }
}
