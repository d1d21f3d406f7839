package io.edgebid.core.lease;

import io.edgebid.core.proto.Committee;
import io.edgebid.core.proto.CommitteeListing;
import io.edgebid.core.proto.CommitteeState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Collects the nodes whose directory lists every member of a committee. A directory from before a member's addition looks like
 * one from after its removal, so only such a node can take a member that it later lacks for removed.
 */
final class CommitteeListings {
    private final Map<Long, Set<Integer>> newNodesByCommitteeId = new HashMap<>();

    static boolean isListed(CommitteeState state, Committee committee, int node) {
        return listStoredNodes(state, committee).contains(node);
    }

    /** Takes the nodes that the directory of {@code node} had when it knew the committees up to {@code committeeId}. */
    void recordDirectory(CommitteeState state, int node, long committeeId, Set<Integer> directoryNodes) {
        for (Committee committee : listCommittees(state)) {
            if (committee.getId() <= committeeId
                    && committee.getMembersList().stream()
                            .allMatch(member -> directoryNodes.contains(member.getNode()))) {
                newNodesByCommitteeId
                        .computeIfAbsent(committee.getId(), _ -> new TreeSet<>())
                        .add(node);
            }
        }
    }

    /** Returns the listings of the state's committees, with the nodes recorded since the last call. */
    List<CommitteeListing> mergeListings(CommitteeState state) {
        List<CommitteeListing> listings = new ArrayList<>();
        for (Committee committee : listCommittees(state)) {
            Set<Integer> nodes = new TreeSet<>(listStoredNodes(state, committee));
            nodes.addAll(newNodesByCommitteeId.getOrDefault(committee.getId(), Set.of()));
            listings.add(CommitteeListing.newBuilder()
                    .setCommitteeId(committee.getId())
                    .addAllNodes(nodes)
                    .build());
        }
        newNodesByCommitteeId.clear();
        return listings;
    }

    private static List<Integer> listStoredNodes(CommitteeState state, Committee committee) {
        return state.getListingsList().stream()
                .filter(listing -> listing.getCommitteeId() == committee.getId())
                .findFirst()
                .map(CommitteeListing::getNodesList)
                .orElse(List.of());
    }

    private static List<Committee> listCommittees(CommitteeState state) {
        return Stream.of(state.getPrevious(), state.getCurrent())
                .filter(committee -> committee.getMembersCount() > 0)
                .toList();
    }
}
