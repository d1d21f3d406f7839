package io.edgebid.lab.emulation;

import io.edgebid.core.model.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a frame is dropped and how long it takes, with no I/O or clock. A pair of sites with a link uses it;
 * any other pair uses the path with the least round trip, and a pair with no path is unreachable. Not thread-safe.
 */
public final class LinkModel {
    /** Never changed after the constructor, so copies share it. */
    private final Map<String, List<Destination>> neighborsBySite;
    /** Filled per source on first use, since a node needs only the routes of its own site. */
    private final Map<String, Map<String, Route>> routesBySource = new HashMap<>();

    private final Map<String, Map<String, Route>> changedRoutesBySource = new HashMap<>();
    private LinkFaults faults = LinkFaults.NONE;

    public LinkModel(List<Link> links) {
        neighborsBySite = new HashMap<>();
        for (Link link : links) {
            Route route = Route.of(link);
            neighborsBySite.computeIfAbsent(link.from(), _ -> new ArrayList<>()).add(new Destination(link.to(), route));
            neighborsBySite.computeIfAbsent(link.to(), _ -> new ArrayList<>()).add(new Destination(link.from(), route));
        }
    }

    /** Creates a model with the links of {@code original} and no faults, for another thread. */
    LinkModel(LinkModel original) {
        neighborsBySite = original.neighborsBySite;
    }

    public void setFaults(LinkFaults faults) {
        this.faults = faults;
        changedRoutesBySource.clear();
        for (Link link : faults.changedLinks()) {
            changeRoute(link.from(), link.to(), Route.of(link));
            changeRoute(link.to(), link.from(), Route.of(link));
        }
    }

    /** Returns whether a cut or the lack of a path loses every frame from {@code sender} to {@code receiver}. */
    public boolean isDropped(NodeId sender, NodeId receiver) {
        return isCut(sender, receiver) || findRoute(sender.site(), receiver.site()) == null;
    }

    boolean isCut(NodeId sender, NodeId receiver) {
        return faults.isCut(sender, receiver);
    }

    /** Returns a one-way delay, the same in distribution for both directions; 0 within a site or without a route. */
    public long drawDelayNanos(String source, String target, RandomGenerator random) {
        Route route = findRoute(source, target);
        return route == null ? 0 : route.drawDelayNanos(random);
    }

    /** Returns the route, with changed links but regardless of cuts, or null if there is no path. */
    public @Nullable Route findRoute(String source, String target) {
        if (source.equals(target)) {
            return Route.LOCAL;
        }
        Route changed = changedRoutesBySource.getOrDefault(source, Map.of()).get(target);
        return changed != null
                ? changed
                : routesBySource.computeIfAbsent(source, this::computeRoutes).get(target);
    }

    /** Dijkstra's algorithm. */
    private Map<String, Route> computeRoutes(String source) {
        Map<String, Route> routes = new HashMap<>(Map.of(source, Route.LOCAL));
        PriorityQueue<Destination> frontier = new PriorityQueue<>(Comparator.comparing(Destination::route));
        frontier.add(new Destination(source, Route.LOCAL));
        while (!frontier.isEmpty()) {
            Destination nearest = frontier.remove();
            if (!nearest.route().equals(routes.get(nearest.site()))) {
                continue;
            }
            for (Destination neighbor : getNeighbors(nearest.site())) {
                Route route = nearest.route().plus(neighbor.route());
                Route best = routes.get(neighbor.site());
                if (best == null || route.compareTo(best) < 0) {
                    routes.put(neighbor.site(), route);
                    frontier.add(new Destination(neighbor.site(), route));
                }
            }
        }
        // A direct link applies even where a path through other sites is shorter.
        getNeighbors(source).forEach(neighbor -> routes.put(neighbor.site(), neighbor.route()));
        return routes;
    }

    private List<Destination> getNeighbors(String site) {
        return neighborsBySite.getOrDefault(site, List.of());
    }

    private void changeRoute(String source, String target, Route route) {
        changedRoutesBySource.computeIfAbsent(source, _ -> new HashMap<>()).put(target, route);
    }

    private record Destination(String site, Route route) {}
}
