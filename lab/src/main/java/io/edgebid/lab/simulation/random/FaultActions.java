package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.HistoryLine.AppliedFault;
import io.edgebid.lab.replay.NodeMachines;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.scenario.WorkloadEvent.Fault;
import io.edgebid.lab.simulation.Conditions;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.emulation.LinkFaults;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Applies faults, schedules their repair, and writes both to the history. */
final class FaultActions {
    /** What a kind of fault affects, in ascending order of severity for a site's own quorum. */
    enum Scope {
        MACHINE,
        LINKS,
        SITE
    }

    enum Kind {
        KILL(Scope.MACHINE),
        POWER_LOSS(Scope.MACHINE),
        SHUTDOWN(Scope.MACHINE),
        PAUSE(Scope.MACHINE),
        DISK_STALL(Scope.MACHINE),
        ISOLATION(Scope.MACHINE),
        SITE_CUT(Scope.LINKS),
        LINK_CUT(Scope.LINKS),
        CITY_SPLIT(Scope.LINKS),
        LINK_CHANGE(Scope.LINKS),
        SITE_POWER_LOSS(Scope.SITE),
        SITE_PAUSE(Scope.SITE);

        final Scope scope;

        Kind(Scope scope) {
            this.scope = scope;
        }
    }

    private interface MachineFaultFactory {
        Fault createFault(Double atMs, String site, MachineSelector machine);
    }

    private final SimulatedCity city;
    private final List<CityLink> links;
    private final RandomGenerator random;
    private final Coverage coverage;
    private final List<HistoryLine> history = new ArrayList<>();
    /** Each applies one cut that is in force. */
    private final List<Runnable> cuts = new ArrayList<>();
    /** The node of each site that lost data, until the site has all of its replicas again. */
    private final Map<String, NodeId> dataLossBySite = new HashMap<>();

    FaultActions(SimulatedCity city, List<CityLink> links, RandomGenerator random, Coverage coverage) {
        this.city = city;
        this.links = links;
        this.random = random;
        this.coverage = coverage;
    }

    List<HistoryLine> getHistory() {
        return history;
    }

    /** Applies a fault to {@code node}, its site or its site's links. {@code insideTask} means that the node is running one. */
    void applyFault(Kind kind, SimulatedNode node, long durationNanos, boolean insideTask) {
        String site = node.getId().site();
        CityLink link = drawElement(
                random,
                links.stream()
                        .filter(each -> each.from().equals(site) || each.to().equals(site))
                        .toList());
        String neighbor = link.from().equals(site) ? link.to() : link.from();
        switch (kind) {
            case KILL -> stopNode(node, SimulatedNode::kill, durationNanos);
            case POWER_LOSS -> stopNode(node, SimulatedNode::cutPower, durationNanos);
            case SHUTDOWN -> stopNode(node, SimulatedNode::shutDown, durationNanos);
            case PAUSE -> {
                if (insideTask) {
                    node.pauseCurrentTask(durationNanos);
                }
                pauseNode(node, SimulatedNode::pause, durationNanos);
            }
            case DISK_STALL -> pauseNode(node, _ -> node.stallDisk(durationNanos), durationNanos);
            case ISOLATION -> addCut(() -> isolateNode(node), durationNanos);
            case SITE_CUT -> addPartition(List.of(site), null, durationNanos);
            case LINK_CUT -> addPartition(List.of(site), List.of(neighbor), durationNanos);
            case CITY_SPLIT -> addPartition(drawSide(site, neighbor), null, durationNanos);
            case LINK_CHANGE -> {
                setLink(link, Math.rint(drawLogUniform(random, 2, 400)));
                city.getEvents().schedule(durationNanos, () -> setLink(link, link.rttMs()));
            }
            case SITE_POWER_LOSS ->
                city.listNodes(site)
                        .forEach(each -> stopNode(
                                each, SimulatedNode::cutPower, durationNanos - random.nextLong(durationNanos / 8 + 1)));
            case SITE_PAUSE ->
                city.listNodes(site).forEach(each -> pauseNode(each, SimulatedNode::pause, durationNanos));
        }
    }

    /** The history has no event for lost or delayed frames, so they appear as a cut of whatever they can disconnect. */
    void applyFrameFaults(Conditions conditions, long durationNanos) {
        Conditions reliable = city.getConditions();
        city.setConditions(conditions);
        city.getEvents().schedule(durationNanos, () -> city.setConditions(reliable));
        if (conditions.lossProbability() + conditions.reorderProbability() == 0) {
            return;
        }
        addCut(
                () -> {
                    for (Site site : city.getDirectory().getSites()) {
                        recordFault(
                                new WorkloadEvent.Partition(getNowMs(), List.of(site.id()), null, false), null, null);
                    }
                    if (conditions.localFrameFaults()) {
                        city.listNodes().forEach(node -> recordMachineFault(WorkloadEvent.Isolate::new, node));
                    }
                },
                durationNanos);
    }

