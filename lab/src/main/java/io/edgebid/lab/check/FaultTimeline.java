package io.edgebid.lab.check;

import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.WorkloadEvent.Fault;
import io.edgebid.lab.scenario.WorkloadEvent.Heal;
import io.edgebid.lab.scenario.WorkloadEvent.Partition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The outages that a history's faults caused. */
public final class FaultTimeline {
    /** The longest lease with a margin: a fault can still stop a task this long after its repair. */
    public static final long MAX_LEASE_US = 5_000_000;

    private final Map<String, SiteOutages> outagesBySite = new HashMap<>();
    private final List<PartitionOutage> partitions = new ArrayList<>();

    private record PartitionOutage(Partition partition, Outage outage) {
        boolean cutsOff(String site, String peer) {
            List<String> others = partition.others();
            return partition.sites().contains(site)
                    && (others == null ? !partition.sites().contains(peer) : others.contains(peer));
        }
    }

    FaultTimeline(RunRecord record) {
        List<HistoryLine> faults = record.history().stream()
                .filter(line -> line.event() instanceof Fault)
                .sorted(Comparator.comparingLong(Outage::getAppliedUs))
                .toList();
        for (CitySite site : record.city().sites()) {
            outagesBySite.put(site.id(), new SiteOutages(site, faults, record));
        }
        for (int index = 0; index < faults.size(); index++) {
            if (faults.get(index).event() instanceof Partition partition) {
                partitions.add(
                        new PartitionOutage(partition, Outage.of(faults, index, line -> line.event() instanceof Heal)));
            }
        }
    }

    /** Returns when too many voters of {@code site} were down or cut off for a quorum, in order. */
    public List<Outage> listQuorumOutages(String site) {
        SiteOutages outages = outagesBySite.get(site);
        return outages == null ? List.of() : outages.getQuorumOutages();
    }

    int getToleratedCount(String site) {
        SiteOutages outages = outagesBySite.get(site);
        return outages == null ? 0 : outages.getToleratedCount();
    }

    public List<Outage> listMachineOutages(String site, int machine) {
        return streamMachineOutages(site)
                .filter(outage -> outage.machine() == machine)
                .map(SiteOutages.MachineOutage::outage)
                .toList();
    }

    /** Returns the partitions that name {@code site} as cut off, with {@code peer} on the other side. */
    public List<Outage> listPartitions(String site, String peer) {
        return partitions.stream()
                .filter(partition -> partition.cutsOff(site, peer))
                .map(PartitionOutage::outage)
                .toList();
    }

    /** Returns when two sites could not complete an exchange, for lack of a quorum or a link. */
    public List<Outage> listDisconnections(String site, String peer) {
        return Stream.of(
                        listQuorumOutages(site),
                        listQuorumOutages(peer),
                        listPartitions(site, peer),
                        listPartitions(/* site= */ peer, /* peer= */ site))
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the partitions that separate two sites in both directions. */
    List<Outage> listTwoWayCuts(String site, String peer) {
        return partitions.stream()
                .filter(cut -> !Boolean.TRUE.equals(cut.partition().oneWay())
                        && (cut.cutsOff(site, peer) || cut.cutsOff(/* site= */ peer, /* peer= */ site)))
                .map(PartitionOutage::outage)
                .toList();
    }

    long countPartitions(Interval interval) {
        return partitions.stream()
                .filter(partition -> partition.outage().overlaps(interval))
                .count();
    }

    /** Returns whether the city's only fault in the interval is the cut of one link, which leaves a witness in reach. */
    boolean isOnlyOneLinkCut(Interval interval) {
        List<Partition> cuts = partitions.stream()
                .filter(partition -> partition.outage().overlaps(interval))
                .map(PartitionOutage::partition)
                .toList();
        if (cuts.size() != 1 || outagesBySite.size() <= 2) {
            return false;
        }
        List<String> others = cuts.getFirst().others();
        return others != null
                && others.size() == 1
                && cuts.getFirst().sites().size() == 1
                && outagesBySite.keySet().stream().noneMatch(site -> hasMachineOutage(site, interval));
    }

    boolean hasCrash(String site, int machine, Interval interval) {
        return streamMachineOutages(site)
                .anyMatch(outage -> outage.machine() == machine
                        && outage.isCrash()
                        && outage.outage().overlaps(interval));
    }

    boolean hasVoterOutage(String site, Interval interval) {
        return streamMachineOutages(site)
                .anyMatch(machine -> machine.isVoter() && machine.outage().overlaps(interval));
    }

    boolean hasMachineOutage(String site, Interval interval) {
        return streamMachineOutages(site).anyMatch(machine -> machine.outage().overlaps(interval));
    }

    boolean isAnyFaultInForce(long timeUs) {
        Interval instant = new Interval(timeUs, timeUs);
        return partitions.stream().anyMatch(partition -> partition.outage().overlaps(instant))
                || outagesBySite.keySet().stream().anyMatch(site -> hasMachineOutage(site, instant));
    }

    Stream<SiteOutages.MachineOutage> streamMachineOutages(String site) {
        SiteOutages outages = outagesBySite.get(site);
        return outages == null ? Stream.empty() : outages.getMachineOutages().stream();
    }
}
