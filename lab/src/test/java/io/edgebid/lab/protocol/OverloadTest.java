package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_OVERLOADED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.api.Test;

/** An origin with a standing queue of requests refuses further negotiations until the queue has drained. */
class OverloadTest extends AbstractProtocolTest {
    @Test
    void refusesOnlyWhileManyRequestsHaveBeenWaiting() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSites(HOST).startCity();
        city.partitionSites(HOST);
        var queued = startSubmissions(ORIGIN, "queued", 500);
        city.advanceMillis(300);
        assertThat(queued).noneMatch(reply -> reply.isDone());

        assertRefused(city.submitTask(ORIGIN, createTask(TASK)), REFUSAL_REASON_OVERLOADED);

        city.healCuts();
        city.advanceMillis(4000);
        assertThat(city.submitTask(ORIGIN, createTask(TASK)).getReason()).isNotEqualTo(REFUSAL_REASON_OVERLOADED);
    }
}
