package io.edgebid.node.transport;

import io.edgebid.core.model.NodeId;
import io.edgebid.node.config.PeerEntry;
import io.edgebid.node.platform.Disk;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Where each peer listens. It lives on the loop of the node's transport, and also serves the transport of the state store. */
final class PeerAddresses {
    /** {@code fallbackPort} is the peer's previous port, until it has answered on its new one. */
    record DialAddress(InetSocketAddress address, @Nullable Integer fallbackPort) {}

    private final NodeId self;
    private final NettyEventLoop loop;
    private final AddressCache addressCache;
    private final PortChanges portChanges;
    private Map<NodeId, PeerEntry> entries;

    /** {@code binder} listens on a further port of this node, and blocks. */
    PeerAddresses(
            NodeId self,
            Map<NodeId, PeerEntry> entries,
            NettyEventLoop loop,
            AddressCache.Resolver resolver,
            Consumer<InetSocketAddress> binder,
            Consumer<String> warningLog) {
        this.self = self;
        this.entries = entries;
        this.loop = loop;
        addressCache = new AddressCache(loop, resolver, warningLog);
        portChanges = new PortChanges(self, loop, binder, warningLog);
    }

    void restoreAddresses(Disk disk) {
        addressCache.restoreAddresses(disk);
        portChanges.restorePorts(addressCache.getStoredPorts(), entries);
        loop.execute(this::storePorts);
    }

    void setListenAddress(InetSocketAddress address) {
        portChanges.setListenAddress(address, entries.get(self));
    }

    void replaceEntries(Map<NodeId, PeerEntry> newEntries) {
        portChanges.applyDirectory(entries, newEntries);
        entries = newEntries;
        storePorts();
        addressCache.retainHosts(entries.values().stream()
                .map(entry -> entry.address().getHostString())
                .collect(Collectors.toSet()));
    }

    /** Runs {@code onFound} on {@code callerLoop}, with null if the peer's address is unknown. */
    void findAddress(NodeId peer, NettyEventLoop callerLoop, Consumer<@Nullable DialAddress> onFound) {
        Consumer<@Nullable DialAddress> reply = found -> callerLoop.runOnLoop(() -> onFound.accept(found));
        loop.runOnLoop(() -> {
            PeerEntry entry = entries.get(peer);
            if (entry == null) {
                reply.accept(null);
                return;
            }
            addressCache.findAddress(
                    entry.address().getHostString(),
                    host -> reply.accept(
                            host == null
                                    ? null
                                    : new DialAddress(
                                            new InetSocketAddress(
                                                    host, entry.address().getPort()),
                                            portChanges.findPreviousPort(peer))));
        });
    }

    /** The peer has answered on its new port. Callable from any loop. */
    void confirmPort(NodeId peer) {
        loop.runOnLoop(() -> {
            portChanges.removePreviousPort(peer);
            storePorts();
        });
    }

    /** See {@link AddressCache#recordSourceAddress}. Callable from any loop. */
    void recordSourceAddress(NodeId peer, InetAddress source) {
        loop.runOnLoop(() -> {
            PeerEntry entry = entries.get(peer);
            if (entry != null) {
                addressCache.recordSourceAddress(entry.address().getHostString(), source);
            }
        });
    }

    private void storePorts() {
        addressCache.storePorts(portChanges.describePorts(entries));
    }
}
