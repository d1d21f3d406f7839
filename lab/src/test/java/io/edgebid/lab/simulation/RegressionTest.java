package io.edgebid.lab.simulation;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.emulation.Link;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The failures that random seeds found, each reduced to its cause. */
class RegressionTest {
    private static final ClientRequest OFFLOAD = ClientRequest.newBuilder()
            .setIdempotencyKey("key")
            .setOffloadTaskId("camera")
            .build();

    @Test
    void submissionThatStartedBeforeFailoverIsAnsweredAsPlaced() {
        CityFixture city = CityFixture.builder().addSite("a", 4, 1).startCity();
        for (int machine = 0; machine < 3; machine++) {
            city.submitPinnedTask("a", createTask("voter-" + machine), machine);
        }
        FrameCapture reports = city.interceptFrames(frame ->
                frame.sender().index() == 3 && frame.frame().getWorkerReport().getExecutionsCount() > 0);
        var submission = city.startSubmit("a", createTask("camera"));
        reports.awaitFrame();

        city.getLeader("a").kill();
        reports.stopCapture();

        assertThat(city.awaitAnswer(submission).getStarted()).isTrue();
    }

    @Test
    void cancelLetsDecidedPlacementStart() {
        CityFixture city = CityFixture.builder().addSites("a", "b").startCity();
        city.submitTask("a", createTask("camera"));
        var offload = city.startOffload("a", "camera");
        city.recordFrames(hasMessage(SiteMessage::hasConfirm)).awaitFrame();

        assertThat(city.cancelTask("a", "camera").getState()).isEqualTo(TaskState.TASK_STATE_CANCELLED);

        assertThat(city.awaitAnswer(offload).getStarted()).isTrue();
        assertThat(city.listRunningSites("camera")).isEmpty();
    }

    @Test
    void steadyPlacementsDoNotGetHealthyHostRevoked() {
        CityFixture city =
                CityFixture.builder().addSite("a", 3, 0).addSite("b", 3, 8).startCity();
        for (int index = 0; index < 20; index++) {
            assertThat(city.submitTask("a", createTask("camera-" + index)).getSite())
                    .isEqualTo("b");
            city.advanceMillis(400);
        }

        assertThat(city.listExecutions("camera-0")).hasSize(1);
    }

    @Test
    void forwarderThatLosesItsLeaderNeverContradictsTheStoredAnswer() {
        CityFixture city =
                CityFixture.builder().addSite("a", 4, 1).addSites("b").startCity();
        city.submitPinnedTask("a", createTask("camera"), 0);
        FrameCapture statuses = city.interceptFrames(
                isFrom("b").and(hasMessage(message -> message.hasStatus() || message.hasLeaseRequest())));
        var firstReply = new CompletableFuture<ClientReply>();
        city.getNode("a", 3).sendRequest(OFFLOAD, firstReply::complete);
        city.advanceMillis(1350);

        city.isolateNode(city.getNode("a", 3));
        statuses.deliverFrames();

        ClientReply storedReply = city.awaitReply(city.startRequest("a", OFFLOAD.toBuilder()));
        assertThat(storedReply.getAnswer().getStarted()).isTrue();
        assertThat(city.awaitReply(firstReply))
                .matches(reply -> RequestSender.isUnavailable(reply) || reply.equals(storedReply));
    }

    @Test
    void youngerDuplicateDoesNotPostponeTheAnswer() {
        CityFixture city = CityFixture.builder().addSites("a", "b").startCity();
        city.submitTask("a", createTask("camera"));
        city.interceptFrames(hasMessage(SiteMessage::hasBid));
        city.getLeader("a").sendRequest(OFFLOAD, _ -> {});
        city.advanceMillis(10);

        var olderReply = new CompletableFuture<ClientReply>();
        city.getLeader("a")
                .sendRequest(OFFLOAD.toBuilder().setAgeNanos(1_500_000_000).build(), olderReply::complete);

        assertThat(city.awaitAnswer(olderReply).getReason()).isEqualTo(RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED);
    }

    @Test
    void completionOnIsolatedWorkerCountsAfterItsLeaseIsOver() {
        CityFixture city = CityFixture.builder().addSite("a", 4, 1).startCity();
        for (int machine = 0; machine < 3; machine++) {
            city.submitPinnedTask("a", createTask("voter-" + machine), machine);
        }
        city.submitTask("a", createTask("chat").setDurationMs(1000));
        city.isolateNode(city.getNode("a", 3));
        city.advanceMillis(6000);

        city.healCuts();
        city.advanceMillis(3000);

        assertThat(city.getTask("a", "chat").getState()).isEqualTo(TaskState.TASK_STATE_COMPLETED);
        assertThat(city.listExecutions("chat")).hasSize(1);
    }

