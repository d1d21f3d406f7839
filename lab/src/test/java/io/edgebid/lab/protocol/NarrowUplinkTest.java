package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.Transmission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Tasks with states are offloaded while each site's uplink has a small part of its declared rate, and one queue. */
class NarrowUplinkTest extends AbstractCheckpointTest {
    private static final double ONE_WAY_MILLIS = 5;

    private final Map<String, Double> freeMillisBySite = new HashMap<>();
    private double maxQueueMillis;
    private long originBytes;

    @Test
    void largeStatesAreSentOnceAndLeaveTheQueueShort() {
        List<String> ids = offloadTasks(20, Checkpoints.MAX_STATE_BYTES, 20, 30_000);

        ids.forEach(this::assertNoStateLost);
        assertThat(originBytes).isLessThan((ids.size() + 1L) * stateSize);
        assertThat(maxQueueMillis).isLessThan(400);
    }

    @Test
    void smallStatesDelayNoBidAndNoLease() {
        List<String> ids = offloadTasks(240, Checkpoints.MAX_INLINE_BYTES, 3, 20_000);

        ids.forEach(this::assertNoStateLost);
        assertThat(maxQueueMillis).isLessThan(150);
    }

    /** Offloads the tasks in 4 s, and asserts that each has moved once {@code durationMillis} later. */
    private List<String> offloadTasks(int taskCount, int stateBytes, double linkMbps, double durationMillis) {
        stateSize = stateBytes;
        List<MachineGroup> machines = List.of(new MachineGroup(3, taskCount, 1 << 20));
        startCity(CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 10_000, machines))
                .addSite(CitySite.of(HOST, null, 10_000, machines)));
        List<String> ids = createIds(TASK, taskCount);
        ids.forEach(id -> assertPlaced(city.submitTask(ORIGIN, createTask(id).setLatencyLimitMs(150)), ORIGIN));
        city.advanceMillis(6000);
        city.interceptFrames(sent -> !sent.isLocal() && queueFrame(sent, linkMbps));

        List<CompletableFuture<ClientReply>> replies = new ArrayList<>();
        for (String id : ids) {
            replies.add(city.startOffload(ORIGIN, id));
            city.advanceMillis(4000.0 / taskCount);
        }
        city.advanceMillis(durationMillis);

        assertThat(replies).allMatch(reply -> city.awaitAnswer(reply).getSite().equals(HOST));
        assertThat(ids).allMatch(id -> city.listRunningSites(id).equals(List.of(HOST)));
        assertThat(ids).allMatch(id -> states.listExecutions(id).size() == 2);
        city.assertSafety();
        return ids;
    }

    private boolean queueFrame(Transmission sent, double linkMbps) {
        String site = sent.sender().site();
        int sizeBytes = sent.frame().getSerializedSize();
        double startMillis = Math.max(city.getTimeMillis(), freeMillisBySite.getOrDefault(site, 0.0));
        double endMillis = startMillis + sizeBytes * 8 / (linkMbps * 1000);
        freeMillisBySite.put(site, endMillis);
        maxQueueMillis = Math.max(maxQueueMillis, startMillis - city.getTimeMillis());
        originBytes += site.equals(ORIGIN) ? sizeBytes : 0;
        city.getSimulation()
                .getEvents()
                .schedule(
                        Timing.fromMillis(endMillis + ONE_WAY_MILLIS - city.getTimeMillis()),
                        () -> city.getSimulation().getNetwork().deliverFrame(sent));
        return true;
    }
}
