package io.edgebid.lab.check;

import io.edgebid.lab.emulation.LinkModel;
import io.edgebid.lab.emulation.Route;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.WorkloadEvent.SetLink;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The configured round trip of any pair of sites at any time of a run. */
public final class RoundTrips {
    /** With clocks that are up to 1% off, a round trip above this share of a limit can measure the same as one over it. */
    private static final double VERIFIABLE_LIMIT_SHARE = 0.99 / 1.01;

    private final LinkModel initialLinks;
    private final Map<Set<String>, List<LinkChange>> changesByPair = new HashMap<>();

    /** The change takes effect at an unknown moment of {@code interval}. */
    private record LinkChange(Interval interval, LinkModel links) {}

    public RoundTrips(City city, List<HistoryLine> history) {
        initialLinks = city.createLinkModel();
        for (HistoryLine line : history) {
            if (line.event() instanceof SetLink change) {
                changesByPair
                        .computeIfAbsent(Set.of(change.from(), change.to()), _ -> new ArrayList<>())
                        .add(new LinkChange(
                                new Interval(line.scheduledUs(), Outage.getAppliedUs(line)),
                                new LinkModel(List.of(change.toLink()))));
            }
        }
    }

    /** Returns the round trip with half of its jitter, or infinity if there is no path. */
    public double getMeanMs(String from, String to, long timeUs) {
        Route route = findRoute(from, to, timeUs);
        return route == null ? Double.POSITIVE_INFINITY : route.getMeanRttMs();
    }

    /** Returns the round trip with all of its jitter, or infinity if there is no path. */
    public double getMaxMs(String from, String to, long timeUs) {
        Route route = findRoute(from, to, timeUs);
        return route == null ? Double.POSITIVE_INFINITY : (route.rttNanos() + route.jitterNanos()) / 1e6;
    }

    boolean isVerifiablyWithinLimit(Submit task, String host, long timeUs) {
        return getMeanMs(task.site(), host, timeUs) <= task.latencyLimitMs() * VERIFIABLE_LIMIT_SHARE;
    }

    boolean hasChanged(String from, String to, Interval interval) {
        return listChanges(from, to).stream()
                .anyMatch(change -> change.interval().overlaps(interval));
    }

    private @Nullable Route findRoute(String from, String to, long timeUs) {
        LinkModel links = initialLinks;
        for (LinkChange change : listChanges(from, to)) {
            if (change.interval().endUs() <= timeUs) {
                links = change.links();
            }
        }
        return links.findRoute(from, to);
    }

    private List<LinkChange> listChanges(String from, String to) {
        return changesByPair.isEmpty() || from.equals(to)
                ? List.of()
                : changesByPair.getOrDefault(Set.of(from, to), List.of());
    }
}
