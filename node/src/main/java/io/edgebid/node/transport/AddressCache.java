package io.edgebid.node.transport;

import com.google.protobuf.ByteString;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.proto.AddressFileRecord;
import io.edgebid.node.storage.WriteAheadLog;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The last known address of each peer's host, so that no dial depends on a name server once a peer has been reached. A
 * wrong address costs only a failed dial, since a peer is identified by its certificate. Called on the event loop.
 */
final class AddressCache {
    private static final String FILE_NAME = "addresses";

    /** Lets the lookups of a start-up share one write. */
    private static final long SAVE_DELAY_NANOS = 1_000_000_000;

    /** At most one thread per host. A lookup blocks in native code, so a virtual thread would hold its carrier. */
    private static final Executor LOOKUP_THREADS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("name-lookup", /* daemon= */ true));

    /** Resolves a name, and may block. */
    interface Resolver {
        InetAddress resolveHost(String host) throws UnknownHostException;
    }

    private final EventLoop loop;
    private final Resolver resolver;
    private final Consumer<String> warningLog;
    private final Map<String, InetAddress> addresses = new HashMap<>();
    private final Set<String> resolvingHosts = new HashSet<>();
    private final Map<String, List<Consumer<@Nullable InetAddress>>> callbacksByHost = new HashMap<>();
    private Map<String, Integer> portsByNode = Map.of();
    private @Nullable Disk disk;
    private boolean saveScheduled;

    AddressCache(EventLoop loop, Resolver resolver, Consumer<String> warningLog) {
        this.loop = loop;
        this.resolver = resolver;
        this.warningLog = warningLog;
    }

    /** Loads the addresses that {@code newDisk} has, and stores later changes there. */
    void restoreAddresses(Disk newDisk) {
        disk = newDisk;
        try {
            AddressFileRecord record =
                    AddressFileRecord.parseFrom(ByteString.copyFrom(WriteAheadLog.readRecords(newDisk, FILE_NAME)));
            portsByNode = record.getPortsByNodeMap();
            record.getAddressesByHostMap()
                    .forEach((host, literal) ->
                            addresses.compute(host, (_, _) -> NetUtil.createInetAddressFromIpAddressString(literal)));
        } catch (IOException e) {
            loop.execute(() -> warningLog.accept("ignored the stored addresses of peers: " + e.getMessage()));
        }
    }

    /**
     * Passes the last known address of {@code host} to {@code onFound} at once, and refreshes it for the next call.
     * Without one it waits for the lookup, and passes null if that fails.
     */
    void findAddress(String host, Consumer<@Nullable InetAddress> onFound) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            onFound.accept(literal);
            return;
        }
        startLookup(host);
        InetAddress known = addresses.get(host);
        if (known != null) {
            onFound.accept(known);
        } else {
            callbacksByHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(onFound);
        }
    }

    /** Uses the source of a peer's connection until a lookup succeeds: this node may never have dialed that peer. */
    void recordSourceAddress(String host, InetAddress source) {
        if (!addresses.containsKey(host) && NetUtil.createInetAddressFromIpAddressString(host) == null) {
            startLookup(host);
            recordAddress(host, source);
        }
    }

    /** Returns what {@link #storePorts} has stored, also in an earlier process. */
    Map<String, Integer> getStoredPorts() {
        return portsByNode;
    }

    void storePorts(Map<String, Integer> newPortsByNode) {
        if (!newPortsByNode.equals(portsByNode)) {
            portsByNode = newPortsByNode;
            scheduleSave();
        }
    }

    void retainHosts(Set<String> hosts) {
        addresses.keySet().retainAll(hosts);
    }

    private void startLookup(String host) {
        if (resolvingHosts.add(host)) {
            LOOKUP_THREADS.execute(() -> {
                InetAddress address = resolveOrNull(host);
                loop.execute(() -> finishLookup(host, address));
            });
        }
    }

    private @Nullable InetAddress resolveOrNull(String host) {
        try {
            return resolver.resolveHost(host);
        } catch (UnknownHostException _) {
            return null;
        }
    }

    private void finishLookup(String host, @Nullable InetAddress address) {
        resolvingHosts.remove(host);
        if (address != null) {
            recordAddress(host, address);
            return;
        }
        InetAddress known = addresses.get(host);
        warningLog.accept("cannot resolve " + host
                + (known == null ? ", and no earlier address is known" : "; using " + known.getHostAddress()));
        runCallbacks(host, null);
    }

    private void recordAddress(String host, InetAddress address) {
        if (!address.equals(addresses.put(host, address))) {
            scheduleSave();
        }
        runCallbacks(host, address);
    }

    private void scheduleSave() {
        if (!saveScheduled) {
            saveScheduled = true;
            loop.schedule(SAVE_DELAY_NANOS, this::saveAddresses);
        }
    }

    private void runCallbacks(String host, @Nullable InetAddress address) {
        List<Consumer<@Nullable InetAddress>> callbacks = callbacksByHost.remove(host);
        if (callbacks != null) {
            callbacks.forEach(callback -> callback.accept(address));
        }
    }

    private void saveAddresses() {
        saveScheduled = false;
        if (disk == null) {
            return;
        }
        AddressFileRecord.Builder record = AddressFileRecord.newBuilder().putAllPortsByNode(portsByNode);
        addresses.forEach((host, address) -> record.putAddressesByHost(host, address.getHostAddress()));
        try {
            WriteAheadLog.replaceFile(disk, FILE_NAME, List.of(record.build())).close();
        } catch (IOException e) {
            warningLog.accept("cannot store the addresses of peers in " + disk + ": " + e.getMessage());
        }
    }
}
