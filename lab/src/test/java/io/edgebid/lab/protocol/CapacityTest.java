package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.core.proto.Outcome.OUTCOME_REFUSED;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_CAPACITY;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK;
import static io.edgebid.core.proto.TaskState.TASK_STATE_CANCELLED;
import static io.edgebid.core.proto.TaskState.TASK_STATE_COMPLETED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ResourceView;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Capacity is admitted exactly, and returned exactly once. */
class CapacityTest extends AbstractProtocolTest {
    /** What has just happened to a task when it is cancelled or left to complete. */
    enum Situation {
        AT_ORIGIN,
        AT_HOST,
        BID_SENT,
        CONFIRM_SENT,
        MACHINE_KILLED,
        HOST_LEADER_KILLED,
        ORIGIN_LEADER_KILLED,
        HOST_PARTITIONED
    }

    @Test
    void halfFullSiteAdmitsExactlyTheOtherHalfAfterTenRestarts() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSites(HOST).startCity();
        placeTasks(HOST, "local", 3, HOST);
        placeTasks(ORIGIN, "hosted", 3, HOST);

        for (int restart = 0; restart < 10; restart++) {
            restartSite(HOST);
            assertCommittedTaskCount(HOST, 6);
        }
        city.advanceMillis(1000);

        assertThat(awaitAnswers(startSubmissions(HOST, "later", 12)).stream()
                        .collect(groupingBy(Answer::getOutcome, counting())))
                .containsOnly(entry(OUTCOME_PLACED, 6L), entry(OUTCOME_REFUSED, 6L));
        assertCommittedTaskCount(HOST, 12);
        createIds("hosted", 3).forEach(taskId -> assertRunningAt(taskId, HOST));
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void freeSlotsOfDifferentMachinesDoNotAddUp(String submissionSite) {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSite(HOST, 8, 4).startCity();
        createIds("large", 8)
                .forEach(id -> assertPlaced(city.submitTask(HOST, createTask(id).setAcceleratorSlots(3)), HOST));

        assertRefused(
                city.submitTask(submissionSite, createTask(TASK).setAcceleratorSlots(2)), REFUSAL_REASON_NO_CAPACITY);
        placeTasks(submissionSite, "small", 8, HOST);
        assertRefused(city.submitTask(submissionSite, createTask(TASK)), REFUSAL_REASON_NO_CAPACITY);
    }

    @ParameterizedTest
    @EnumSource
    void cancellationReturnsAllResourcesOnce(Situation situation) {
        arrangeSituation(situation, createTask(TASK));

        city.cancelTask(ORIGIN, TASK);

        assertResourcesReturnedOnce(TASK_STATE_CANCELLED);
    }

    @ParameterizedTest
    @EnumSource
    void completionReturnsAllResourcesOnce(Situation situation) {
        // The shorter duration ends between the bid and the decision.
        arrangeSituation(situation, createTask(TASK).setDurationMs(situation == Situation.BID_SENT ? 50 : 400));

        assertResourcesReturnedOnce(TASK_STATE_COMPLETED);
    }

    @Test
    void originCommitsForwardingUplinkOnlyWhileTaskIsAway() {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        city.submitTask(ORIGIN, createTask(TASK).setForwardingMbps(600));
        city.submitTask(ORIGIN, createTask("second").setForwardingMbps(401));
        assertCommittedTaskCount(ORIGIN, 2);

        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);
        assertThat(city.getSite(ORIGIN).getCommitted().getUplinkMbps()).isEqualTo(610);
        assertRefused(city.offloadTask(ORIGIN, "second"), REFUSAL_REASON_NO_FORWARDING_UPLINK);

        assertPlaced(city.offloadTask(ORIGIN, TASK), ORIGIN);
        assertCommittedTaskCount(ORIGIN, 2);
        assertPlaced(city.offloadTask(ORIGIN, "second"), HOST);
    }

    @Test
    void originWithFullUplinkForwardsOverTheUplinkThatTheTaskFrees() {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        city.submitTask(ORIGIN, createTask(TASK).setUplinkMbps(1000).setForwardingMbps(400));

        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);

        assertThat(city.getSite(ORIGIN).getCommitted())
                .isEqualTo(ResourceView.newBuilder().setUplinkMbps(400).build());
    }

    private void arrangeSituation(Situation situation, TaskSpec.Builder task) {
        city = CityFixture.builder()
                .setPolicy(HandoverForm.THREE_TRIP.createPolicy(1))
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSite(createSiteWithOneWorker(HOST, 1))
                .addLink(ORIGIN, HOST, 80)
                .startCity();
        assertPlaced(city.submitTask(ORIGIN, task.setForwardingMbps(5)), ORIGIN);
        switch (situation) {
            case AT_ORIGIN -> {}
            case BID_SENT -> offloadUntil(SiteMessage::hasBid);
            case CONFIRM_SENT -> offloadUntil(SiteMessage::hasConfirm);
            default -> assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);
        }
        switch (situation) {
            case MACHINE_KILLED -> city.getNode(HOST, 3).kill();
            case HOST_LEADER_KILLED -> city.getLeader(HOST).kill();
            case ORIGIN_LEADER_KILLED -> city.getLeader(ORIGIN).kill();
            case HOST_PARTITIONED -> city.partitionSites(HOST);
            default -> {}
        }
    }

    private void offloadUntil(Predicate<SiteMessage> condition) {
        var _ = city.startOffload(ORIGIN, TASK);
        city.recordFrames(hasMessage(condition)).awaitFrame();
    }

    private void assertResourcesReturnedOnce(TaskState expectedState) {
        city.advanceMillis(3000);
        city.healCuts();
        city.advanceMillis(4000);
        // Cancelling an ended task must release nothing more.
        assertThat(city.cancelTask(ORIGIN, TASK).getState()).isEqualTo(expectedState);
        for (String site : List.of(ORIGIN, HOST)) {
            assertCommittedTaskCount(site, 0);
            List<LedgerLine> lines = city.listLedgerLines(site);
            assertThat(lines)
                    .filteredOn(line -> line.event() == CapacityChange.Kind.RELEASE)
                    .map(LedgerLine::id)
                    .containsExactlyInAnyOrderElementsOf(
                            lines.stream().map(LedgerLine::id).distinct().toList());
        }
    }
}
