package io.edgebid.lab.protocol.fuzz;

import static io.edgebid.lab.simulation.CityFixture.createTask;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.EventCursor;
import io.edgebid.core.proto.EventQuery;
import io.edgebid.core.proto.ListTasks;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random requests and faults in a crowded city, which make the nodes send every kind of message. */
final class FuzzWorkload {
    static final List<String> SITE_IDS = List.of("a", "b", "c", "d", "e");
    static final int MACHINE_COUNT = 3;

    private final RandomGenerator random;
    private final CityFixture city;
    private int taskCount;

    FuzzWorkload(RandomGenerator random) {
        this.random = random;
        CityFixture.Builder builder = CityFixture.builder().setSeed(random.nextLong());
        for (String id : SITE_IDS) {
            CitySite site = CitySite.of(id, id, 1000, List.of(new MachineGroup(MACHINE_COUNT, 3, 16_384)));
            builder.addSite(
                    random.nextBoolean() ? site : site.withPolicy(new SitePolicy(0.7, 0.5, 0.1, 7, 0.8, 1.0, null)));
        }
        if (random.nextBoolean()) {
            // Without a reserve price, every placement needs an award.
            builder.setPolicy(new NegotiationPolicy(null, 1, 2, -1, 8, true));
        }
        city = builder.startCity();
        Fault crash = new Fault(Fault.NEVER, Timing.fromMillis(100));
        for (SimulatedNode node : city.getSimulation().listNodes()) {
            boolean broken = random.nextInt(5) == 0;
            node.getProcessModel().setFaults((_, _) -> broken || random.nextInt(20) == 0 ? crash : Fault.NONE);
        }
    }

    CityFixture getCity() {
        return city;
    }

    void runSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            String site = SITE_IDS.get(random.nextInt(2));
            List<SimulatedNode> nodes = city.listNodes(site);
            nodes.get(random.nextInt(nodes.size())).sendRequest(createRequest().build(), _ -> {});
            injectFault();
            city.advanceMillis(random.nextInt(80));
        }
    }

    private ClientRequest.Builder createRequest() {
        ClientRequest.Builder request = ClientRequest.newBuilder();
        String taskId = "task-" + Math.max(0, taskCount - random.nextInt(20));
        return switch (random.nextInt(24)) {
            case 0, 1, 2, 3 -> request.setOffloadTaskId(taskId);
            case 4 -> request.setRecallTaskId(taskId);
            case 5, 6 -> request.setCancelTaskId(taskId);
            case 7 -> request.setShedTaskCount(2);
            case 8 -> request.setDrain(DrainRequest.newBuilder().setDraining(random.nextInt(3) == 0));
            case 9 ->
                request.setListEvents(EventQuery.newBuilder()
                        .setAfter(EventCursor.getDefaultInstance())
                        .setLimit(20));
            case 10 -> request.setListTasks(ListTasks.getDefaultInstance());
            case 11 -> request.setGetHistoryTaskId(taskId);
            case 12 -> request.setDryRun(createSubmission());
            default -> request.setSubmit(createSubmission());
        };
    }

    private SubmitTask.Builder createSubmission() {
        return SubmitTask.newBuilder()
                .setSpec(createTask("task-" + ++taskCount)
                        .setAcceleratorSlots(random.nextInt(1, 4))
                        .setPriority(random.nextInt(10))
                        .setForwardingMbps(random.nextInt(2) * 10)
                        .setDurationMs(random.nextInt(100, 12_000)));
    }

    private void injectFault() {
        String site = SITE_IDS.get(random.nextInt(SITE_IDS.size()));
        switch (random.nextInt(150)) {
            case 0 -> city.partitionSites(site);
            case 1 -> city.cutLink(SITE_IDS.getFirst(), SITE_IDS.get(random.nextInt(1, SITE_IDS.size())));
            case 2 -> city.healCuts();
            case 3 -> city.getSimulation().findLeader(site).ifPresent(leader -> leader.restart(DiskState.INTACT));
            case 4, 5 -> {
                var _ = city.startRequest(
                        site,
                        ClientRequest.newBuilder()
                                .setDrain(DrainRequest.newBuilder()
                                        .setMachine(random.nextInt(MACHINE_COUNT))
                                        .setDraining(true)));
            }
            default -> {}
        }
    }
}
