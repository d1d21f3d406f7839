package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A forced recovery loses the placement of a task whose machine keeps running. */
class ForgottenExecutionTest extends AbstractRepairTest {
    /** A model server that has not stopped a killed task by the end of the lease is killed with its other tasks. */
    @Test
    void forgottenTaskStopsInOrderBeforeTheSiteServes() {
        city = CityFixture.builder().addSite(ORIGIN, 5, 4).startCity();
        city.getNode(ORIGIN, 4).getProcessModel().setStopNanos(Timing.fromMillis(9000));
        city.submitPinnedTask(ORIGIN, createTask("known"), 4);
        city.advanceMillis(3000);
        SimulatedNode survivor = city.getNode(ORIGIN, 3);
        FrameCapture appends = city.interceptFrames(
                sent -> sent.frame().hasReplication() && sent.receiver().index() >= 3);
        city.submitPinnedTask(ORIGIN, createTask(TASK), 4);
        List.of(0, 1, 2).forEach(index -> city.getNode(ORIGIN, index).cutPower());
        city.advanceMillis(100);
        appends.stopCapture();
        // The recovery ends within the worker lease.
        city.advanceMillis(400);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);

        survivor.forceRecovery(_ -> {});
        city.advanceMillis(8000);

        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        assertThat(isServing(survivor)).isFalse();
        city.advanceMillis(7000);
        assertThat(city.listExecutions(TASK)).map(Execution::stopReason).containsExactly(Reason.CANCELLED);
        assertThat(city.listExecutions("known"))
                .map(Execution::stopReason)
                .containsOnlyNulls()
                .hasSize(1);
        assertThat(isServing(survivor)).isTrue();
    }

    private boolean isServing(SimulatedNode node) {
        CompletableFuture<ClientReply> reply = new CompletableFuture<>();
        node.sendRequest(ClientRequest.newBuilder().setGetSite(true).build(), reply::complete);
        return city.awaitReply(reply).hasSite();
    }
}
