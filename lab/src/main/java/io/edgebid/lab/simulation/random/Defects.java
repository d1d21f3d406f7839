package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The models, machines and slots whose executions always fail. */
record Defects(Set<String> models, Set<SiteMachine> machines, Map<SiteMachine, Integer> slotsByMachine, Fault fault) {
    record SiteMachine(String site, int index) {}

    /** A third of the draws have no bad hardware, so that any quarantine is wrong. */
    static Defects drawDefects(RandomGenerator random, Directory directory) {
        double hardwareShare = drawElement(random, List.of(0.0, 0.15, 0.4));
        Set<SiteMachine> machines = new HashSet<>();
        Map<SiteMachine, Integer> slotsByMachine = new HashMap<>();
        for (Site site : directory.getSites()) {
            for (int index = 0; index < site.machines().size(); index++) {
                boolean bad = random.nextDouble() < hardwareShare;
                if (bad && random.nextBoolean()) {
                    machines.add(new SiteMachine(site.id(), index));
                } else if (bad) {
                    slotsByMachine.put(new SiteMachine(site.id(), index), random.nextInt(2));
                }
            }
        }
        // The others fail after they were ready.
        long notReadyDelayNanos = random.nextBoolean() ? 0 : Fault.NEVER;
        return new Defects(
                hardwareShare == 0 || random.nextBoolean() ? Set.of("model-0") : Set.of(),
                machines,
                slotsByMachine,
                new Fault(notReadyDelayNanos, Timing.fromMillis(drawLogUniform(random, 1, 3000))));
    }

    void inject(SimulatedCity city) {
        city.listNodes()
                .forEach(node -> node.getProcessModel().setFaults((assignment, slots) -> {
                    SiteMachine machine = new SiteMachine(node.getId().site(), assignment.getMachine());
                    boolean fails = isBroken(assignment.getSpec())
                            || machines.contains(machine)
                            || slots.contains(slotsByMachine.getOrDefault(machine, -1));
                    return fails ? fault : Fault.NONE;
                }));
    }

    boolean isBroken(TaskSpec spec) {
        return models.contains(spec.getModel());
    }

    boolean isSound(String site, int machine) {
        SiteMachine key = new SiteMachine(site, machine);
        return !machines.contains(key) && !slotsByMachine.containsKey(key);
    }
}
