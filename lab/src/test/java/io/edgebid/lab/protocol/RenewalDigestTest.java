package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A host's lease renewals list only changes, for as long as the origin agrees with their digest. */
class RenewalDigestTest extends AbstractProtocolTest {
    private static final int TASK_COUNT = 70;

    private final List<String> taskIds = createIds(TASK, TASK_COUNT);

    @BeforeEach
    void startTasks() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithOneWorker(HOST, 100))
                .startCity();
        for (String id : taskIds) {
            assertPlaced(city.submitTask(ORIGIN, createTask(id).setMemoryMib(1)), HOST);
            city.advanceMillis(75);
        }
        city.advanceMillis(4000);
    }

    @Test
    void renewalsOmitUnchangedTasksWhichStayReady() {
        CityFixture.FrameCapture renewals = recordRenewals();

        city.advanceMillis(8000);

        assertThat(listRequests(renewals)).hasSizeGreaterThan(5).allMatch(request -> request.getStatusesCount() == 0);
        assertThat(renewals.listMessages())
                .as("each running time is still reported")
                .map(message -> message.getProgress().getTaskId())
                .containsAll(taskIds);

        assertAllReady();
    }

    @Test
    void newLeaderOfTheOriginGetsEveryStatus() {
        city.getLeader(ORIGIN).cutPower();
        CityFixture.FrameCapture renewals = recordRenewals();

        city.advanceMillis(2000);

        assertThat(listRequests(renewals)).anyMatch(request -> request.getStatusesCount() == TASK_COUNT);
        assertAllReady();
    }

    @Test
    void readinessThatTheOriginHasWithdrawnReturns() {
        city.listNodes(ORIGIN).forEach(SimulatedNode::pause);
        city.advanceMillis(2200);
        city.listNodes(ORIGIN).forEach(SimulatedNode::resume);

        city.advanceMillis(1500);

        assertAllReady();
    }

    @Test
    void lostFirstReadinessIsListedAgain() {
        CityFixture.FrameCapture lost =
                city.interceptFrames(hasMessage(message -> message.getLeaseRequest().getStatusesList().stream()
                        .anyMatch(status -> status.getAttempt().getTaskId().equals("late")
                                && status.getPhase() == PlacementPhase.PLACEMENT_PHASE_READY)));
        city.submitTask(ORIGIN, createTask("late").setModel("other").setMemoryMib(1));
        lost.awaitFrame();
        lost.stopCapture();
        assertThat(city.getTask(ORIGIN, "late").getReady()).isFalse();
        // Its confirm renews the lease, so the host cannot tell that its request was lost.
        city.submitTask(ORIGIN, createTask("later").setMemoryMib(1));

        city.advanceMillis(1500);

        assertThat(city.getTask(ORIGIN, "late").getReady()).isTrue();
    }

    private CityFixture.FrameCapture recordRenewals() {
        return city.recordFrames(hasMessage(SiteMessage::hasLeaseRequest).and(isTo(ORIGIN)));
    }

    private static List<LeaseRequest> listRequests(CityFixture.FrameCapture capture) {
        return capture.listMessages().stream()
                .filter(SiteMessage::hasLeaseRequest)
                .map(SiteMessage::getLeaseRequest)
                .toList();
    }

    private void assertAllReady() {
        assertThat(taskIds).allMatch(id -> city.getTask(ORIGIN, id).getReady());
    }
}
