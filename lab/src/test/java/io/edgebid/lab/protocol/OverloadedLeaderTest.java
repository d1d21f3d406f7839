package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.LeaderNotice;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that gets more work than it has processor time for keeps its leadership, and every lease. */
class OverloadedLeaderTest extends AbstractProtocolTest {
    private static final String GUEST = "guest";
    private static final long STEP_NANOS = Timing.fromMicros(100);

    private FrameCapture notices;
    private long term;

    /** The origin has one task of its own, one at the host and one of the host. */
    @BeforeEach
    void startCity() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 2))
                .addSite(HOST, 6, 1000)
                .startCity();
        assertPlaced(submitToHost(ORIGIN, createTask(TASK), ORIGIN), ORIGIN);
        assertPlaced(submitToHost(HOST, createTask(GUEST), ORIGIN), ORIGIN);
        assertPlaced(submitToHost(ORIGIN, createTask("remote"), HOST), HOST);
        notices = city.recordFrames(
                CityFixture.isFrom(ORIGIN).and(sent -> sent.frame().hasLeaderNotice()));
        term = notices.awaitFrame().frame().getLeaderNotice().getTerm();
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 4000})
    void originKeepsItsTermAndItsLeases(int requestsPerSecond) {
        city.listNodes(ORIGIN).forEach(node -> node.setStepNanos(STEP_NANOS));

        List<ClientReply> replies = sendLoad(ORIGIN, requestsPerSecond, 5);

        assertThat(countNewTerms()).isZero();
        assertTasksNeverStopped();
        assertThat(replies).map(ClientReply::getAnswer).anyMatch(Answer::getStarted);
    }

    /** Reading the requests, admitting them and negotiating each take longer than the leader timeout. */
    @Test
    void slowLeaderKeepsItsTermThroughOneBurst() {
        city.getLeader(ORIGIN).setStepNanos(10 * STEP_NANOS);

        startSubmissions(ORIGIN, "burst", 1000).forEach(city::awaitReply);
        city.advanceMillis(5000);

        assertThat(countNewTerms()).isZero();
        assertTasksNeverStopped();
    }

    @Test
    void successorSurvivesTheRetriesOfAllOpenRequests() {
        city.listNodes(ORIGIN).forEach(node -> node.setStepNanos(STEP_NANOS));
        SimulatedNode leader = city.getLeader(ORIGIN);
        city.getSimulation().getEvents().schedule(Timing.fromMillis(1000), leader::pause);

        sendLoad(ORIGIN, 4000, 4);
        leader.resume();

        assertThat(countNewTerms()).isOne();
        assertTasksNeverStopped();
    }

    @Test
    void pausedLeaderIsReplacedWithinItsLongestTimeout() {
        SimulatedNode leader = city.getLeader(ORIGIN);
        leader.setStepNanos(STEP_NANOS);
        startLoad(ORIGIN, 4000, 2);

        leader.pause();
        city.advanceMillis(1600);
        leader.resume();

        assertThat(countNewTerms()).isOne();
        assertTasksNeverStopped();
    }

    @Test
    void leasesOutlastRenewalsThatWaitBehindOtherWork() {
        FrameCapture commands = city.interceptFrames(
                CityFixture.isFrom(ORIGIN).and(sent -> sent.frame().hasWorkerCommand()));

        city.advanceMillis(5000);
        commands.stopCapture();

        assertTasksNeverStopped();
    }

    @Test
    void extensionsEndIfNoCommandArrives() {
        FrameCapture commands = city.interceptFrames(
                CityFixture.isFrom(ORIGIN).and(sent -> sent.frame().hasWorkerCommand()));

        city.advanceMillis(6200);

        assertThat(city.listRunningSites(GUEST)).doesNotContain(ORIGIN);
        commands.stopCapture();
        city.advanceMillis(5000);
    }

    @Test
    void delayedStartIsIgnoredUnderAnExtendedLease() {
        FrameCapture starts = city.recordFrames(CityFixture.isFrom(ORIGIN)
                .and(sent -> sent.frame().getWorkerCommand().getStartsCount() > 0));
        city.cancelTask(HOST, GUEST);
        city.advanceMillis(1000);
        assertPlaced(submitToHost(ORIGIN, createTask("cancelled"), ORIGIN), ORIGIN);
        starts.stopCapture();
        city.cancelTask(ORIGIN, "cancelled");
        city.advanceMillis(1000);
        FrameCapture renewals = city.interceptFrames(CityFixture.isFrom(ORIGIN)
                .and(sent -> sent.frame().hasWorkerCommand()
                        && sent.frame().getWorkerCommand().getStartsCount() == 0));
        city.advanceMillis(3500);

        starts.deliverFrames();
        city.advanceMillis(500);
        renewals.stopCapture();

        assertThat(starts.listFrames()).isNotEmpty();
        assertThat(city.listExecutions("cancelled")).hasSize(1);
    }

    @Test
    void workersAskForNoExtensionWhileRenewalsAreOnTime() {
        FrameCapture requests = city.recordFrames(sent -> sent.frame().hasExtensionRequest());
        city.cancelTask(HOST, GUEST);

        city.advanceMillis(20_000);

        assertThat(requests.listFrames()).isEmpty();
    }

    @Test
    void leaderExtendsALeaseOnlyAfterAQuorumHasConfirmedItsLeadership() {
        FrameCapture commands = city.interceptFrames(
                CityFixture.isFrom(ORIGIN).and(sent -> sent.frame().hasWorkerCommand()));
        city.recordFrames(sent -> sent.frame().hasExtensionRequest()).awaitFrame();
        FrameCapture extensions = city.recordFrames(sent -> sent.frame().hasExtension());
        FrameCapture replication = city.interceptFrames(
                CityFixture.isFrom(ORIGIN).and(sent -> sent.frame().hasReplication()));

        city.advanceMillis(180);
        assertThat(extensions.listFrames()).isEmpty();
        replication.stopCapture();
        city.advanceMillis(1000);
        commands.stopCapture();

        assertThat(extensions.listFrames()).isNotEmpty();
    }

    /** The leader hears only the requests for extensions, and then nothing. */
    @Test
    void leaderWaitsForTheEndOfAnExtensionBeforeItRestartsATask() {
        FrameCapture renewals = city.interceptFrames(CityFixture.isFrom(ORIGIN)
                .and(sent -> sent.frame().hasWorkerReport() && sent.sender().index() == 3));
        city.advanceMillis(2400);
        city.isolateNode(city.getNode(ORIGIN, 3));
        city.advanceMillis(8000);
        renewals.stopCapture();

        assertThat(city.listExecutions(TASK)).hasSize(2);
        city.assertSafety();
    }

    private List<ClientReply> sendLoad(String site, int requestsPerSecond, int durationSeconds) {
        List<ClientReply> replies = startLoad(site, requestsPerSecond, durationSeconds).stream()
                .map(city::awaitReply)
                .toList();
        city.advanceMillis(5000);
        return replies;
    }

    private List<CompletableFuture<ClientReply>> startLoad(String site, int requestsPerSecond, int durationSeconds) {
        List<CompletableFuture<ClientReply>> replies = new ArrayList<>();
        for (String id : createIds("load", requestsPerSecond * durationSeconds)) {
            TaskSpec.Builder task = createTask(id).setMemoryMib(1).setUplinkMbps(0);
            replies.add(city.startSubmit(site, task));
            city.advanceMillis(1000.0 / requestsPerSecond);
        }
        return replies;
    }

    private long countNewTerms() {
        return notices.listFrames().stream()
                .map(sent -> sent.frame().getLeaderNotice())
                .mapToLong(LeaderNotice::getTerm)
                .filter(other -> other != term)
                .distinct()
                .count();
    }

    private void assertTasksNeverStopped() {
        for (String taskId : List.of(TASK, GUEST, "remote")) {
            assertThat(city.listExecutions(taskId)).as(taskId).hasSize(1);
            assertThat(city.listRunningSites(taskId)).as(taskId).hasSize(1);
        }
    }
}
