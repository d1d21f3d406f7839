package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.lab.emulation.Slowdown;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RunMetadata.QuorumOutage;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.lab.simulation.SimulationListener;
import io.edgebid.lab.simulation.Transmission;
import io.edgebid.lab.simulation.random.FaultKind.Scope;
import io.edgebid.node.platform.EventQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when and where faults occur: at random times, and at {@link FaultPoint}s. Each run draws its own rate and its
 * own few kinds of fault, which reaches deeper than a uniform mix of all kinds.
 */
final class FaultSchedule implements SimulationListener {
    /**
     * A fault that can lose a checkpoint or keep it from its origin.
     *
     * @param node the node that fails, if any
     * @param sites those that may lose their links or their quorum
     */
    record Fault(@Nullable NodeId node, List<String> sites, long startNanos, long endNanos) {}

    private record Trigger(FaultPoint point, boolean completed) {}

    private final SimulatedCity city;
    private final EventQueue events;
    private final FaultHistory history;
    private final ProcessFaults processes;
    private final NetworkFaults network;
    private final PreparationFaults preparations;
    private final Map<String, QuorumMonitor> quorumMonitorsBySite = new LinkedHashMap<>();
    private final List<QuorumOutage> quorumOutages = new ArrayList<>();
    private final RandomGenerator random;
    private final Coverage coverage;
    private final Scope scope;
    private final List<FaultKind> kinds = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();
    private final Set<Trigger> triggers = new HashSet<>();
    /** Unless the scope is {@code SITE}, the only node of each site that may fail. */
    private final Map<String, NodeId> faultyNodeBySite = new HashMap<>();

    private long endNanos;

    FaultSchedule(SimulatedCity city, List<CityLink> links, RandomGenerator random, Coverage coverage) {
        this.city = city;
        this.events = city.getEvents();
        this.history = new FaultHistory(city);
        this.network = new NetworkFaults(city, links, history, random);
        this.processes = new ProcessFaults(city, history, network, random, coverage, node -> addNodeFault(node, 0));
        this.preparations = new PreparationFaults(city, random);
        this.random = random;
        this.coverage = coverage;
        this.scope = drawElement(random, List.of(Scope.MACHINE, Scope.LINKS, Scope.SITE, Scope.SITE));
        List<FaultKind> permittedKinds = Stream.of(FaultKind.values())
                .filter(kind ->
                        kind.scope.compareTo(scope) <= 0 && !kind.needsHardware() && kind != FaultKind.RENEWAL_CUT)
                .toList();
        for (int remainingCount = random.nextInt(1, 7); remainingCount > 0; remainingCount--) {
            kinds.add(drawElement(random, permittedKinds));
        }
    }

    /** Adds each kind that {@link FaultKind#needsHardware} with a probability of a half. */
    void addHardwareKinds() {
        Stream.of(FaultKind.values())
                .filter(kind -> kind.scope.compareTo(scope) <= 0 && kind.needsHardware() && random.nextBoolean())
                .forEach(kinds::add);
    }

    /** Makes half of all faults a {@link FaultKind#RENEWAL_CUT}. */
    void addRenewalCuts() {
        kinds.addAll(Collections.nCopies(kinds.size(), FaultKind.RENEWAL_CUT));
    }

    PreparationFaults getPreparations() {
        return preparations;
    }

    List<HistoryLine> getHistory() {
        return history.getLines();
    }

    /**
     * Returns the faults so far, in order of start. A link change and a replay are none, and graceful shutdowns are one only
     * while they cost a site its quorum: nothing can then store a task's last state on two disks.
     */
    List<Fault> listFaults() {
        Stream<Fault> outages = quorumOutages.stream()
                .map(outage -> new Fault(null, List.of(outage.site()), outage.startUs() * 1000, outage.endUs() * 1000));
        return Stream.concat(faults.stream(), outages)
                .sorted(Comparator.comparingLong(Fault::startNanos))
                .toList();
    }

    /** Always empty unless the scope is {@code SITE}, so that no late or unknown answer is excused. */
    List<QuorumOutage> getQuorumOutages() {
        return quorumOutages;
    }

