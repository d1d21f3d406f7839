package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine drain prepares each task on its next machine before it stops it. */
class RelocationTest extends AbstractRelocationTest {
    private static final int NEXT = WORKER + 1;

    @ParameterizedTest
    @ValueSource(ints = {0, 100, Checkpoints.MAX_STATE_BYTES / 8})
    void chatMovesWithoutAnOutage(int size) {
        stateSize = size;
        startReadyTask(CityFixture.builder().addSite(createSiteWithWorkers(ORIGIN, 2)), createSlowChat());
        // Its transcript then takes 250 ms to prefill.
        city.advanceMillis(100_000);

        setDraining(WORKER, true);
        city.advanceMillis(8000);
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
        assertMachines(WORKER);
        city.advanceMillis(2000);

        assertMachines(WORKER, NEXT);
        assertNoOutage(TASK);
        assertThat(countPreparations(NEXT)).isZero();
    }

    @Test
    void failedPreparationLeavesTheTaskRunningAndIsRetriedOnAnotherMachine() {
        startSlowChat(3);
        city.getNode(ORIGIN, NEXT).getProcessModel().setPreparationFailures(_ -> Timing.fromMillis(500));

        setDraining(WORKER, true);
        city.advanceMillis(11_000);

        assertMachines(WORKER, NEXT + 1);
        assertNoOutage(TASK);
        assertThat(countPreparations(NEXT)).isZero();
    }

    @Test
    void machineWhosePreparationFailedIsTriedAgainAfterAMinute() {
        startSlowChat(2);
        city.getNode(ORIGIN, NEXT)
                .getProcessModel()
                .setPreparationFailures(_ -> city.getTimeMillis() < 30_000 ? 0 : Long.MAX_VALUE);

        setDraining(WORKER, true);
        city.advanceMillis(55_000);
        assertMachines(WORKER);
        city.advanceMillis(20_000);

        assertMachines(WORKER, NEXT);
        assertNoOutage(TASK);
    }

    @Test
    void crashOfTheDestinationLeavesTheTaskRunning() {
        startPreparation(3);

        city.getNode(ORIGIN, NEXT).kill();
        city.advanceMillis(12_000);

        assertMachines(WORKER, NEXT + 1);
        assertNoOutage(TASK);
    }

    @Test
    void crashOfTheSourceContinuesThePreparation() {
        startPreparation(2);
        long startUs = city.getSimulation().getEvents().getNowUs();

        city.getNode(ORIGIN, WORKER).kill();
        city.advanceMillis(9000);

        assertMachines(WORKER, NEXT);
        assertThat(city.listExecutions(TASK).getLast().readyUs() - startUs).isLessThan(8_000_000);
    }

    @Test
    void failoverBeginsTheMoveAgainWithoutAnOutage() {
        startPreparation(2);

        city.getLeader(ORIGIN).restart(DiskState.INTACT);
        city.advanceMillis(12_000);

        assertMachines(WORKER, NEXT);
        assertNoOutage(TASK);
        assertThat(city.getSite(ORIGIN).getCommitted().getAcceleratorSlots()).isEqualTo(1);
    }

    @Test
    void endOfTheDrainCancelsThePreparation() {
        startPreparation(2);

        setDraining(WORKER, false);
        city.advanceMillis(200);

        // The only other slot is free for the worker too.
        assertPlaced(city.submitTask(ORIGIN, createTask("other")), ORIGIN);
        city.advanceMillis(10_000);
        assertThat(city.listExecutions("other"))
                .extracting(Execution::stopReason)
                .containsExactly((Reason) null);
        assertMachines(WORKER);
    }

    @Test
    void cancellationFreesBothMachines() {
        startPreparation(2);

        city.cancelTask(ORIGIN, TASK);
        city.advanceMillis(700);

        assertCommittedTaskCount(ORIGIN, 0);
        assertThat(countPreparations(NEXT)).isZero();
    }

    @Test
    void taskThatIsStillLoadingMovesAtOnce() {
        startCity(CityFixture.builder().addSite(createSiteWithWorkers(ORIGIN, 2)));
        city.submitPinnedTask(ORIGIN, createSlowChat(), WORKER);

        setDraining(WORKER, true);
        city.advanceMillis(300);

        assertMachines(WORKER, NEXT);
    }

    private void startSlowChat(int workerCount) {
        stateSize = 0;
        startReadyTask(CityFixture.builder().addSite(createSiteWithWorkers(ORIGIN, workerCount)), createSlowChat());
    }

    private void startPreparation(int workerCount) {
        startSlowChat(workerCount);
        setDraining(WORKER, true);
        city.advanceMillis(1000);
        assertThat(countPreparations(NEXT)).isEqualTo(1);
    }

    private void setDraining(int machine, boolean draining) {
        city.sendDrainRequest(
                ORIGIN, DrainRequest.newBuilder().setMachine(machine).setDraining(draining));
    }
}
