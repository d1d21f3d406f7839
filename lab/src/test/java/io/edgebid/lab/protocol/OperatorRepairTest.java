package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.ErrorCode.ERROR_CODE_INVALID_REQUEST;
import static io.edgebid.core.proto.ErrorCode.ERROR_CODE_UNAVAILABLE;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code site remove} and {@code site recover}: the outages that cannot heal by themselves. */
class OperatorRepairTest extends AbstractProtocolTest {
    @Test
    void removingHostRestartsTasksThatWaitForItsWitness() {
        startCityWithHostedTask();
        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        city.listNodes("witness").forEach(SimulatedNode::cutPower);
        city.advanceMillis(30_000);
        assertThat(city.listRunningSites(TASK)).isEmpty();

        assertThat(removeSite(ORIGIN, HOST).hasSite()).isTrue();
        city.advanceMillis(500);

        assertRunningAt(TASK, ORIGIN);
    }

    @Test
    void removingOriginStopsItsTasksAndFreesTheirCapacity() {
        startCityWithHostedTask();
        city.listNodes(ORIGIN).forEach(SimulatedNode::cutPower);
        city.advanceMillis(10_000);
        assertCommittedTaskCount(HOST, 1);

        assertThat(removeSite(HOST, ORIGIN).hasSite()).isTrue();
        city.advanceMillis(50);

        assertThat(city.listRunningSites(TASK)).isEmpty();
        assertCommittedTaskCount(HOST, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {HOST, ORIGIN, "unknown"})
    void removalOfLiveOrUnknownSiteIsRejected(String removedSite) {
        startCityWithHostedTask();
        city.advanceMillis(10_000);

        assertError(removeSite(ORIGIN, removedSite), ERROR_CODE_INVALID_REQUEST);

        city.advanceMillis(6000);
        assertRunningAt(TASK, HOST);
    }

    @Test
    void recoveryFromOneVoterKeepsEveryTask() {
        city = CityFixture.builder().addSite(ORIGIN, 8, 4).startCity();
        placeTasks(ORIGIN, TASK, 12, ORIGIN);
        city.listNodes(ORIGIN).subList(0, 5).forEach(SimulatedNode::cutPower);
        city.advanceMillis(20_000);
        assertError(sendRequest(ORIGIN, ClientRequest.newBuilder().setGetSite(true)), ERROR_CODE_UNAVAILABLE);

        assertThat(forceRecovery(city.getNode(ORIGIN, 5))).matches(RecoveryResult::recovered);
        city.advanceMillis(5000);

        createIds(TASK, 12).forEach(taskId -> assertRunningAt(taskId, ORIGIN));
        assertCommittedTaskCount(ORIGIN, 12);
        assertThat(city.getSite(ORIGIN).getVotersList()).containsExactly(5, 6, 7);
    }

    @Test
    void recoveryOfSiteWithQuorumIsRefused() {
        startCityWithHostedTask();

        assertThat(city.listNodes(HOST)).map(this::forceRecovery).noneMatch(RecoveryResult::recovered);

        city.advanceMillis(5000);
        assertExecutionSites(TASK, ORIGIN, HOST);
    }

    private void startCityWithHostedTask() {
        city = CityFixture.builder()
                .addSites(ORIGIN, HOST)
                .addSite("witness", 3, 0)
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);
    }

    private ClientReply removeSite(String site, String removedSite) {
        return sendRequest(site, ClientRequest.newBuilder().setRemoveSiteId(removedSite));
    }

    private RecoveryResult forceRecovery(SimulatedNode node) {
        CompletableFuture<RecoveryResult> result = new CompletableFuture<>();
        node.forceRecovery(result::complete);
        city.runUntil(result::isDone, 10_000);
        return result.resultNow();
    }
}
