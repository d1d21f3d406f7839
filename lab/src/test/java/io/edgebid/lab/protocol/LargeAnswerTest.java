package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stored answer may be larger than one log entry. */
class LargeAnswerTest extends AbstractProtocolTest {
    private static final int TASK_COUNT = 1100;

    private final ClientRequest.Builder request = ClientRequest.newBuilder().setIdempotencyKey("large");

    @BeforeEach
    void startCityWithLongTaskIds() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 400).addSite(HOST, 3, 0).startCity();
        awaitAnswers(createIds("x".repeat(251), TASK_COUNT).stream()
                        .map(id -> city.startSubmit(
                                ORIGIN, createTask(id).setMemoryMib(1).setUplinkMbps(0)))
                        .toList())
                .forEach(answer -> assertPlaced(answer, ORIGIN));
    }

    @Test
    void shedOfManyTasks() {
        request.setShedTaskCount(TASK_COUNT);

        assertThat(sendTwiceAcrossRestart().getShed().getResultsList()).hasSize(TASK_COUNT);
    }

    @Test
    void drainWithManyBlockedTasks() {
        request.getDrainBuilder().setDraining(true);
        sendRequest(ORIGIN, request.clone().clearIdempotencyKey());
        city.advanceMillis(20_000);

        assertThat(sendTwiceAcrossRestart().getDrain().getSerializedSize()).isGreaterThan(256 << 10);
    }

    private ClientReply sendTwiceAcrossRestart() {
        ClientReply reply = sendRequest(ORIGIN, request);
        restartSite(ORIGIN);
        assertThat(sendRequest(ORIGIN, request)).isEqualTo(reply);
        return reply;
    }
}
