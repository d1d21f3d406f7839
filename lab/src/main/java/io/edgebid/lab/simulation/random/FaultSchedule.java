package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.lab.simulation.Conditions;
import io.edgebid.lab.simulation.EventQueue;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.SimulationListener;
import io.edgebid.lab.simulation.Transmission;
import io.edgebid.lab.simulation.random.FaultActions.Kind;
import io.edgebid.lab.simulation.random.FaultActions.Scope;
import io.edgebid.node.storage.MemoryDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Decides when and where faults occur: at random times, and at {@link FaultPoint}s. Each run draws its own rate and its
 * own few kinds of fault, which reaches deeper than a uniform mix of all kinds.
 */
final class FaultSchedule implements SimulationListener {
    private record Trigger(FaultPoint point, boolean completed) {}

    private final SimulatedCity city;
    private final EventQueue events;
    private final FaultActions actions;
    private final RandomGenerator random;
    private final Coverage coverage;
    private final Scope scope;
    private final List<Kind> kinds = new ArrayList<>();
    private final Set<Trigger> triggers = new HashSet<>();
    /** Unless the scope is {@code SITE}, the only node of each site that may fail, so no late answer is excused. */
    private final Map<String, NodeId> faultyNodeBySite = new HashMap<>();

    private long endNanos;

    FaultSchedule(SimulatedCity city, FaultActions actions, RandomGenerator random, Coverage coverage) {
        this.city = city;
        this.events = city.getEvents();
        this.actions = actions;
        this.random = random;
        this.coverage = coverage;
        this.scope = drawElement(random, List.of(Scope.MACHINE, Scope.LINKS, Scope.SITE, Scope.SITE));
        List<Kind> permittedKinds = Stream.of(Kind.values())
                .filter(kind -> kind.scope.compareTo(scope) <= 0)
                .toList();
        for (int remainingCount = random.nextInt(1, 7); remainingCount > 0; remainingCount--) {
            kinds.add(drawElement(random, permittedKinds));
        }
    }

    /** Schedules faults for the next {@code durationNanos}. All of them are repaired by then. */
    void start(long durationNanos) {
        city.reportEvent(() -> "faults begin: scope " + scope + ", kinds " + kinds);
        endNanos = events.getNowNanos() + durationNanos;
        if (scope != Scope.MACHINE && random.nextBoolean()) {
            actions.applyFrameFaults(drawFrameFaults(city.getConditions()), durationNanos);
        }
        events.scheduleAt(endNanos, triggers::clear);
        for (SimulatedNode node : city.listNodes()) {
            node.backUpDisk();
            events.schedule(random.nextLong(durationNanos), node::backUpDisk);
        }
        for (int remainingCount = (int) drawLogUniform(random, 1, 40); remainingCount > 0; remainingCount--) {
            events.schedule(
                    random.nextLong(durationNanos), random.nextInt(3) == 0 ? this::failRandomNode : this::addTrigger);
        }
    }

    @Override
    public void onSend(Transmission transmission, boolean completed) {
        if (!triggers.isEmpty()) {
            FaultPoint.classifySend(transmission).forEach(point -> reachPoint(transmission.sender(), point, completed));
        }
    }

    @Override
    public void onDiskOperation(NodeId node, MemoryDisk.Operation operation, boolean completed) {
        reachPoint(node, FaultPoint.classifyOperation(operation), completed);
    }

    private Conditions drawFrameFaults(Conditions reliable) {
        return new Conditions(
                reliable.localDelayNanos(),
                reliable.syncNanos(),
                drawProbability(),
                drawProbability(),
                drawProbability(),
                Timing.fromMillis(drawLogUniform(random, 5, 6000)),
                scope == Scope.SITE && random.nextBoolean());
    }

    private double drawProbability() {
        return random.nextInt(3) == 0 ? 0 : drawLogUniform(random, 0.003, 0.3);
    }

    private void addTrigger() {
        triggers.add(new Trigger(drawElement(random, List.of(FaultPoint.values())), random.nextBoolean()));
    }

    private void failRandomNode() {
        SimulatedNode node = drawElement(random, city.listNodes());
        String site = node.getId().site();
        NodeId id = (random.nextBoolean() ? city.findLeader(site).orElse(node) : node).getId();
        applyFault(drawElement(random, kinds), faultyNodeBySite.getOrDefault(site, id), false);
    }

    private void reachPoint(NodeId node, FaultPoint point, boolean completed) {
        Trigger trigger = new Trigger(point, completed);
        if (!triggers.contains(trigger) || !city.getNode(node).isRunning()) {
            return;
        }
        Kind kind = drawElement(random, kinds);
        if (kind.scope == Scope.LINKS
                || faultyNodeBySite.getOrDefault(node.site(), node).equals(node)) {
            triggers.remove(trigger);
            city.reportEvent(() -> node + " reached " + trigger);
            if (kind == Kind.KILL || kind == Kind.POWER_LOSS || kind == Kind.SITE_POWER_LOSS) {
                coverage.recordCrash(point, completed);
            }
            applyFault(kind, node, true);
        }
    }

    private void applyFault(Kind kind, NodeId node, boolean insideTask) {
        if (scope != Scope.SITE && kind.scope == Scope.MACHINE) {
            faultyNodeBySite.put(node.site(), node);
        }
        actions.detectCaughtUpSites();
        long durationNanos = Math.min(Timing.fromMillis(drawDurationMs()), endNanos - events.getNowNanos());
        actions.applyFault(kind, city.getNode(node), durationNanos, insideTask);
    }

    /** Favors the durations around the timeouts: of elections, of holds and leases, and of witness replacement. */
    private double drawDurationMs() {
        return switch (random.nextInt(6)) {
            case 0 -> drawLogUniform(random, 1, 300);
            case 1, 2 -> drawLogUniform(random, 200, 2000);
            case 3, 4 -> random.nextDouble(2000, 6000);
            default -> random.nextDouble(6000, 20_000);
        };
    }
}
