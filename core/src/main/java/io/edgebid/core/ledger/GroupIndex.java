package io.edgebid.core.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A secondary index from a group to its rows, in insertion order. */
final class GroupIndex<G, K, V> {
    private final Map<G, Map<K, RowHandle<V>>> groups = new LinkedHashMap<>();

    /** Moves the row with {@code key}. A null group means that the old or the new row is not indexed. */
    void update(K key, @Nullable G oldGroup, @Nullable G newGroup, RowHandle<V> handle) {
        if (Objects.equals(oldGroup, newGroup)) {
            return;
        }
        if (oldGroup != null) {
            Map<K, RowHandle<V>> handles = requireNonNull(groups.get(oldGroup));
            handles.remove(key);
            if (handles.isEmpty()) {
                groups.remove(oldGroup);
            }
        }
        if (newGroup != null) {
            groups.computeIfAbsent(newGroup, _ -> new LinkedHashMap<>()).put(key, handle);
        }
    }

    /** {@code handlesByKey} has this table's own handle of each row. */
    void copyRowsFrom(GroupIndex<G, K, V> source, Map<K, RowHandle<V>> handlesByKey) {
        source.groups.forEach((group, handles) -> {
            Map<K, RowHandle<V>> copy = new LinkedHashMap<>(handles);
            copy.replaceAll((key, _) -> handlesByKey.get(key));
            groups.put(group, copy);
        });
    }

    int countRows(G group) {
        return groups.getOrDefault(group, Map.of()).size();
    }

    boolean containsGroup(G group) {
        return groups.containsKey(group);
    }

    /** Returns a copy, so the caller may change the table while iterating. */
    List<V> listRows(G group) {
        Map<K, RowHandle<V>> handles = groups.get(group);
        if (handles == null) {
            return List.of();
        }
        List<V> rows = new ArrayList<>(handles.size());
        handles.forEach((_, handle) -> rows.add(handle.row));
        return rows;
    }

    /** Lists the oldest row of each group. */
    List<V> listFirstRows() {
        List<V> rows = new ArrayList<>(groups.size());
        groups.forEach((_, handles) -> rows.add(handles.values().iterator().next().row));
        return rows;
    }

    Collection<V> viewRows(G group) {
        return RowHandle.viewRows(groups.getOrDefault(group, Map.of()).values());
    }

    Stream<V> streamRows(G group) {
        return viewRows(group).stream();
    }

    List<G> listGroups() {
        return List.copyOf(groups.keySet());
    }
}
