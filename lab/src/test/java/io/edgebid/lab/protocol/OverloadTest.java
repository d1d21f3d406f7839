package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_OVERLOADED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An origin whose admitted requests make no progress queues further ones, and refuses them at their deadlines. */
class OverloadTest extends AbstractProtocolTest {
    private static final int WINDOW_SIZE = 1024;

    private final ClientRequest.Builder submission = ClientRequest.newBuilder()
            .setIdempotencyKey("submission")
            .setSubmit(SubmitTask.newBuilder().setSpec(createTask(TASK)));

    private CityFixture.FrameCapture lostBids;

    @BeforeEach
    void startCity() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSites(HOST).startCity();
    }

    @Test
    void refusalIsFinalForItsKeyOnly() {
        fillWindow();
        assertRefused(sendRequest(ORIGIN, submission).getAnswer(), REFUSAL_REASON_OVERLOADED);

        city.advanceMillis(1000);
        lostBids.stopCapture();
        city.getLeader(ORIGIN).cutPower();
        city.advanceMillis(4000);

        assertRefused(sendRequest(ORIGIN, submission).getAnswer(), REFUSAL_REASON_OVERLOADED);
        assertThat(city.listExecutions(TASK)).isEmpty();
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
    }

    @Test
    void copyOfAdmittedRequestIsNotRefused() {
        var statuses = city.interceptFrames(
                CityFixture.hasMessage(message -> message.hasStatus() || message.hasLeaseRequest()));
        var original = city.startRequest(ORIGIN, submission);
        statuses.awaitFrame();
        fillWindow();

        var copy = city.startRequest(ORIGIN, submission);
        assertRefused(city.submitTask(ORIGIN, createTask("other")), REFUSAL_REASON_OVERLOADED);
        assertThat(copy).isNotDone();
        lostBids.stopCapture();
        statuses.deliverFrames();

        assertPlaced(city.awaitAnswer(copy), HOST);
        assertThat(city.awaitReply(original)).isEqualTo(copy.join());
    }

    @Test
    void declinedRequestsStopNegotiating() {
        var declined = fillWindow().getLast();
        assertRefused(city.submitTask(ORIGIN, createTask(TASK)), REFUSAL_REASON_OVERLOADED);
        city.advanceMillis(150);

        assertThat(declined).isDone();
        assertRefused(city.awaitAnswer(declined), REFUSAL_REASON_OVERLOADED);
        assertThat(city.awaitAnswer(declined).getRoundCount()).isGreaterThanOrEqualTo(2);
    }

    @Test
    void urgentRequestGetsTheRoomThatEarlierOnesWaitFor() {
        var replies = city.interceptFrames(CityFixture.isFrom(HOST).and(CityFixture.isTo(ORIGIN)));
        startSubmissions(ORIGIN, "admitted", WINDOW_SIZE);
        city.advanceMillis(10);
        TaskSpec.Builder local = createTask("local").setAcceleratorSlots(0).setUplinkMbps(600);
        var ordinary = city.startSubmit(ORIGIN, local.setId("ordinary"));
        city.advanceMillis(10);
        var urgent = city.startSubmit(ORIGIN, local.setId("urgent").setPriority(9));
        city.advanceMillis(100);
        assertThat(urgent).isNotDone();
        replies.deliverFrames();

        assertPlaced(city.awaitAnswer(urgent), ORIGIN);
        assertThat(city.awaitAnswer(ordinary).getSite()).isNotEqualTo(ORIGIN);
    }

    @Test
    void shedLargerThanTheWindowIsAdmittedWhileItsTasksStop() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 400)
                .addSite(HOST, 3, 1000)
                .startCity();
        city.listNodes(ORIGIN).forEach(node -> node.getProcessModel().setStopNanos(Timing.fromMillis(3000)));
        int taskCount = WINDOW_SIZE + 100;
        List<String> taskIds = createIds("task", taskCount);
        awaitAnswers(taskIds.stream()
                .map(id ->
                        city.startSubmit(ORIGIN, createTask(id).setMemoryMib(1).setUplinkMbps(0)))
                .toList());
        var announcements = city.recordFrames(CityFixture.hasMessage(SiteMessage::hasAnnouncement));

        var replies = taskIds.stream().map(id -> city.startOffload(ORIGIN, id)).toList();
        city.advanceMillis(200);

        assertThat(replies).noneMatch(reply -> reply.isDone());
        assertThat(announcements.listMessages())
                .filteredOn(SiteMessage::hasAnnouncement)
                .map(message -> message.getAnnouncement().getSpec().getId())
                .containsAll(taskIds);
    }

    @Test
    void saturatedOriginWaitsForSlowHostToStart() {
        var confirms = city.interceptFrames(CityFixture.hasMessage(SiteMessage::hasConfirm));
        var reply = city.startRequest(ORIGIN, submission);
        confirms.awaitFrame();
        var replies = city.interceptFrames(CityFixture.isFrom(HOST).and(CityFixture.isTo(ORIGIN)));
        confirms.deliverFrames();

        SimulatedNode leader = city.getLeader(ORIGIN);
        for (int index = 0; index < 30; index++) {
            leader.pauseForWork(Timing.fromMillis(47));
            city.advanceMillis(47);
            leader.resume();
            city.advanceMillis(5);
        }
        replies.deliverFrames();

        assertPlaced(city.awaitAnswer(reply), HOST);
    }

    /** Fills the host with holds whose bids are lost, and the window with requests that wait for them. */
    private List<CompletableFuture<ClientReply>> fillWindow() {
        lostBids = city.interceptFrames(CityFixture.hasMessage(SiteMessage::hasBid));
        var replies = startSubmissions(ORIGIN, "admitted", WINDOW_SIZE);
        city.advanceMillis(10);
        return replies;
    }
}
