package io.edgebid.core.ledger;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A secondary index from a group to its rows, in insertion order. */
final class GroupIndex<G, K, V> {
    private final Map<G, Map<K, V>> groups = new LinkedHashMap<>();

    void put(G group, K key, V row) {
        groups.computeIfAbsent(group, _ -> new LinkedHashMap<>()).put(key, row);
    }

    void remove(G group, K key) {
        Map<K, V> rows = groups.get(group);
        if (rows != null && rows.remove(key) != null && rows.isEmpty()) {
            groups.remove(group);
        }
    }

    void copyRowsFrom(GroupIndex<G, K, V> source) {
        source.groups.forEach((group, rows) -> groups.put(group, new LinkedHashMap<>(rows)));
    }

    int countRows(G group) {
        return groups.getOrDefault(group, Map.of()).size();
    }

    boolean containsGroup(G group) {
        return groups.containsKey(group);
    }

    /** Returns a copy, so the caller may change the table while iterating. */
    List<V> listRows(G group) {
        Map<K, V> rows = groups.get(group);
        return rows == null ? List.of() : List.copyOf(rows.values());
    }

    Collection<V> viewRows(G group) {
        return groups.getOrDefault(group, Map.of()).values();
    }

    Stream<V> streamRows(G group) {
        return viewRows(group).stream();
    }

    List<G> listGroups() {
        return List.copyOf(groups.keySet());
    }
}
