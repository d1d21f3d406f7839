package io.edgebid.lab.profile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** A maximum flow that grows as edges are added, by shortest augmenting paths (Edmonds and Karp). */
final class SlotFlow {
    private final Vertex source = new Vertex();
    private final Vertex sink = new Vertex();
    private long flow;

    static final class Vertex {
        private final List<Edge> edges = new ArrayList<>();
    }

    private static final class Edge {
        final Vertex target;
        Edge reverse = this;
        long residual;

        Edge(Vertex target, long residual) {
            this.target = target;
            this.residual = residual;
        }
    }

    Vertex addDemand(long slotCount) {
        Vertex demand = new Vertex();
        addEdge(source, demand, slotCount);
        return demand;
    }

    Vertex addSite(long freeSlotCount) {
        Vertex site = new Vertex();
        addEdge(site, sink, freeSlotCount);
        return site;
    }

    void allowPlacement(Vertex demand, Vertex site) {
        addEdge(demand, site, Long.MAX_VALUE);
    }

    /** Returns the most slots that fit with the placements allowed so far. */
    long computeFlow() {
        for (List<Edge> path = findPath(); !path.isEmpty(); path = findPath()) {
            long amount = path.stream().mapToLong(edge -> edge.residual).min().orElseThrow();
            for (Edge edge : path) {
                edge.residual -= amount;
                edge.reverse.residual += amount;
            }
            flow += amount;
        }
        return flow;
    }

    private static void addEdge(Vertex from, Vertex to, long capacity) {
        Edge forward = new Edge(to, capacity);
        forward.reverse = new Edge(from, 0);
        forward.reverse.reverse = forward;
        from.edges.add(forward);
        to.edges.add(forward.reverse);
    }

    private List<Edge> findPath() {
        Map<Vertex, Edge> arrivals = new HashMap<>();
        Queue<Vertex> queue = new ArrayDeque<>(List.of(source));
        while (!queue.isEmpty() && !arrivals.containsKey(sink)) {
            for (Edge edge : queue.remove().edges) {
                if (edge.residual > 0
                        && !edge.target.equals(source)
                        && arrivals.putIfAbsent(edge.target, edge) == null) {
                    queue.add(edge.target);
                }
            }
        }
        List<Edge> path = new ArrayList<>();
        for (Edge edge = arrivals.get(sink); edge != null; edge = arrivals.get(edge.reverse.target)) {
            path.add(edge);
        }
        return path;
    }
}
