package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.Conditions;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Overlapping faults of whole sites, leaders and links, most of them at an origin or its witnesses. */
final class FailoverFaults {
    private static final double MAX_FAULT_MILLIS = 20_000;

    private final SimulatedCity city;
    private final RandomGenerator random;
    private final List<String> sites;
    /** Each site once, and each origin and its first witness several times. */
    private final List<String> targets = new ArrayList<>();
    /** The only witness whose disks are ever lost, since at most one may be stale. Empty if a witness is replaced instead. */
    private final String staleWitness;

    private final Set<String> witnesses = new HashSet<>();
    private final Set<String> faultySites = new HashSet<>();
    private final Set<String> restartedSites = new HashSet<>();
    private final List<UnaryOperator<LinkFaults>> cuts = new ArrayList<>();
    private final Set<NodeId> deposedNodes = new HashSet<>();
    private int openCount;
    private boolean rolledBack;

    FailoverFaults(SimulatedCity city, RandomGenerator random) {
        this.city = city;
        this.random = random;
        this.sites = city.getDirectory().getSites().stream().map(Site::id).toList();
        targets.addAll(sites);
        for (Site site : city.getDirectory().getSites()) {
            List<String> listed = site.policy().listFailoverWitnesses();
            if (!listed.isEmpty()) {
                witnesses.addAll(listed);
                targets.addAll(List.of(site.id(), site.id(), site.id(), listed.getFirst()));
            }
        }
        this.staleWitness = random.nextInt(5) == 0 ? "" : drawElement(random, sites);
    }

    /** Returns the sites that have lost power as a whole. */
    Set<String> getRestartedSites() {
        return restartedSites;
    }

    boolean hasRolledBack() {
        return rolledBack;
    }

    /** In some runs, gives {@code origin} another witness within {@code durationNanos}. Each node reloads at a time of its own. */
    void scheduleReplacement(CitySite origin, long durationNanos) {
        List<String> listed = new ArrayList<>(origin.toPolicy().listFailoverWitnesses());
        List<String> others = sites.stream()
                .filter(site -> !site.equals(origin.id()) && !listed.contains(site))
                .toList();
        if (staleWitness.isEmpty() && !others.isEmpty()) {
            listed.set(random.nextInt(listed.size()), drawElement(random, others));
            witnesses.addAll(listed);
            CitySite changed = origin.withPolicy(origin.toPolicy().withFailoverWitnesses(listed));
            long maxDelayNanos = Timing.fromMillis(drawLogUniform(random, 10, 5000));
            city.getEvents()
                    .schedule(
                            random.nextLong(durationNanos),
                            () -> city.redeclareSite(changed, () -> random.nextLong(maxDelayNanos)));
        }
    }

    /** Advances time until {@code durationNanos} have passed and every fault is repaired. */
    void runFaults(long durationNanos) {
        Conditions reliable = city.getConditions();
        if (random.nextInt(3) == 0) {
            city.setConditions(new Conditions(
                    reliable.localDelayNanos(),
                    reliable.syncNanos(),
                    drawLogUniform(random, 0.001, 0.2),
                    drawLogUniform(random, 0.001, 0.2),
                    drawLogUniform(random, 0.001, 0.2),
                    Timing.fromMillis(drawLogUniform(random, 10, 10_000)),
                    false));
        }
        city.listNodes().forEach(SimulatedNode::backUpDisk);
        double meanGapMillis = drawLogUniform(random, 1000, 10_000);
        long endNanos = city.getEvents().getNowNanos() + durationNanos;
        while (city.getEvents().getNowNanos() < endNanos) {
            city.getEvents().advanceTime(Timing.fromMillis(random.nextDouble(meanGapMillis)));
            startFault(drawElement(random, targets));
            city.getEvents().advanceTime(Timing.fromMillis(random.nextDouble(meanGapMillis)));
        }
        city.getEvents().runUntil(() -> openCount == 0, Timing.fromMillis(MAX_FAULT_MILLIS));
        city.setConditions(reliable);
    }

    private void startFault(String site) {
        List<SimulatedNode> nodes = city.listNodes(site);
        int kind = random.nextInt(10);
        if (kind < 3) {
            List<String> others = random.nextBoolean()
                    ? null
                    : sites.stream()
                            .filter(other -> !other.equals(site) && random.nextBoolean())
                            .toList();
            boolean oneWay = random.nextInt(4) == 0;
            List<String> senders = others != null && random.nextBoolean() ? others : List.of(site);
            List<String> receivers = senders.equals(others) ? List.of(site) : others;
            UnaryOperator<LinkFaults> cut = faults -> faults.withPartition(senders, receivers, oneWay);
            cuts.add(cut);
            applyCuts();
            scheduleRepair("", () -> {
                cuts.remove(cut);
                applyCuts();
            });
        } else if (!faultySites.add(site)) {
            return;
        } else if (kind < 6) {
            DiskState disk = site.equals(staleWitness) || !witnesses.contains(site)
                    ? drawElement(random, List.of(DiskState.values()))
                    : DiskState.INTACT;
            rolledBack |= disk != DiskState.INTACT;
            restartedSites.add(site);
            nodes.forEach(SimulatedNode::cutPower);
            scheduleRepair(site, () -> nodes.forEach(node -> node.restart(disk)));
        } else if (kind == 6) {
            nodes.forEach(SimulatedNode::pause);
            scheduleRepair(site, () -> nodes.forEach(SimulatedNode::resume));
        } else {
            SimulatedNode node = city.findLeader(site).orElse(nodes.getFirst());
            if (kind == 7 && random.nextBoolean()) {
                deposeLeader(node);
            } else if (kind == 7) {
                node.pause();
                scheduleRepair(site, node::resume);
            } else {
                node.kill();
                scheduleRepair(site, () -> node.restart(DiskState.INTACT));
            }
        }
    }

    /** Cuts off only the leader's replication, so that it goes on hearing clients and other sites beside its successor. */
    private void deposeLeader(SimulatedNode leader) {
        deposedNodes.add(leader.getId());
        city.reportEvent(() -> "replication cut of " + leader.getId());
        city.getNetwork()
                .setFilter(sent -> !sent.frame().hasReplication()
                        || !(deposedNodes.contains(sent.sender()) || deposedNodes.contains(sent.receiver())));
        // It does not count a pause as its voters' silence, and so leads for one more timeout after it.
        leader.pause();
        city.getEvents().schedule(Timing.fromMillis(drawLogUniform(random, 1, 3000)), leader::resume);
        scheduleRepair(leader.getId().site(), () -> deposedNodes.remove(leader.getId()));
    }

    private void applyCuts() {
        LinkFaults faults = LinkFaults.NONE;
        for (UnaryOperator<LinkFaults> cut : cuts) {
            faults = cut.apply(faults);
        }
        city.reportEvent(faults::toString);
        city.getNetwork().setLinkFaults(faults);
    }

    private void scheduleRepair(String site, Runnable repair) {
        openCount++;
        city.getEvents().schedule(Timing.fromMillis(drawLogUniform(random, 500, MAX_FAULT_MILLIS)), () -> {
            openCount--;
            faultySites.remove(site);
            repair.run();
        });
    }
}
