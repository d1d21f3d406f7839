package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_CAPACITY;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Outcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request ends a preparation only once it has another winner. */
class RequestDuringPreparationTest extends AbstractUpdateTest {
    @BeforeEach
    void startGuest() {
        startReadyTaskAt(HOST, createTask(TASK));
        stallPreparations(6000);
    }

    @Test
    void refusedRecallLeavesAnOffloadItsWinner() {
        drainSite(ORIGIN);
        assertPreparing(city.offloadTask(ORIGIN, TASK), SPARE);
        city.advanceMillis(5000);

        assertThat(city.recallTask(ORIGIN, TASK).getOutcome()).isEqualTo(Outcome.OUTCOME_REFUSED);

        assertPreparationCompletesAt(SPARE);
    }

    @Test
    void refusedUpdateLeavesADrainItsWinner() {
        drainSite(HOST);
        city.advanceMillis(5000);

        assertRefused(putTask(createTask(TASK).setAcceleratorSlots(3)), REFUSAL_REASON_NO_CAPACITY);

        assertPreparationCompletesAt(ORIGIN);
    }

    @Test
    void offloadTakesOverTheWinnerOfARecall() {
        assertPreparing(city.recallTask(ORIGIN, TASK), ORIGIN);
        city.advanceMillis(5000);
        drainSite(SPARE);

        assertPreparing(city.offloadTask(ORIGIN, TASK), ORIGIN);

        assertThat(getTask().getDelayedMove()).isEqualTo(MoveCause.MOVE_CAUSE_OFFLOAD);
        assertPreparationCompletesAt(ORIGIN);
    }

    @Test
    void recallTakesOverTheWinnerOfAnOffloadWithItsOwnDeadline() {
        stallPreparations(20_000);
        assertPreparing(city.offloadTask(ORIGIN, TASK), ORIGIN);
        city.advanceMillis(5000);

        assertPreparing(city.recallTask(ORIGIN, TASK), ORIGIN);

        assertPreparationCompletesAt(ORIGIN);
    }

    @Test
    void placedRecallReplacesAnOffloadToAnotherSite() {
        drainSite(ORIGIN);
        assertPreparing(city.offloadTask(ORIGIN, TASK), SPARE);
        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(false));
        city.advanceMillis(2000);

        Answer recall = city.recallTask(ORIGIN, TASK);

        assertPreparing(recall, ORIGIN);
        assertThat(awaitGapMillis(1, 30_000)).isLessThan(MAX_TRANSFER_GAP_MILLIS);
        assertExecutionSites(TASK, HOST, ORIGIN);
        assertCommittedTaskCount(SPARE, 0);
    }

    @Test
    void offloadIsNotPlacedAtADrainsWinnerWhoseLinkHasSlowed() {
        drainSite(ORIGIN);
        drainSite(HOST);
        city.runUntil(() -> !city.listLedgerLines(SPARE).isEmpty(), 3000);
        city.advanceMillis(500);
        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(false));
        city.setRoundTrip(ORIGIN, SPARE, 180);
        city.advanceMillis(1000);
        assertThat(getTask().getMove().getSite()).isEqualTo(SPARE);

        assertPreparing(city.offloadTask(ORIGIN, TASK), ORIGIN);
    }

    @Test
    void offloadTakesOverTheWinnerOfADrain() {
        drainToSpare();

        Answer offload = city.awaitAnswer(startOffload(TASK, 9000));

        assertPreparing(offload, SPARE);
        assertThat(offload.getCutoverNanos())
                .as("its own deadline, not the drain's")
                .isBetween(Timing.fromMillis(8000), Timing.fromMillis(9000));

        assertPreparationCompletesAt(SPARE);
    }

    @Test
    void refusedOffloadLeavesADrainItsWinner() {
        drainToSpare();
        // Too slow for a new placement, and too briefly to drop the winner.
        city.setRoundTrip(ORIGIN, SPARE, 180);

        assertThat(city.offloadTask(ORIGIN, TASK).getOutcome()).isEqualTo(Outcome.OUTCOME_REFUSED);
        city.setRoundTrip(ORIGIN, SPARE, 10);

        assertPreparationCompletesAt(SPARE);
    }

    private void drainToSpare() {
        drainSite(ORIGIN);
        drainSite(HOST);
        city.advanceMillis(3000);
        assertThat(getTask().getMove().getSite()).isEqualTo(SPARE);
    }

    private void drainSite(String site) {
        city.sendDrainRequest(site, DrainRequest.newBuilder().setDraining(true));
    }

    private void assertPreparationCompletesAt(String site) {
        assertThat(awaitGapMillis(1, 30_000)).isLessThan(MAX_TRANSFER_GAP_MILLIS);
        assertExecutionSites(TASK, HOST, site);
        assertThat(listEventKinds(TASK)).doesNotContain(EventKind.EVENT_KIND_PREPARATION_ABORTED);
        assertThat(getTask().hasDelayedMove()).isFalse();
    }
}
