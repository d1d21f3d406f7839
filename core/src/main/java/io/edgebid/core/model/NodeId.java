package io.edgebid.core.model;

import org.jspecify.annotations.Nullable;

/**
 * One process of one site.
 *
 * @param index the lowest index among the machines that the process runs
 */
public record NodeId(String site, int index) {
    /** Explicit because every frame calls it, and the implicit method is slow under C1 (journal/node-cpu.md). */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NodeId id && index == id.index && site.equals(id.site);
    }

    @Override
    public int hashCode() {
        return 31 * site.hashCode() + index;
    }

    @Override
    public String toString() {
        return site + "/" + index;
    }
}
