package io.edgebid.core.model;

/**
 * One process of one site.
 *
 * @param index the lowest index among the machines that the process runs
 */
public record NodeId(String site, int index) {
    @Override
    public String toString() {
        return site + "/" + index;
    }
}
