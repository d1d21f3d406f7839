package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulationListener;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A site whose nodes need 10 ms of processor time for each change of capacity. A refusal
 * is free, so a site that refused the excess would answer in time at any rate.
 */
class SaturationTest extends AbstractCheckpointTest {
    private static final class MissingAnswerException extends RuntimeException {}

    @Test
    void everyAnswerIsInTimeBelowSaturation() {
        assertThat(countMissingAnswers(15)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "A site admits more work than it can do before the deadline",
            withExceptions = MissingAnswerException.class)
    void everyAnswerIsInTimePastSaturation() {
        if (countMissingAnswers(100) > 0) {
            throw new MissingAnswerException();
        }
    }

    /** Submits short tasks for 3 s, and counts those that are neither placed nor refused before the client's timeout. */
    private long countMissingAnswers(int requestsPerSecond) {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 256)
                .addSite(HOST, 3, 256)
                .startCity();
        city.getSimulation().addListener(new SimulationListener() {
            @Override
            public void onLedgerLine(NodeId node, LedgerLine line) {
                city.getNode(node.site(), node.index()).pauseCurrentTask(Timing.fromMillis(10));
            }
        });
        List<CompletableFuture<ClientReply>> replies = new ArrayList<>();
        for (int index = 0; index < 3 * requestsPerSecond; index++) {
            replies.add(city.startSubmit(
                    ORIGIN,
                    createTask("t" + index).setMemoryMib(1).setUplinkMbps(0).setDurationMs(250)));
            city.advanceMillis(1000.0 / requestsPerSecond);
        }
        city.advanceMillis(10_000);
        assertThat(replies).allMatch(CompletableFuture::isDone);
        return replies.stream().filter(reply -> !reply.join().hasAnswer()).count();
    }
}
