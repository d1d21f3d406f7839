package io.edgebid.node.transport;

import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Bounds the connections of a transport whose peers change with its tasks. A closed one is dialed again by the next frame. */
final class ConnectionLimit {
    /** Above the interval at which a store queries each of its targets. */
    private static final long IDLE_TIMEOUT = Timing.fromMillis(30_000);

    private final EventLoop loop;
    private final int maxPeerCount;
    /** The connected peers, least recently used first. */
    private final SequencedMap<PeerLink, Long> useNanosByPeer = new LinkedHashMap<>();

    private boolean checkScheduled;

    ConnectionLimit(EventLoop loop, int maxPeerCount) {
        this.loop = loop;
        this.maxPeerCount = maxPeerCount;
    }

    void recordUse(PeerLink peer) {
        if (peer.isConnected()) {
            useNanosByPeer.putLast(peer, loop.nanoTime());
            closeExcessConnections();
        }
    }

    void recordDisconnection(PeerLink peer) {
        useNanosByPeer.remove(peer);
    }

    private void closeExcessConnections() {
        while (useNanosByPeer.size() > maxPeerCount
                || (!useNanosByPeer.isEmpty()
                        && loop.nanoTime() - useNanosByPeer.firstEntry().getValue() >= IDLE_TIMEOUT)) {
            useNanosByPeer.pollFirstEntry().getKey().listConnections().forEach(Connection::close);
        }
        if (!checkScheduled && !useNanosByPeer.isEmpty()) {
            checkScheduled = true;
            loop.schedule(IDLE_TIMEOUT, () -> {
                checkScheduled = false;
                closeExcessConnections();
            });
        }
    }
}
