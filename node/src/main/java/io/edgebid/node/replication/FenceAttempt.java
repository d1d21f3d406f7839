package io.edgebid.node.replication;

import io.edgebid.node.proto.Fence;
import io.edgebid.node.proto.Member;
import io.edgebid.node.proto.PeerStatus;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Collects the acceptances of one fence that this node has proposed. It ends with the proposer's incarnation. */
final class FenceAttempt {
    /** How long a quorum waits for the other present nodes, each of which would otherwise need a replacement. */
    private static final long STRAGGLER_TIMEOUT_NANOS = 200_000_000;

    private final LocalNode local;
    private final StatusTable peers;
    private final Endpoint proposer;
    private final Fence fence;
    private final long startNanos;

    /** Empty until enough nodes have accepted. */
    private final Map<Integer, Endpoint> acceptorsByNode = new TreeMap<>();

    private final Set<Endpoint> unconfirmedAcceptors = new HashSet<>();
    private long acceptedNanos;

    FenceAttempt(LocalNode local, StatusTable peers) {
        this.local = local;
        this.peers = peers;
        this.proposer = local.getEndpoint();
        this.fence = local.getFence();
        this.startNanos = local.getLoop().nanoTime();
    }

    boolean isCurrent() {
        return local.getEndpoint().equals(proposer) && local.getMember() == null;
    }

    /**
     * Returns whether the group may be founded. If a recovery needs only some of the voters, each acceptor is first asked again
     * after the last has accepted. Otherwise one could have forgotten the fence meanwhile, and have committed in another group.
     */
    boolean advanceAttempt(RecoveryQuorum quorum) {
        Map<Integer, Endpoint> current = new TreeMap<>(Map.of(proposer.node(), proposer));
        for (int node : quorum.getPresentNodes()) {
            peers.findPeer(node)
                    .filter(peer -> showsAcceptance(peer.status()))
                    .ifPresent(peer -> current.put(node, peer.endpoint()));
        }
        if (!current.entrySet().containsAll(acceptorsByNode.entrySet()) || !isSufficient(acceptorsByNode, quorum)) {
            acceptorsByNode.clear();
            unconfirmedAcceptors.clear();
            if (!isSufficient(current, quorum)) {
                return false;
            }
            acceptorsByNode.putAll(current);
            acceptedNanos = local.getLoop().nanoTime();
            if (GroupSize.decode(fence.getGroup()) != GroupSize.THREE
                    || GroupSize.decode(fence.getPosition().getGroup()) != GroupSize.THREE) {
                current.values().stream()
                        .filter(acceptor -> !acceptor.equals(proposer))
                        .forEach(acceptor -> {
                            unconfirmedAcceptors.add(acceptor);
                            local.sendStatus(acceptor, PeerStatus.Request.PROBE);
                        });
            }
        }
        return unconfirmedAcceptors.isEmpty();
    }

    private boolean isSufficient(Map<Integer, Endpoint> acceptors, RecoveryQuorum quorum) {
        return acceptors.keySet().containsAll(quorum.getPresentNodes())
                || (local.getLoop().nanoTime() - startNanos >= STRAGGLER_TIMEOUT_NANOS
                        && !quorum.mayLoseEntries()
                        && quorum.isMetBy(acceptors.keySet()));
    }

    private boolean showsAcceptance(PeerStatus status) {
        return status.getFence().equals(fence) && !status.hasGroup();
    }

    void recordStatus(Endpoint sender, PeerStatus status) {
        if (status.hasEchoNanos() && status.getEchoNanos() >= acceptedNanos && showsAcceptance(status)) {
            unconfirmedAcceptors.remove(sender);
        }
    }

    /**
     * Returns when the last acceptor left its group, or started. They share an intact disk with every quorum, so no earlier leader
     * has been confirmed since.
     */
    long findQuorumEndNanos() {
        return peers.listPeers().stream()
                .filter(peer -> acceptorsByNode.containsValue(peer.endpoint()))
                .mapToLong(peer -> peer.receivedNanos() - peer.status().getOutsideGroupNanos())
                .reduce(local.getMembershipEndNanos(), Math::max);
    }

    /** A node that has not accepted gets incarnation 0, which no process has, so the new leader replaces it. */
    Member getMember(int node) {
        return acceptorsByNode.getOrDefault(node, new Endpoint(node, 0)).encode();
    }
}
