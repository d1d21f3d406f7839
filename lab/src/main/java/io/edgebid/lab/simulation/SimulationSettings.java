package io.edgebid.lab.simulation;

import io.edgebid.api.ApiLimits;
import io.edgebid.core.model.Site;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.lab.scenario.City;

/**
 * What determines a simulation, besides its city and its inputs.
 *
 * @param processesPerSite see {@link City#toDirectory}
 */
public record SimulationSettings(long seed, int processesPerSite, NegotiationPolicy policy) {
    public SimulationSettings {
        ApiLimits.checkRange("processes per site", processesPerSite, Site.VOTER_COUNT, City.PROCESS_PER_MACHINE);
    }
}
