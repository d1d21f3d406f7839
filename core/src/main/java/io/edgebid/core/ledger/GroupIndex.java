package io.edgebid.core.ledger;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A secondary index from a group to its rows, in insertion order. */
final class GroupIndex<G, K, V> {
    private final Map<G, Map<K, V>> groups = new LinkedHashMap<>();

    /**
     * Replaces the row with {@code key}. A null group means that the old or the new row is not indexed. A row that stays in
     * its group keeps its position.
     */
    void update(K key, @Nullable G oldGroup, @Nullable G newGroup, V row) {
        if (oldGroup != null && !oldGroup.equals(newGroup)) {
            Map<K, V> rows = requireNonNull(groups.get(oldGroup));
            rows.remove(key);
            if (rows.isEmpty()) {
                groups.remove(oldGroup);
            }
        }
        if (newGroup != null) {
            groups.computeIfAbsent(newGroup, _ -> new LinkedHashMap<>()).put(key, row);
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
