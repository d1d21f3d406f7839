package io.edgebid.core.model;

import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.List;

/**
 * The declared shape of one site.
 *
 * @param district empty if not declared
 * @param machines by machine index
 */
public record Site(String id, String district, long uplinkMbps, List<Machine> machines, SitePolicy policy) {
    /** The fewest of which a majority survives one crash. */
    public static final int VOTER_COUNT = 3;

    /** A majority. Data on this many disks is durable, and the failure of this many voters ends the quorum. */
    public static final int QUORUM_VOTER_COUNT = VOTER_COUNT / 2 + 1;

    /** Bounds the scan of each admission, and a listing of the machines. */
    public static final int MAX_MACHINE_COUNT = 1_000;

    public Site {
        machines = List.copyOf(machines);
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
        String rack = node < machines.size() ? machines.get(node).rack() : null;
        return rack == null ? "machine " + node : "rack " + rack;
    }

    /** Returns whether the index is above the list, so that a newer directory may have added a machine with it. */
    public boolean isAppendedIndex(int index) {
        return !machines.isEmpty() && index >= machines.size() && index < MAX_MACHINE_COUNT;
    }

    /** Returns the nodes that form the site's first Raft group. */
    public List<Integer> listInitialVoters() {
        return listNodes().stream().limit(VOTER_COUNT).toList();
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
