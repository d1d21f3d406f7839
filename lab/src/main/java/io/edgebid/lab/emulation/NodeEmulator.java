package io.edgebid.lab.emulation;

import io.edgebid.core.model.NodeId;
import io.edgebid.node.config.NodeConfig;
import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.executor.SimulatedExecutor;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.Network;
import io.edgebid.node.transport.LinkInterceptor;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Applies the links, the {@link SiteHardware} and the current faults to one real node. */
public final class NodeEmulator implements EmulatedDisk.Environment {
    private final ResolvedConfig config;
    private final NodeId id;

    private final boolean singleHost;
    private final EmulationFiles files;
    private final SiteHardware hardware;
    private final LongSupplier clock;
    /** Shared by the node's networks. */
    private @Nullable Backlog backlog;

    /** {@code clock} gives Unix time in nanoseconds, on any thread. */
    public NodeEmulator(ResolvedConfig config, NodeConfig.Emulation emulation, LongSupplier clock) throws IOException {
        this.config = config;
        this.id = config.settings().id();

        this.singleHost = emulation.sharedClock();
        this.files = new EmulationFiles(config.resolvePath(emulation.directory()));
        this.hardware = files.readHardware(id.site());
        this.clock = clock;
    }

    /** A shared clock would hide the real link's queue, which the state store must see. */
    public LinkInterceptor createInterceptor(EventLoop loop, boolean forStates) {
        long networkDelayNanos = files.readNetworkDelayNanos();
        String ownHost = getHost(id);
        return new LinkEmulator(
                id,
                loop,
                files,
                singleHost && !forStates,
                sender -> networkDelayNanos == 0 || Objects.equals(ownHost, getHost(sender)) ? 0 : networkDelayNanos);
    }

    private @Nullable String getHost(NodeId node) {
        var peer = config.peers().get(node);
        return peer == null ? null : peer.address().getHostString();
    }

    public Disk wrapDisk(Disk disk) {
        return new EmulatedDisk(disk, hardware.disk(), this, new Random());
    }

    /** On a single host the site's nodes share their queue in memory, and otherwise through its peer ports. */
    public Network wrapNetwork(Network network, EventLoop loop) throws IOException {
        Double bandwidthMbps = hardware.bandwidthMbps();
        if (bandwidthMbps == null) {
            return network;
        }
        if (backlog == null) {
            backlog = singleHost
                    ? files.openUplinkBacklog(id.site())
                    : new ReplicatedBacklog(
                            DatagramChannel.open().bind(config.peerListenAddress()), listSitePeers(), clock);
        }
        return new ShapedNetwork(network, id.site(), new Uplink(bandwidthMbps, backlog), loop, clock);
    }

    public void applyPrefillRates(SimulatedExecutor executor) {
        hardware.applyPrefillRates(executor, config.settings().directory().listMachines(id));
    }

    @Override
    public long getNowNanos() {
        return clock.getAsLong();
    }

    @Override
    public void sleepNanos(long durationNanos) throws InterruptedIOException {
        try {
            Thread.sleep(Duration.ofNanos(durationNanos));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("an emulated sync was interrupted");
        }
    }

    @Override
    public Slowdown getSlowdown() {
        return files.getCurrentFaults().getSlowdown(id);
    }

    private List<InetSocketAddress> listSitePeers() {
        return config.peers().entrySet().stream()
                .filter(peer ->
                        peer.getKey().site().equals(id.site()) && !peer.getKey().equals(id))
                .map(peer -> peer.getValue().address())
                .toList();
    }
}