    /** Leaves out the violations that are explained by a fault for which the history has no event. */
    List<Violation> findViolations(RunRecord record) {
        return Checker.findViolations(record).stream()
                .filter(violation -> !network.explains(violation, record) && !preparations.explains(violation, record))
                .toList();
    }

    /** Schedules faults for the next {@code durationNanos}. All of them are repaired by then. */
    void start(long durationNanos) {
        city.reportEvent(() -> "faults begin: scope " + scope + ", kinds " + kinds);
        endNanos = events.getNowNanos() + durationNanos;
        if (scope != Scope.MACHINE && random.nextBoolean()) {
            network.startFrameFaults(scope == Scope.SITE && random.nextBoolean(), durationNanos);
            addSiteFault(city.getDirectory().getSites().stream().map(Site::id).toList(), durationNanos);
        }
        if (scope == Scope.SITE) {
            for (Site site : city.getDirectory().getSites()) {
                quorumMonitorsBySite.put(site.id(), new QuorumMonitor(city, site.id(), processes, quorumOutages::add));
            }
            quorumMonitorsBySite.values().forEach(city::addListener);
            quorumMonitorsBySite.values().forEach(QuorumMonitor::detectOutage);
        }
        city.addListener(network);
        city.addListener(this);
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

    private void addTrigger() {
        triggers.add(new Trigger(drawElement(random, FaultPoint.COMMON_POINTS), random.nextBoolean()));
        if (random.nextInt(3) == 0) {
            triggers.add(new Trigger(drawElement(random, FaultPoint.HANDOVER_STEPS), random.nextBoolean()));
        }
    }

    private void failRandomNode() {
        SimulatedNode node = drawElement(random, city.listNodes());
        String site = node.getId().site();
        NodeId id = (random.nextBoolean() ? city.findLeader(site).orElse(node) : node).getId();
        applyFault(drawElement(random, kinds), faultyNodeBySite.getOrDefault(site, id), false);
    }

    private void reachPoint(NodeId node, FaultPoint point, boolean completed) {
        Trigger trigger = new Trigger(point, completed);
        if (!triggers.contains(trigger) || processes.isPaused(city.getNode(node))) {
            return;
        }
        FaultKind kind = drawElement(random, kinds);
        if (kind.scope == Scope.LINKS
                || faultyNodeBySite.getOrDefault(node.site(), node).equals(node)) {
            triggers.remove(trigger);
            city.reportEvent(() -> node + " reached " + trigger);
            if (kind.isCrash()) {
                coverage.recordCrash(point, completed);
            }
            applyFault(kind, node, true);
        }
    }

    private void applyFault(FaultKind kind, NodeId node, boolean insideTask) {
        if (scope != Scope.SITE && kind.scope == Scope.MACHINE) {
            faultyNodeBySite.put(node.site(), node);
        }
        long durationNanos = Math.min(Timing.fromMillis(drawDurationMs()), endNanos - events.getNowNanos());
        Optional<QuorumMonitor> monitor = Optional.ofNullable(quorumMonitorsBySite.get(node.site()));
        monitor.ifPresent(QuorumMonitor::detectRecovery);
        if (kind.scope != Scope.LINKS && kind != FaultKind.SHUTDOWN && !kind.isSlowdown()) {
            addNodeFault(node, durationNanos);
        }
        injectFault(kind, city.getNode(node), durationNanos, insideTask);
        monitor.ifPresent(QuorumMonitor::detectOutage);
    }

    /** In the scope {@code SITE} it may be one of several faults at its site. */
    private void addNodeFault(NodeId node, long durationNanos) {
        List<String> sites = scope == Scope.SITE ? List.of(node.site()) : List.of();
        faults.add(new Fault(node, sites, events.getNowNanos(), events.getNowNanos() + durationNanos));
    }

    private void addSiteFault(List<String> sites, long durationNanos) {
        faults.add(new Fault(null, sites, events.getNowNanos(), events.getNowNanos() + durationNanos));
    }

    private void injectFault(FaultKind kind, SimulatedNode node, long durationNanos, boolean insideTask) {
        String site = node.getId().site();
        switch (kind) {
            case KILL -> processes.stopNode(node, SimulatedNode::kill, durationNanos);
            case POWER_LOSS -> processes.stopNode(node, SimulatedNode::cutPower, durationNanos);
            case SHUTDOWN -> processes.shutDownNode(node, durationNanos);
            case PAUSE ->
                processes.pauseNode(
                        node,
                        insideTask ? _ -> node.pauseCurrentTask(durationNanos) : SimulatedNode::pause,
                        durationNanos);
            case DISK_STALL -> processes.pauseNode(node, _ -> node.stallDisk(durationNanos), durationNanos);
            case ISOLATION -> network.isolateNode(node, durationNanos);
            case REPLICATION_CUT -> network.cutReplication(node, durationNanos);
            case RENEWAL_CUT -> {
                network.cutRenewals(node, durationNanos);
                Trigger trigger = new Trigger(drawElement(random, FaultPoint.EXTENSION_STEPS), random.nextBoolean());
                events.schedule(random.nextLong(durationNanos + 1), () -> {
                    if (events.getNowNanos() < endNanos) {
                        triggers.add(trigger);
                    }
                });
            }
            case PAUSE_WITH_REPLICATION_CUT -> {
                network.cutReplication(node, durationNanos);
                processes.pauseNode(node, SimulatedNode::pause, durationNanos - durationNanos / 10);
                network.duplicateLastReplicationFrame(node.getId());
            }
            case PAUSE_WITH_NODE_SPLIT -> {
                addSiteFault(network.cutNodeWithOtherSite(node, durationNanos), durationNanos);
                processes.pauseNode(
                        node, SimulatedNode::pause, Math.min(durationNanos, random.nextLong(Timing.WORKER_LEASE)));
                network.duplicateLastReplicationFrame(node.getId());
            }
            case ENVELOPE_REPLAY -> network.replayEnvelopes(site, durationNanos);
            case SITE_PAIR_CUT -> addSiteFault(network.cutSitePair(site, durationNanos), durationNanos);
            case SITE_CUT -> addSiteFault(network.cutSite(site, durationNanos), durationNanos);
            case LINK_CUT -> addSiteFault(network.cutRandomLink(site, durationNanos), durationNanos);
            case CITY_SPLIT -> addSiteFault(network.splitCity(site, durationNanos), durationNanos);
            case LINK_CHANGE -> network.changeRandomLink(site, durationNanos);
            case SITE_SPLIT -> network.splitSiteRandomly(node, durationNanos);
            case VOTER_PAIR_POWER_LOSS ->
                city.listNodes(site).stream()
                        .filter(member -> member.getStatus().voter())
                        .limit(2)
                        .toList()
                        .forEach(voter -> processes.stopNode(voter, SimulatedNode::cutPower, durationNanos));
            case SITE_POWER_LOSS -> {
                for (SimulatedNode member : city.listNodes(site)) {
                    long earlyNanos = random.nextLong(durationNanos / 8 + 1);
                    processes.stopNode(member, SimulatedNode::cutPower, durationNanos - earlyNanos);
                }
            }
            case RACK_POWER_LOSS -> {
                Site declaration = city.getDirectory().getSite(site);
                var rack = declaration.getFailureDomain(node.getId().index());
                city.listNodes(site).stream()
                        .filter(member -> declaration
                                .getFailureDomain(member.getId().index())
                                .equals(rack))
                        .forEach(member -> processes.stopNode(member, SimulatedNode::cutPower, durationNanos));
            }
            case SLOW_DISK ->
                processes.slowDownNode(
                        node, new Slowdown(node.getId(), drawLogUniform(random, 10, 100), 1), durationNanos);
            case SLOW_PROCESSOR ->
                processes.slowDownNode(node, new Slowdown(node.getId(), 0, random.nextDouble(0.1, 0.9)), durationNanos);
            case SITE_PAUSE ->
                city.listNodes(site)
                        .forEach(member -> processes.pauseNode(member, SimulatedNode::pause, durationNanos));
        }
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
