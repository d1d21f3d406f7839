package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.Conditions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With group commit, slow syncs add latency but do not limit throughput, so they are no reason to refuse. */
class SlowSyncTest extends AbstractProtocolTest {
    private static final int DURATION_SECONDS = 6;

    @ParameterizedTest
    @CsvSource({"40, 44", "40, 200", "60, 200"})
    void placesEveryTask(int syncMillis, int ratePerSecond) {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(HOST, 3, 1000)
                .addSite(SPARE, 3, 1000)
                .startCity();
        city.getSimulation()
                .setConditions(
                        Conditions.createReliable(Conditions.DEFAULT.localDelayNanos(), Timing.fromMillis(syncMillis)));

        List<CompletableFuture<ClientReply>> replies = new ArrayList<>();
        for (String id : createIds(TASK, DURATION_SECONDS * ratePerSecond)) {
            replies.add(city.startSubmit(
                    ORIGIN, createTask(id).setMemoryMib(1).setUplinkMbps(0).setDurationMs(1000)));
            city.advanceMillis(1000.0 / ratePerSecond);
        }

        assertThat(awaitAnswers(replies))
                .allMatch(answer -> answer.getOutcome() == OUTCOME_PLACED && answer.getStarted());
    }
}
