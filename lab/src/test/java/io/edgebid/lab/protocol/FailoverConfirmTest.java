package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TableRoute;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.Transmission;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table's confirm may leave a leader that has been deposed, so it must grant nothing new, and rest on nothing after a fence. */
class FailoverConfirmTest extends AbstractFailoverTest {
    @Test
    void leaderWithoutAQuorumConfirmsUnderAnEarlierGrant() {
        city.callSite("home", createSubmission("first"));
        FrameCapture grants = city.recordFrames(isTo("d").and(hasMessage(SiteMessage::hasLeaseGrant)));
        grants.awaitFrame();
        city.advanceMillis(100);

        FrameCapture confirms = submitWithoutQuorum();

        assertThat(confirms.listMessages())
                .filteredOn(SiteMessage::hasConfirm)
                .extracting(message -> message.getConfirm().getLease().getStart())
                .containsOnly(grants.listMessages().stream()
                        .filter(SiteMessage::hasLeaseGrant)
                        .toList()
                        .getLast()
                        .getLeaseGrant()
                        .getStart());
        assertThat(city.listRunningSites("camera")).containsExactly("d");
    }

    @Test
    void leaderWithoutAQuorumSendsNoConfirmToAHostWithoutARecentGrant() {
        city.callSite("home", createSubmission("first"));
        city.cancelTask("home", "first");
        city.advanceMillis(3000);

        assertThat(submitWithoutQuorum().listFrames()).isEmpty();
        assertThat(city.listHolds("d")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"0, 2", "1, 1"})
    void ignoresAStopThatItsHostReportsToALaterBallot(int ballotIncrease, int expectedExecutionCount) {
        city.callSite("home", createSubmission("camera"));
        city.advanceMillis(2000);
        FrameCapture stops = city.interceptFrames(isFrom("d")
                .and(hasMessage(
                        message -> message.getStatus().getPhase() == PlacementPhase.PLACEMENT_PHASE_SUSPENDED)));
        var _ = city.startRequest("home", ClientRequest.newBuilder().setRecallTaskId("camera"));
        Transmission stop = stops.awaitFrame();
        city.interceptFrames(isFrom("d"));
        city.advanceMillis(50);

        Frame.Builder frame = stop.frame().toBuilder();
        TableRoute.Builder route = frame.getEnvelopeBuilder().getTableBuilder();
        route.setBallot(route.getBallot() + ballotIncrease);
        city.getSimulation().getNetwork().deliverFrame(new Transmission(stop.sender(), stop.receiver(), frame.build()));
        city.advanceMillis(100);

        assertThat(city.listExecutions("camera")).hasSize(expectedExecutionCount);
    }

    /** Returns the confirms of the task "camera" until just before the origin's leader would resign. */
    private FrameCapture submitWithoutQuorum() {
        city.interceptFrames(isFrom("home").and(sent -> sent.frame().hasReplication()));
        FrameCapture confirms = city.recordFrames(hasMessage(SiteMessage::hasConfirm));
        city.getLeader("home")
                .sendRequest(
                        createSubmission("camera").setIdempotencyKey("camera").build(), _ -> {});
        city.advanceMillis(150);
        return confirms;
    }

    private static ClientRequest.Builder createSubmission(String taskId) {
        return ClientRequest.newBuilder()
                .setSubmit(SubmitTask.newBuilder()
                        .setSpec(createFailoverTask(taskId))
                        .setHost("d"));
    }
}
