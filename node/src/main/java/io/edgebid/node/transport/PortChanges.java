package io.edgebid.node.transport;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.core.model.NodeId;
import io.edgebid.node.config.PeerEntry;
import io.edgebid.node.platform.EventLoop;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps running nodes reachable when the directory changes their ports. Each loads the change at another time, so a node
 * listens on its old and its new port, and dials a peer's old port if the new one does not answer. The old port is
 * stored, since the node may restart before that peer has loaded the change.
 */
final class PortChanges {
    private final NodeId self;
    private final EventLoop loop;
    private final Consumer<InetSocketAddress> binder;
    private final Consumer<String> warningLog;
    private final Map<NodeId, Integer> previousPorts = new HashMap<>();
    private final Set<Integer> boundPorts = new HashSet<>();
    /** Null if something forwards the directory's port to this node. */
    private @Nullable InetSocketAddress listenAddress;

    /** {@code binder} blocks. */
    PortChanges(NodeId self, EventLoop loop, Consumer<InetSocketAddress> binder, Consumer<String> warningLog) {
        this.self = self;
        this.loop = loop;
        this.binder = binder;
        this.warningLog = warningLog;
    }

    void setListenAddress(InetSocketAddress address, @Nullable PeerEntry ownEntry) {
        boundPorts.add(address.getPort());
        listenAddress = ownEntry == null || ownEntry.address().getPort() == address.getPort() ? address : null;
    }

    void applyDirectory(Map<NodeId, PeerEntry> oldEntries, Map<NodeId, PeerEntry> newEntries) {
        previousPorts.keySet().retainAll(newEntries.keySet());
        newEntries.forEach((id, entry) -> {
            int port = entry.address().getPort();
            int oldPort = oldEntries.getOrDefault(id, entry).address().getPort();
            if (id.equals(self)) {
                bindPort(port);
            } else if (oldPort != port) {
                previousPorts.putIfAbsent(id, oldPort);
            }
        });
    }

    /** Takes the result of an earlier process's {@link #describePorts}. */
    void restorePorts(Map<String, Integer> portsByNode, Map<NodeId, PeerEntry> entries) {
        entries.forEach((id, entry) -> {
            Integer storedPort = portsByNode.get(id.toString());
            if (storedPort != null && storedPort != entry.address().getPort() && !id.equals(self)) {
                previousPorts.put(id, storedPort);
            }
        });
    }

    /** Returns the port on which each node is known to listen, by its name. */
    Map<String, Integer> describePorts(Map<NodeId, PeerEntry> entries) {
        Map<String, Integer> portsByNode = new HashMap<>();
        entries.forEach((id, entry) -> portsByNode.put(
                id.toString(), previousPorts.getOrDefault(id, entry.address().getPort())));
        return portsByNode;
    }

    @Nullable
    Integer findPreviousPort(NodeId id) {
        return previousPorts.get(id);
    }

    /** Called once the peer has answered on its new port. */
    void removePreviousPort(NodeId id) {
        previousPorts.remove(id);
    }

    private void bindPort(int port) {
        if (listenAddress == null || !boundPorts.add(port)) {
            return;
        }
        InetSocketAddress address = new InetSocketAddress(listenAddress.getAddress(), port);
        loop.executeInBackground(
                () -> {
                    try {
                        binder.accept(address);
                        return "";
                    } catch (InvalidInputException e) {
                        return String.valueOf(e.getMessage());
                    }
                },
                error -> {
                    if (!error.isEmpty()) {
                        boundPorts.remove(port);
                        warningLog.accept("the directory gives this node a new port, but it " + error);
                    }
                });
    }
}
