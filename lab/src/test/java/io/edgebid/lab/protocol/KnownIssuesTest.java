package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues that no other test class shows. Only {@link #requirePromise} may fail in each. */
class KnownIssuesTest {
    private static final String ORIGIN = "origin";
    private static final String HOST = "host";
    private static final String SPARE = "spare";
    private static final String TASK = "camera";

    private static final class BrokenPromiseException extends RuntimeException {}

    private CityFixture city;

    @AfterEach
    void checkSafety() {
        city.assertSafety();
    }

    @Test
    @ExpectedToFail(value = "Only its origin can finish a handover", withExceptions = BrokenPromiseException.class)
    void taskRunsWhileItsOriginIsDownInAHandover() {
        startRemoteTask();
        CityFixture.FrameCapture suspensions = city.interceptFrames(hasMessage(SiteMessage::hasSuspend));
        var _ = city.startRequest(ORIGIN, ClientRequest.newBuilder().setRecallTaskId(TASK));
        suspensions.awaitFrame();

        stopSite(ORIGIN);
        suspensions.deliverFrames();
        city.advanceMillis(30_000);

        requirePromise(city.listRunningSites(TASK).size() == 1);
    }

    @Test
    @ExpectedToFail(
            value = "The two may be only cut off, and renewing the lease",
            withExceptions = BrokenPromiseException.class)
    void taskRestartsWhileItsHostAndWitnessAreDown() {
        startRemoteTask();

        stopSite(HOST);
        stopSite(SPARE);
        city.advanceMillis(30_000);

        requirePromise(city.listRunningSites(TASK).equals(List.of(ORIGIN)));
    }

    @Test
    @ExpectedToFail(value = "No message reaches the host", withExceptions = BrokenPromiseException.class)
    void cancelStopsATaskWhileItsOriginIsCutOff() {
        startRemoteTask();

        city.partitionSites(ORIGIN);
        city.cancelTask(ORIGIN, TASK);
        city.advanceMillis(30_000);

        requirePromise(city.listRunningSites(TASK).isEmpty());
    }

    @Test
    @ExpectedToFail(value = "An answer needs a commit", withExceptions = BrokenPromiseException.class)
    void siteWithoutAQuorumPlacesOrRefuses() {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        listFollowers(ORIGIN).forEach(SimulatedNode::kill);

        ClientReply reply = city.awaitReply(city.startSubmit(ORIGIN, createTask(TASK)));

        requirePromise(List.of(Outcome.OUTCOME_PLACED, Outcome.OUTCOME_REFUSED)
                .contains(reply.getAnswer().getOutcome()));
    }

    @Test
    @ExpectedToFail(value = "A release needs a commit", withExceptions = BrokenPromiseException.class)
    void holdEndsWithinThreeSecondsWithoutAQuorum() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSites(HOST).startCity();
        CityFixture.FrameCapture bids = city.interceptFrames(hasMessage(SiteMessage::hasBid));
        var _ = city.startSubmit(ORIGIN, createTask(TASK));
        bids.awaitFrame();
        assertThat(city.listLedgerLines(HOST)).extracting(LedgerLine::event).containsExactly(CapacityChange.Kind.HOLD);

        listFollowers(HOST).forEach(SimulatedNode::kill);
        city.advanceMillis(3100);

        requirePromise(city.listLedgerLines(HOST).getLast().event() == CapacityChange.Kind.RELEASE);
    }

    private static void requirePromise(boolean kept) {
        if (!kept) {
            throw new BrokenPromiseException();
        }
    }

    /** Runs the task at the host, with the spare site as the only witness of its lease. */
    private void startRemoteTask() {
        city = CityFixture.builder()
                .addSites(ORIGIN, HOST, SPARE)
                .addLink(ORIGIN, SPARE, 200)
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(5000);
        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
    }

    private List<SimulatedNode> listFollowers(String site) {
        SimulatedNode leader = city.getLeader(site);
        return city.listNodes(site).stream()
                .filter(node -> !node.equals(leader))
                .toList();
    }

    private void stopSite(String site) {
        city.listNodes(site).forEach(SimulatedNode::cutPower);
    }
}
