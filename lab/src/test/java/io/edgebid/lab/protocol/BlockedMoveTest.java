package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.BlockedTaskView;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.DrainView;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A task that cannot move, or cannot work, keeps no other from its turn, and a drain names it. */
class BlockedMoveTest extends AbstractProtocolTest {
    private static final List<String> OTHER_IDS = createIds("other", 2);

    @Test
    @Tag("slow")
    void unplaceableTasksDoNotStarveARecovery() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 0))
                .addSite(CitySite.of(HOST, null, 1000, List.of(new MachineGroup(3, 1000, 16_384))))
                .addSites(SPARE)
                .addLink(ORIGIN, SPARE, 50)
                .startCity();
        for (int batch = 0; batch < 27; batch++) {
            awaitAnswers(createIds("tight-" + batch, 100).stream()
                            .map(id -> city.startSubmit(
                                    ORIGIN,
                                    createTask(id)
                                            .setMemoryMib(0)
                                            .setUplinkMbps(0)
                                            .setLatencyLimitMs(20)))
                            .toList())
                    .forEach(answer -> assertPlaced(answer, HOST));
        }
        assertPlaced(submitToHost(ORIGIN, createTask(TASK), HOST), HOST);

        city.listNodes(HOST).forEach(SimulatedNode::kill);
        city.advanceMillis(8000);

        assertRunningAt(TASK, SPARE);
    }

    @Test
    void retriesOfPendingTasksDoNotHoldUpADrain() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSite(CitySite.of(HOST, null, 1000, List.of(new MachineGroup(3, 16, 16_384))))
                .addSites("near", SPARE)
                .addLink(ORIGIN, SPARE, 50)
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        createIds("tight", 40).forEach(id -> submitToHost(ORIGIN, createTask(id).setLatencyLimitMs(20), HOST));
        // Each of their negotiations then lasts until its deadline.
        city.interceptFrames(CityFixture.isTo("near").and(hasMessage(SiteMessage::hasAnnouncement)));
        city.listNodes(HOST).forEach(SimulatedNode::kill);
        city.advanceMillis(10_000);

        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true));
        CityFixture.FrameCapture announcements = city.recordFrames(hasMessage(
                message -> message.getAnnouncement().getSpec().getId().equals(TASK)));
        city.advanceMillis(150);

        assertThat(announcements.listFrames()).isNotEmpty();
    }

    @Test
    void taskWhoseUpdateCannotBePreparedStillChangesItsMachine() {
        startCity();
        List.of(ORIGIN, HOST)
                .forEach(site -> city.listNodes(site)
                        .forEach(node -> node.getProcessModel()
                                .setPreparationFailures(assignment ->
                                        assignment.getSpec().getModel().equals("broken") ? 0 : Fault.NEVER)));
        city.callSite(
                ORIGIN,
                ClientRequest.newBuilder()
                        .setPutTask(
                                SubmitTask.newBuilder().setSpec(createTask(TASK).setModel("broken"))));
        // Its next preparation is then several seconds away.
        city.advanceMillis(40_000);

        startDrain(ORIGIN);
        city.advanceMillis(3000);

        assertThat(city.getTask(ORIGIN, TASK).getMachine()).isNotZero();
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
        city.advanceMillis(5000);
    }

    @Test
    void taskThatFailsAfterItLeftIsListedAndHoldsNoOtherBack() {
        startCity();
        List.of(ORIGIN, HOST)
                .forEach(site -> city.listNodes(site)
                        .forEach(node -> node.getProcessModel()
                                .setFaults((assignment, _) ->
                                        assignment.getSpec().getId().equals(TASK) ? new Fault(0, 0) : Fault.NONE)));

        startDrain(ORIGIN);
        city.advanceMillis(20_000);

        assertThat(getDrain(ORIGIN).getRemainingTaskCount()).isZero();
        assertThat(getDrain(ORIGIN).getBlockedTasksList())
                .extracting(BlockedTaskView::getTaskId, BlockedTaskView::getFailing)
                .containsExactly(tuple(TASK, true));
        city.cancelTask(ORIGIN, TASK);
    }

    @Test
    void failuresBeforeTheDrainDoNotLetItStopMoreTasks() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 3))
                .addSites(HOST)
                .startCity();
        city.getNode(ORIGIN, 3)
                .getProcessModel()
                .setFaults((assignment, _) -> assignment.getFencingToken() % 10 <= 2 ? new Fault(0, 0) : Fault.NONE);
        city.listNodes(HOST).forEach(node -> node.getProcessModel().setFaults((_, _) -> new Fault(0, Fault.NEVER)));
        // The tasks must recover where they are.
        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(true));
        createIds(TASK, 3).forEach(id -> city.submitTask(ORIGIN, createTask(id)));
        city.advanceMillis(10_000);
        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(false));
        assertThat(city.getTask(ORIGIN, "camera-0").getFailureCount()).isEqualTo(2);

        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(10_000);

        assertThat(city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder()))
                .extracting(
                        DrainView::getRemainingTaskCount,
                        DrainView::getLoadingTaskCount,
                        DrainView::getBlockedTaskCount)
                .containsExactly(2, 1, 0);
    }

    @Test
    void guestOfADeadOriginCompletesItsHostsDrain() {
        city = CityFixture.builder().addSites(ORIGIN, HOST, SPARE).startCity();
        city.callSite(
                ORIGIN,
                ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder()
                                .setSpec(createTask(TASK).setPriority(9))
                                .setHost(HOST)
                                .setMachine(0)));
        OTHER_IDS.forEach(id -> city.submitPinnedTask(HOST, createTask(id), 0));
        city.advanceMillis(5000);
        city.listNodes(ORIGIN).forEach(SimulatedNode::kill);

        startDrain(HOST);
        city.advanceMillis(15_000);

        assertThat(getDrain(HOST))
                .isEqualTo(DrainView.newBuilder().setDraining(true).build());
    }

    @Test
    void guestThatLeftBeforeItsOriginDiedIsListed() {
        city = CityFixture.builder().addSites(ORIGIN, HOST, SPARE).startCity();
        submitToHost(ORIGIN, createTask(TASK), HOST);
        city.advanceMillis(5000);
        List.of(ORIGIN, SPARE)
                .forEach(site -> city.listNodes(site)
                        .forEach(node -> node.getProcessModel().setFaults((_, _) -> new Fault(0, Fault.NEVER))));
        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(5000);
        assertThat(city.sendDrainRequest(HOST, DrainRequest.newBuilder()).getBlockedTasksList())
                .isEmpty();

        city.listNodes(ORIGIN).forEach(SimulatedNode::kill);
        city.advanceMillis(5000);

        assertThat(city.sendDrainRequest(HOST, DrainRequest.newBuilder()).getBlockedTasksList())
                .extracting(BlockedTaskView::getTaskId, BlockedTaskView::getReason)
                .containsExactly(tuple(TASK, RefusalReason.REFUSAL_REASON_SITE_UNREACHABLE));
    }

    /** Runs three tasks on machine 0 of the origin, of which a drain moves {@link #TASK} first and alone. */
    private void startCity() {
        // A site that had cached a model would start its task without a preparation.
        SitePolicy noCache = SitePolicy.NONE.withCacheFraction(0);
        List<MachineGroup> machines = List.of(new MachineGroup(3, 4, 16_384));
        city = CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1000, machines).withPolicy(noCache))
                .addSite(CitySite.of(HOST, null, 1000, machines).withPolicy(noCache))
                .startCity();
        city.submitPinnedTask(ORIGIN, createTask(TASK).setPriority(9), 0);
        OTHER_IDS.forEach(id -> city.submitPinnedTask(ORIGIN, createTask(id), 0));
        city.advanceMillis(5000);
    }

    private void startDrain(String site) {
        city.sendDrainRequest(site, DrainRequest.newBuilder().setMachine(0).setDraining(true));
    }

    private DrainView getDrain(String site) {
        return city.sendDrainRequest(site, DrainRequest.newBuilder().setMachine(0));
    }
}
