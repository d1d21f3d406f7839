package io.edgebid.lab.emulation;

import io.edgebid.core.model.NodeId;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every change to a city's links that is in force.
 *
 * @param isolatedNodes cut off from all other nodes, those of their own site included
 * @param changedLinks each affects only its own pair of sites; the last for a pair applies
 */
public record LinkFaults(List<Partition> partitions, Set<NodeId> isolatedNodes, List<Link> changedLinks) {
    public static final LinkFaults NONE = new LinkFaults(List.of(), Set.of(), List.of());

    public LinkFaults {
        partitions = List.copyOf(partitions);
        isolatedNodes = Set.copyOf(isolatedNodes);
        changedLinks = List.copyOf(changedLinks);
    }

    /** Adds a {@link Partition}. */
    public LinkFaults withPartition(Collection<String> sites, @Nullable Collection<String> others, boolean oneWay) {
        Partition partition = new Partition(Set.copyOf(sites), others == null ? null : Set.copyOf(others), oneWay);
        return new LinkFaults(concatenate(partitions, List.of(partition)), isolatedNodes, changedLinks);
    }

    public LinkFaults withIsolation(Collection<NodeId> nodes) {
        return new LinkFaults(partitions, Set.copyOf(concatenate(isolatedNodes, nodes)), changedLinks);
    }

    public LinkFaults withLink(Link link) {
        return new LinkFaults(partitions, isolatedNodes, concatenate(changedLinks, List.of(link)));
    }

    /** Ends every partition and isolation. Changed links stay. */
    public LinkFaults withoutCuts() {
        return new LinkFaults(List.of(), Set.of(), changedLinks);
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
