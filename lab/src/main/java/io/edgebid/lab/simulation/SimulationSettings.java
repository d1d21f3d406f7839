package io.edgebid.lab.simulation;

import io.edgebid.api.ApiLimits;
import io.edgebid.core.model.Site;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.lab.scenario.City;
import io.edgebid.node.replication.SnapshotInterval;

/**
 * What determines a simulation, besides its city and its inputs.
 *
 * @param processesPerSite see {@link City#toDirectory}
 * @param snapshotInterval a short run needs a small one to take any snapshot
 */
public record SimulationSettings(
        long seed, int processesPerSite, NegotiationPolicy policy, SnapshotInterval snapshotInterval) {
    public SimulationSettings {
        ApiLimits.checkRange("processes per site", processesPerSite, Site.MIN_VOTER_COUNT, City.PROCESS_PER_MACHINE);
    }

    public SimulationSettings(long seed, int processesPerSite, NegotiationPolicy policy) {
        this(seed, processesPerSite, policy, SnapshotInterval.DEFAULT);
    }
}
