package io.edgebid.core.model;

import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The declared shape of one site.
 *
 * @param district empty if not declared
 * @param machines by machine index
 */
public record Site(String id, String district, long uplinkMbps, List<Machine> machines, SitePolicy policy) {
    /** The fewest of which a majority survives one crash. Larger sites have five or six voters. */
    public static final int MIN_VOTER_COUNT = 3;

    /** Bounds the scan of each admission, and a listing of the machines. */
    public static final int MAX_MACHINE_COUNT = 1_000;

    public Site {
        machines = List.copyOf(machines);
        if (policy.listFailoverWitnesses().contains(id)) {
            throw new IllegalArgumentException("failover_witnesses of site " + id + " must not name that site");
        }
    }

    public Site(String id, String district, long uplinkMbps, List<Machine> machines) {
        this(id, district, uplinkMbps, machines, SitePolicy.NONE);
    }

    public boolean isInAllowedDistrict(TaskSpec spec) {
        return spec.getAllowedDistrictsCount() == 0
                || spec.getAllowedDistrictsList().contains(district);
    }

    /** Returns whether a task that is submitted to this site with {@code spec} has {@code on_origin_unreachable: return}. */
    public boolean requiresOriginLease(TaskSpec spec) {
        return spec.hasOriginLeaseRequired() ? spec.getOriginLeaseRequired() : policy.requiresOriginLease();
    }

    /** The same for {@code failover}. */
    public boolean requiresFailover(TaskSpec spec) {
        return spec.getFailover()
                || (!spec.hasOriginLeaseRequired()
                        && policy.onOriginUnreachable() == SitePolicy.OnOriginUnreachable.FAILOVER);
    }

    /** Returns the index of each process, in ascending order. */
    public List<Integer> listNodes() {
        return machines.stream()
                .filter(Machine::isPresent)
                .map(Machine::node)
                .distinct()
                .sorted()
                .toList();
    }

    /**
     * Returns a key that two nodes share if and only if they are in one rack. A node is in the rack of its lowest machine. One
     * without a rack, or that this directory lacks, is a failure domain of its own.
     */
    public String getFailureDomain(int node) {
        String rack = findRack(node);
        return rack == null ? "machine " + node : "rack " + rack;
    }

    /** Returns whether the index is above the list, so that a newer directory may have added a machine with it. */
    public boolean isAppendedIndex(int index) {
        return !machines.isEmpty() && index >= machines.size() && index < MAX_MACHINE_COUNT;
    }

    /** Returns three nodes that are voters of the site's first group, whatever its size. */
    public List<Integer> listInitialVoters() {
        return chooseVoters(List.of(), listNodes(), MIN_VOTER_COUNT);
    }

    /**
     * Returns {@code voters} and further {@code candidates}, up to {@code count} nodes in ascending order. Each is the first
     * candidate in a failure domain with the fewest voters so far.
     */
    public List<Integer> chooseVoters(List<Integer> voters, List<Integer> candidates, int count) {
        List<Integer> chosen = new ArrayList<>(voters);
        List<Integer> remaining = new ArrayList<>(candidates);
        remaining.removeAll(chosen);
        while (chosen.size() < count && !remaining.isEmpty()) {
            Integer next = Collections.min(remaining, Comparator.comparingInt(node -> countInDomain(chosen, node)));
            remaining.removeIf(next::equals);
            chosen.add(next);
        }
        return chosen.stream().sorted().toList();
    }

    /** Returns how many of {@code nodes} fail together with {@code node}. */
    public int countInDomain(List<Integer> nodes, int node) {
        String rack = findRack(node);
        int count = 0;
        for (int other : nodes) {
            count += other == node || (rack != null && rack.equals(findRack(other))) ? 1 : 0;
        }
        return count;
    }

    /** Returns how many failure domains may fail, whichever they are, so that {@code quorum} of {@code voters} remain. */
    public int computeRackTolerance(List<Integer> voters, int quorum) {
        List<Integer> remaining = new ArrayList<>(voters);
        int domainCount = 0;
        while (remaining.size() >= quorum) {
            String largest = getFailureDomain(
                    Collections.max(remaining, Comparator.comparingInt(node -> countInDomain(remaining, node))));
            remaining.removeIf(node -> getFailureDomain(node).equals(largest));
            domainCount++;
        }
        return Math.max(0, domainCount - 1);
    }

    private @Nullable String findRack(int node) {
        return node < machines.size() ? machines.get(node).rack() : null;
    }

    /** Returns this site with absent machines added until it has {@code machineCount} indexes. */
    public Site padMachines(int machineCount) {
        List<Machine> padded = new ArrayList<>(machines);
        while (padded.size() < machineCount) {
            padded.add(Machine.createAbsent(padded.size()));
        }
        return new Site(id, district, uplinkMbps, padded, policy);
    }

    public Resources sumCapacity() {
        return machines.stream().map(Machine::toResources).reduce(new Resources(0, 0, uplinkMbps), Resources::plus);
    }
}