    @Test
    void answerFromCompletionNamesTheMachineThatRanTheTask() {
        CityFixture city =
                CityFixture.builder().addSite("a", 3, 0).addSite("b", 3, 2).startCity();
        // These keep the model loaded, so that the task completes before its answer is due.
        for (int machine = 0; machine < 3; machine++) {
            city.submitPinnedTask("b", createTask("local-" + machine), machine);
        }
        city.advanceMillis(CityFixture.LOAD_MILLIS + 100);
        FrameCapture bids = city.recordFrames(hasMessage(SiteMessage::hasBid));
        FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        city.interceptFrames(hasMessage(message -> message.hasLeaseRequest()
                || (message.hasStatus()
                        && message.getStatus().getPhase() != PlacementPhase.PLACEMENT_PHASE_COMPLETED)));
        var submission = city.startSubmit("a", createTask("chat").setDurationMs(50));
        confirms.awaitFrame();
        int heldMachine = bids.listMessages().getLast().getBid().getMachine();
        // A new leader that never hears from the held machine starts the task on another.
        city.interceptFrames(isFrom("b")
                .and(frame ->
                        frame.sender().index() == heldMachine && frame.frame().hasWorkerReport()));
        city.getLeader("b").kill();
        city.advanceMillis(600);

        confirms.deliverFrames();

        assertThat(city.awaitAnswer(submission).getMachine())
                .isNotEqualTo(heldMachine)
                .isEqualTo(city.listExecutions("chat").getFirst().machine());
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 1000})
    void forwardingUplinkIsCommittedBeforeConfirmAndReturnedIfTaskResumes(int originUplinkMbps) {
        CityFixture city = CityFixture.builder()
                .addSite(CitySite.of("a", null, originUplinkMbps, List.of(new MachineGroup(3, 1, 1024))))
                .addSites("b")
                .startCity();
        city.submitTask("a", createTask("camera").setUplinkMbps(10).setForwardingMbps(7));
        var _ = city.startOffload("a", "camera");
        city.interceptFrames(hasMessage(SiteMessage::hasConfirm)).awaitFrame();

        assertThat(city.listLedgerLines("a"))
                .filteredOn(line -> line.machine() == null && line.event() == CapacityChange.Kind.COMMIT)
                .extracting(LedgerLine::uplinkMbps)
                .containsExactly(7L);

        city.advanceMillis(12_000);
        assertThat(city.listRunningSites("camera")).containsExactly("a");
        assertThat(city.getSite("a").getCommitted().getUplinkMbps()).isEqualTo(10);
        city.assertSafety();
    }

    @Test
    void slowSamplesDoNotKeepTaskPending() {
        CityFixture city = CityFixture.builder()
                .addSite(CitySite.of("a", null, 1000, List.of(new MachineGroup(3, 0, 0), new MachineGroup(1, 1, 1024))))
                .addSites("b")
                .startCity();
        city.submitTask("a", createTask("camera").setLatencyLimitMs(15));
        var jitteryLink = new Link("a", "b", 11, 2.75);
        city.changeLinks(faults -> faults.withLink(jitteryLink));
        city.advanceMillis(60_000);
        // Over the limit, but too close to the median to count as outliers.
        city.setRoundTrip("a", "b", 16);
        city.advanceMillis(5000);
        city.changeLinks(faults -> faults.withLink(jitteryLink));
        assertThat(city.offloadTask("a", "camera").getReason())
                .isEqualTo(RefusalReason.REFUSAL_REASON_NO_SITE_WITHIN_LIMIT);

        city.getNode("a", 3).kill();
        city.advanceMillis(8000);

        assertThat(city.listRunningSites("camera")).containsExactly("b");
    }

    @Test
    void requestOnLossyLinkIsAnsweredBeforeLateFailover() {
        CityFixture city = CityFixture.builder().addSites("a", "b").startCity();
        city.submitTask("a", createTask("camera"));
        city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        var offload = city.startOffload("a", "camera");
        // Other negotiations keep the winner from appearing silent.
        for (int index = 0; index < 35; index++) {
            city.submitTask("a", createTask("other-" + index).setAcceleratorSlots(0));
            var _ = city.startOffload("a", "other-" + index);
            city.advanceMillis(45);
        }

        city.getLeader("a").kill();
        city.advanceMillis(200);

        assertThat(offload)
                .isCompletedWithValueMatching(
                        reply -> reply.getAnswer().getSite().equals("b"));
    }

    @Test
    void newLeaderAnswersOverduePlacementAtOnce() {
        CityFixture city = CityFixture.builder().addSites("a", "b").startCity();
        city.submitTask("a", createTask("camera"));
        FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        var offload = city.startOffload("a", "camera");
        confirms.awaitFrame();
        city.partitionSites("b");
        city.advanceMillis(1250);

        // The answer becomes overdue while there is no leader.
        FrameCapture votes = city.interceptFrames(
                CityFixture.isTo("a").and(transmission -> transmission.frame().hasReplication()));
        city.getLeader("a").kill();
        city.advanceMillis(200);
        votes.deliverFrames();
        city.runUntil(() -> city.getSimulation().findLeader("a").isPresent(), 300);
        city.runUntil(offload::isDone, 50);

        assertThat(city.awaitAnswer(offload).getSite()).isEqualTo("b");
    }
}