    /** Permits another data loss at each site whose nodes are all in service, with three voters. */
    void detectCaughtUpSites() {
        dataLossBySite
                .keySet()
                .removeIf(site -> countVoters(site) == Site.VOTER_COUNT
                        && city.listNodes(site).stream()
                                .allMatch(node ->
                                        node.isRunning() && node.getStatus().ready() && !isIsolated(node)));
    }

    private boolean isIsolated(SimulatedNode node) {
        return city.getNetwork().getLinkFaults().isolatedNodes().contains(node.getId());
    }

    private void stopNode(SimulatedNode node, Consumer<SimulatedNode> stop, long durationNanos) {
        if (node.isAlive()) {
            recordMachineFault(WorkloadEvent.Kill::new, node);
            city.getEvents().schedule(durationNanos, () -> restartNode(node));
        }
        stop.accept(node);
    }

    private void restartNode(SimulatedNode node) {
        NodeId id = node.getId();
        boolean losesData = random.nextInt(3) == 0
                && dataLossBySite.computeIfAbsent(id.site(), _ -> id).equals(id);
        DiskState disk = losesData ? drawElement(random, List.of(DiskState.EMPTY, DiskState.STALE)) : DiskState.INTACT;
        coverage.recordRestart(disk);
        recordMachineFault((atMs, site, machine) -> new WorkloadEvent.Restart(atMs, site, machine, disk), node);
        node.restart(disk);
    }

    /** The history has no event for a disk stall, which like a pause may stop the whole process. */
    private void pauseNode(SimulatedNode node, Consumer<SimulatedNode> pause, long durationNanos) {
        if (node.isRunning()) {
            recordMachineFault(WorkloadEvent.Pause::new, node);
            pause.accept(node);
            city.getEvents().schedule(durationNanos, () -> {
                recordMachineFault(WorkloadEvent.Resume::new, node);
                node.resume();
            });
        }
    }

    private List<String> drawSide(String included, String excluded) {
        return city.getDirectory().getSites().stream()
                .map(Site::id)
                .filter(site -> site.equals(included) || (!site.equals(excluded) && random.nextBoolean()))
                .toList();
    }

    private void addPartition(List<String> sites, @Nullable List<String> others, long durationNanos) {
        boolean oneWay = random.nextInt(4) == 0;
        addCut(
                () -> {
                    WorkloadEvent.Partition partition = new WorkloadEvent.Partition(getNowMs(), sites, others, oneWay);
                    changeLinks(partition::applyTo);
                    recordFault(partition, null, null);
                },
                durationNanos);
    }

    /** The history can only end all cuts together, so a repair does that and applies the others again. */
    private void addCut(Runnable cut, long durationNanos) {
        cuts.add(cut);
        cut.run();
        city.getEvents().schedule(durationNanos, () -> {
            cuts.remove(cut);
            changeLinks(LinkFaults::withoutCuts);
            recordFault(new WorkloadEvent.Heal(getNowMs()), null, null);
            cuts.forEach(Runnable::run);
        });
    }

    private void isolateNode(SimulatedNode node) {
        changeLinks(faults -> faults.withIsolation(List.of(node.getId())));
        recordMachineFault(WorkloadEvent.Isolate::new, node);
    }

    private void setLink(CityLink link, double rttMs) {
        WorkloadEvent.SetLink change =
                new WorkloadEvent.SetLink(getNowMs(), link.from(), link.to(), rttMs, link.jitterMs());
        changeLinks(faults -> faults.withLink(change.toLink()));
        recordFault(change, null, null);
    }

    private void changeLinks(UnaryOperator<LinkFaults> change) {
        city.getNetwork().setLinkFaults(change.apply(city.getNetwork().getLinkFaults()));
    }

    private void recordMachineFault(MachineFaultFactory factory, SimulatedNode node) {
        NodeId id = node.getId();
        recordFault(
                factory.createFault(getNowMs(), id.site(), new MachineSelector.Index(id.index())),
                NodeMachines.listMachines(city.getDirectory(), id),
                // While a site is short of voters, any of its nodes may be joining or founding the group.
                node.getStatus().voter() || countVoters(id.site()) < Site.VOTER_COUNT);
    }

    private long countVoters(String site) {
        return city.listNodes(site).stream()
                .filter(node -> node.getStatus().voter())
                .count();
    }

    private void recordFault(Fault fault, @Nullable List<Integer> machines, @Nullable Boolean wasVoter) {
        long nowUs = city.getEvents().getNowUs();
        history.add(HistoryLine.ofFault(fault, nowUs, new AppliedFault(nowUs, machines, wasVoter)));
        city.reportEvent(fault::toString);
    }

    private double getNowMs() {
        return Timing.toMillis(city.getEvents().getNowNanos());
    }
}
