package io.edgebid.lab.report;

import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The sites at which a placement counts: in an allowed district, within the task's limit, jitter included, and for an
 * offload not shedding.
 */
public final class CandidateSites {
    private final RunIndex run;
    private final Set<String> sheddingSites;
    private final Map<String, List<String>> sitesByOrigin = new HashMap<>();

    public CandidateSites(RunIndex run, Set<String> sheddingSites) {
        this.run = run;
        this.sheddingSites = sheddingSites;
    }

    /** Returns the origin, then the other sites by initial round trip and file order. */
    public Stream<String> streamSites(PlacementRequest request, Submit task, boolean farthestFirst) {
        List<String> others = sitesByOrigin.computeIfAbsent(task.site(), this::sortOtherSites);
        return Stream.concat(Stream.of(task.site()), (farthestFirst ? others.reversed() : others).stream())
                .filter(site -> !(request.isOffload() && sheddingSites.contains(site))
                        && task.isAllowedAt(run.getDirectory().getSite(site))
                        && run.getRoundTrips()
                                        .getMaxMs(
                                                task.site(),
                                                site,
                                                request.line().scheduledUs())
                                <= task.latencyLimitMs());
    }

    private List<String> sortOtherSites(String origin) {
        return run.getRecord().city().sites().stream()
                .map(CitySite::id)
                .filter(site -> !site.equals(origin))
                .sorted(Comparator.comparingDouble(site -> run.getRoundTrips().getMaxMs(origin, site, Long.MIN_VALUE)))
                .toList();
    }
}
