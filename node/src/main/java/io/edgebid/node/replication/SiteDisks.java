package io.edgebid.node.replication;

import io.edgebid.node.proto.GroupId;
import io.edgebid.node.proto.LogPosition;
import io.edgebid.node.proto.LogSource;
import io.edgebid.node.proto.Member;
import io.edgebid.node.proto.Membership;
import io.edgebid.node.proto.PeerStatus;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the node with the newest log can tell, at one moment, about the disks of its site. */
final class SiteDisks {
    private final LocalNode local;
    private final NavigableMap<Integer, PeerStatus> statusesByNode = new TreeMap<>();
    private final List<Member> members;
    private final List<Integer> voters;
    private final GroupId group;
    private final GroupSize size;

    SiteDisks(LocalNode local, StatusTable peers) {
        this.local = local;
        this.group = local.getStore().getPosition().getGroup();
        this.size = GroupSize.decode(group);
        statusesByNode.put(local.getId().index(), local.describeStatus().build());
        peers.listPeers().forEach(peer -> statusesByNode.put(peer.endpoint().node(), peer.status()));
        List<Membership> memberships = local.getStore().getLatestMemberships();
        this.members =
                memberships.isEmpty() ? List.of() : memberships.getFirst().getVotersList();
        this.voters = RecoveryQuorum.listNodes(members);
    }

    /** Includes this node's. */
    NavigableMap<Integer, PeerStatus> getStatuses() {
        return statusesByNode;
    }

    List<Integer> listAbsentNodes() {
        return local.getOtherNodes().stream()
                .filter(node -> !statusesByNode.containsKey(node))
                .toList();
    }

    /**
     * Returns whether two voters of {@code membership} are present with everything that they have acknowledged: one whose process
     * has run since the other's stop, and the other with the log that it then announced. Each committed entry is on one of them.
     */
    boolean hasProvenQuorum(Membership membership) {
        return statusesByNode.entrySet().stream().anyMatch(entry -> {
            Member stopped = entry.getValue().getStoppedVoter();
            PeerStatus restarted = statusesByNode.get(stopped.getNode());
            return voters.contains(entry.getKey())
                    && membership.getVotersList().contains(stopped)
                    && restarted != null
                    && !LogOrder.isNewer(entry.getValue().getFinalPosition(), restarted.getPosition());
        });
    }

    /** Lists the voters whose disks may lack what they have acknowledged. */
    List<Integer> listUntrustedVoters() {
        // One without an incarnation was absent when the group was founded, and has acknowledged nothing in it.
        return members.stream()
                .filter(member -> member.getIncarnation() != 0)
                .map(Member::getNode)
                .filter(voter -> statusesByNode.containsKey(voter) && isUntrusted(statusesByNode.get(voter)))
                .sorted()
                .toList();
    }

    /**
     * A group's first voters have its fence before they have its log. A later fence shows as much only in a group of three,
     * where it needs all voters.
     */
    private boolean isUntrusted(PeerStatus status) {
        boolean hasEarlyFence = status.getFence().hasGroup()
                && (size == GroupSize.THREE || status.getFirstFenceEpoch() <= group.getEpoch());
        return status.getSource() != LogSource.LOG_SOURCE_ORIGINAL
                || (!status.getPosition().hasGroup() && !hasEarlyFence);
    }

    /** Returns whether an operator has put the newest log in place. Without the mark, an absent voter may have the original. */
    boolean isNewestLogRestored() {
        return hasNewestLog(LogSource.LOG_SOURCE_RESTORED)
                || (hasNewestLog(LogSource.LOG_SOURCE_COPIED)
                        && (size == GroupSize.THREE || statusesByNode.keySet().containsAll(voters)));
    }

    boolean hasNewestLog(LogSource source) {
        LogPosition newest = local.getStore().getPosition();
        return statusesByNode.values().stream()
                .anyMatch(status ->
                        status.getSource() == source && status.getPosition().equals(newest));
    }
}
