package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** An operator's repairs. They rewind a ledger, which the checker would reject, so the tests examine the executions. */
abstract class AbstractRepairTest {
    static final String ORIGIN = "origin";
    static final String HOST = "host";
    static final String WITNESS = "witness";
    static final String TASK = "camera";

    CityFixture city;

    /** Starts the origin, the host, and further sites that have no slots. */
    void startCity(String... witnesses) {
        CityFixture.Builder builder = CityFixture.builder().addSites(ORIGIN, HOST);
        List.of(witnesses).forEach(witness -> builder.addSite(witness, 3, 0));
        city = builder.startCity();
    }

    void submitToHost() {
        submitToHost(TASK);
    }

    void submitToHost(String taskId) {
        SubmitTask.Builder submit =
                SubmitTask.newBuilder().setSpec(createTask(taskId)).setHost(HOST);
        assertThat(city.awaitAnswer(city.startRequest(
                                ORIGIN, ClientRequest.newBuilder().setSubmit(submit)))
                        .getStarted())
                .isTrue();
        city.advanceMillis(2000);
    }

    void backUpSite(String site) {
        city.advanceMillis(500);
        city.getNode(site, 0).backUpDisk();
    }

    /** Cuts the site's power for as long as its removal requires. */
    void stopSite(String site) {
        city.listNodes(site).forEach(SimulatedNode::cutPower);
        city.advanceMillis(8000);
    }

    void restartSite(String site) {
        restartSite(site, DiskState.INTACT);
    }

    void restartSite(String site, DiskState diskState) {
        city.listNodes(site).forEach(node -> node.restart(diskState));
    }

    /** Saves every disk of the site for a restart with {@link DiskState#STALE}. */
    void takeSnapshot(String site) {
        city.listNodes(site).forEach(SimulatedNode::backUpDisk);
    }

    void restoreSite(String site) throws IOException {
        city.getNode(site, 0).restoreBackup();
        city.listNodes(site).stream().skip(1).forEach(node -> node.restart(DiskState.EMPTY));
    }

    void removeSite(String removedSite, String... informedSites) {
        for (String site : informedSites) {
            city.callSite(site, ClientRequest.newBuilder().setRemoveSiteId(removedSite));
        }
    }

    /** Asks one node, since a client hides an error that it retries. */
    ClientReply requestSiteView(String site) {
        CompletableFuture<ClientReply> reply = new CompletableFuture<>();
        city.getNode(site, 0)
                .sendRequest(ClientRequest.newBuilder().setGetSite(true).build(), reply::complete);
        return city.awaitReply(reply);
    }

    /** Asserts the site of each execution, that each began after the previous one's end, and that their tokens rise. */
    void assertExecutionsInTurn(String... expectedSites) {
        List<Execution> executions = city.listExecutions(TASK);
        assertThat(executions.stream().flatMap(execution -> Stream.of(execution.startUs(), execution.endUs())))
                .as("starts and ends of %s", executions)
                .isSorted();
        assertThat(executions).map(Execution::fencingToken).isSorted().doesNotHaveDuplicates();
        assertThat(executions).map(Execution::site).containsExactly(expectedSites);
    }
}
