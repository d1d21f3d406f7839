package io.edgebid.node.replication;

import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.proto.PeerStatus;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The statuses that other nodes of the site sent within the last second, and what each one's latest message advertises. */
final class StatusTable {
    private static final long STATUS_LIFETIME_NANOS = 1_000_000_000;

    private final EventLoop loop;
    private final Map<Integer, ReceivedStatus> peersByNode = new TreeMap<>();

    private final Map<Integer, AdvertisedFormat> formatsByNode = new TreeMap<>();

    private final Set<Integer> slowNodes = new HashSet<>();

    private final Map<Integer, Endpoint> leavingEndpointsByNode = new TreeMap<>();

    private record AdvertisedFormat(long incarnation, int version) {}

    record ReceivedStatus(Endpoint endpoint, PeerStatus status, long receivedNanos) {}

    StatusTable(EventLoop loop) {
        this.loop = loop;
    }

    /** A node that could not sync a fence in time counts as absent. */
    void recordStatus(Endpoint sender, PeerStatus status) {
        if (status.getDiskFailing() && !status.getHasLeader()) {
            peersByNode.remove(sender.node());
        } else {
            peersByNode.put(sender.node(), new ReceivedStatus(sender, status, loop.nanoTime()));
        }
    }

    void recordFormat(Endpoint sender, int version) {
        formatsByNode.put(sender.node(), new AdvertisedFormat(sender.incarnation(), version));
    }

    void setDiskSlow(int node, boolean slow) {
        if (slow) {
            slowNodes.add(node);
        } else {
            slowNodes.remove(node);
        }
    }

    void markLeaving(Endpoint sender) {
        leavingEndpointsByNode.put(sender.node(), sender);
    }

    boolean isLeaving(Endpoint endpoint) {
        return endpoint.equals(leavingEndpointsByNode.get(endpoint.node()));
    }

    boolean isDiskSlow(int node) {
        return slowNodes.contains(node);
    }

    /** Returns the highest ledger format that this incarnation can apply; 0 unless it sent its node's last message. */
    int getFormatVersion(Endpoint endpoint) {
        AdvertisedFormat format = formatsByNode.get(endpoint.node());
        return format != null && format.incarnation() == endpoint.incarnation() ? format.version() : 0;
    }

    /** Returns whether one of {@code nodes} that this process has heard advertised a format below {@code version} last. */
    boolean hasFormatBelow(List<Integer> nodes, int version) {
        return nodes.stream().map(formatsByNode::get).anyMatch(format -> format != null && format.version() < version);
    }

    void expireStatuses() {
        expireStatuses(loop.nanoTime() - STATUS_LIFETIME_NANOS);
    }

    void expireStatuses(long minReceivedNanos) {
        peersByNode.values().removeIf(peer -> peer.receivedNanos() < minReceivedNanos);
    }

    Optional<ReceivedStatus> findPeer(int node) {
        return Optional.ofNullable(peersByNode.get(node));
    }

    /** Returns the endpoint of {@code node}, with incarnation 0 if it has no status. */
    Endpoint getEndpoint(int node) {
        return findPeer(node).map(ReceivedStatus::endpoint).orElseGet(() -> new Endpoint(node, 0));
    }

    /** Returns the peers in ascending order of node index. */
    Collection<ReceivedStatus> listPeers() {
        return peersByNode.values();
    }

    boolean hasStatus(Predicate<PeerStatus> predicate) {
        return listPeers().stream().map(ReceivedStatus::status).anyMatch(predicate);
    }
}
