package io.edgebid.node.replication;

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
    private final List<Integer> voters;

    SiteDisks(LocalNode local, StatusTable peers) {
        this.local = local;
        statusesByNode.put(local.getId().index(), local.describeStatus().build());
        peers.listPeers().forEach(peer -> statusesByNode.put(peer.endpoint().node(), peer.status()));
        this.voters = local.getStore().getLatestMemberships().stream()
                .limit(1)
                .flatMap(membership -> membership.getVotersList().stream())
                .map(Member::getNode)
                .toList();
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
        return voters.stream()
                .filter(voter -> statusesByNode.containsKey(voter) && isUntrusted(statusesByNode.get(voter)))
                .sorted()
                .toList();
    }

    /** A group's first voters have its fence before they have its log. */
    private static boolean isUntrusted(PeerStatus status) {
        return status.getSource() != LogSource.LOG_SOURCE_ORIGINAL
                || (!status.getPosition().hasGroup() && !status.getFence().hasGroup());
    }

    /** Returns whether a whole quorum is untrusted, or an operator has said that the newest log is a backup. */
    boolean mayLackEntries() {
        return listUntrustedVoters().size() > voters.size() / 2 || hasNewestLog(LogSource.LOG_SOURCE_RESTORED);
    }

    /** Returns whether an operator has put the newest log in place, with or without the mark. */
    boolean isNewestLogRestored() {
        return hasNewestLog(LogSource.LOG_SOURCE_RESTORED) || hasNewestLog(LogSource.LOG_SOURCE_COPIED);
    }

    boolean hasNewestLog(LogSource source) {
        LogPosition newest = local.getStore().getPosition();
        return statusesByNode.values().stream()
                .anyMatch(status ->
                        status.getSource() == source && status.getPosition().equals(newest));
    }
}
