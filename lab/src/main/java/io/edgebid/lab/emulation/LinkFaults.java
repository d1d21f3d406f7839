package io.edgebid.lab.emulation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.edgebid.core.model.NodeId;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every change to a city's links that is in force, and every slow process.
 *
 * @param isolatedNodes cut off from all other nodes, those of their own site included
 * @param changedLinks each affects only its own pair of sites; the last for a pair applies
 * @param slowdowns optional in JSON
 */
public record LinkFaults(
        List<Partition> partitions,
        Set<NodeId> isolatedNodes,
        List<Link> changedLinks,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        List<Slowdown> slowdowns) {
    public static final LinkFaults NONE = new LinkFaults(List.of(), Set.of(), List.of(), List.of());

    public LinkFaults {
        partitions = List.copyOf(partitions);
        isolatedNodes = Set.copyOf(isolatedNodes);
        changedLinks = List.copyOf(changedLinks);
        slowdowns = slowdowns == null ? List.of() : List.copyOf(slowdowns);
    }

    public List<Slowdown> listSlowdowns() {
        return requireNonNull(slowdowns);
    }

    /** Adds a {@link Partition}. */
    public LinkFaults withPartition(Collection<String> sites, @Nullable Collection<String> others, boolean oneWay) {
        Partition partition = new Partition(Set.copyOf(sites), others == null ? null : Set.copyOf(others), oneWay);
        return new LinkFaults(concatenate(partitions, List.of(partition)), isolatedNodes, changedLinks, slowdowns);
    }

    public LinkFaults withIsolation(Collection<NodeId> nodes) {
        return new LinkFaults(partitions, Set.copyOf(concatenate(isolatedNodes, nodes)), changedLinks, slowdowns);
    }

    public LinkFaults withLink(Link link) {
        return new LinkFaults(partitions, isolatedNodes, concatenate(changedLinks, List.of(link)), slowdowns);
    }

    public LinkFaults withSlowdowns(List<Slowdown> newSlowdowns) {
        return new LinkFaults(partitions, isolatedNodes, changedLinks, newSlowdowns);
    }

    /** Returns the combined effect of the slowdowns of {@code node}: the longest sync and the smallest fraction. */
    public Slowdown getSlowdown(NodeId node) {
        double syncMs = 0;
        double processorFraction = 1;
        for (Slowdown slowdown : listSlowdowns()) {
            if (slowdown.node().equals(node)) {
                syncMs = Math.max(syncMs, slowdown.syncMs());
                processorFraction = Math.min(processorFraction, slowdown.processorFraction());
            }
        }
        return new Slowdown(node, syncMs, processorFraction);
    }

    /** Ends every partition and isolation. Changed links and slowdowns stay. */
    public LinkFaults withoutCuts() {
        return new LinkFaults(List.of(), Set.of(), changedLinks, slowdowns);
    }

    boolean isCut(NodeId sender, NodeId receiver) {
        if (isolatedNodes.contains(sender) || isolatedNodes.contains(receiver)) {
            return true;
        }
        for (Partition partition : partitions) {
            if (partition.isCut(sender.site(), receiver.site())) {
                return true;
            }
        }
        return false;
    }

    private static <T> List<T> concatenate(Collection<T> first, Collection<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /**
     * Drops frames between {@code sites} and {@code others}.
     *
     * @param others null for every site not in {@code sites}
     * @param oneWay drops only what {@code sites} send
     */
    public record Partition(Set<String> sites, @Nullable Set<String> others, boolean oneWay) {
        private boolean isCut(String sender, String receiver) {
            return !sender.equals(receiver)
                    && (isOutbound(sender, receiver) || (!oneWay && isOutbound(receiver, sender)));
        }

        private boolean isOutbound(String inner, String outer) {
            return sites.contains(inner) && (others == null ? !sites.contains(outer) : others.contains(outer));
        }
    }
}
