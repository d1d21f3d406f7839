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
    public static final int VOTER_COUNT = 3;
    public static final int MAX_MACHINE_COUNT = 1_000;

    /** One voter then sends the largest checkpoint within a second. */
    private static final int MIN_DEFAULT_CHECKPOINT_RATE_MBPS = 30;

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

    /** Returns the site's rate for large checkpoints. The default leaves half of the uplink to other traffic. */
    public long resolveCheckpointRateMbps() {
        Integer rateMbps = policy.checkpointRateMbps();
        return rateMbps != null ? rateMbps : Math.max(MIN_DEFAULT_CHECKPOINT_RATE_MBPS, uplinkMbps / 2);
    }

    public Resources sumCapacity() {
        return machines.stream().map(Machine::toResources).reduce(new Resources(0, 0, uplinkMbps), Resources::plus);
    }
}
