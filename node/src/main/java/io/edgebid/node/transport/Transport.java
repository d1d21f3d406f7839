package io.edgebid.node.transport;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.config.PeerEntry;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.FrameReceiver;
import io.edgebid.node.platform.Network;
import io.edgebid.node.tls.PeerTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The real {@link Network}: one mutually authenticated TLS connection per pair of nodes, used in both directions. Blobs
 * get a second one when the first is sent, so that no other frame waits behind them. The state store has a transport
 * of its own, on its own thread, which shares this one's port.
 */
public final class Transport implements Network {
    private static final int MAX_INCOMING_HANDSHAKE_COUNT = 1024;
    // Both are shorter than the kernel's first SYN retransmission (1 s), so that a healed link is found sooner.
    private static final int IN_SITE_CONNECT_TIMEOUT_MILLIS = 150;
    private static final int CROSS_SITE_CONNECT_TIMEOUT_MILLIS = 500;

    /** Spreads the handshakes that follow the revocation of many certificates at once. */
    private static final long REVOCATION_INTERVAL_NANOS = 10_000_000;

    private final NodeId self;

    private final NettyEventLoop loop;

    private final LinkInterceptor interceptor;
    private final SendCounters sendCounters;
    private final Consumer<String> warningLog;
    private final DialScheduler dialScheduler;
    private final DialScheduler blobDialScheduler;
    private final PeerAddresses addresses;
    /** Set in the state store's transport, and only there. */
    private final @Nullable ConnectionLimit connectionLimit;

    private final HandshakePacer handshakePacer = new HandshakePacer();
    private final TlsStream.Buffers buffers = new TlsStream.Buffers();
    private final Map<NodeId, PeerLink> peers = new HashMap<>();
    private final Map<NodeId, PeerLink> blobPeers = new HashMap<>();
    private final Queue<PeerLink> unflushedPeers = new ArrayDeque<>();
    private final SequencedSet<Connection> incomingHandshakes = new LinkedHashSet<>();
    private Map<NodeId, PeerEntry> entries;
    private PeerTls tls;
    private Directory directory = new Directory(List.of());
    private Collection<NodeId> keptNodes = List.of();
    private @Nullable Transport stateTransport;
    private FrameReceiver receiver = (_, _, _) -> {};

    public Transport(
            NodeId self,
            Map<NodeId, PeerEntry> entries,
            NettyEventLoop loop,
            PeerTls tls,
            LinkInterceptor interceptor,
            Consumer<String> warningLog) {
        this(self, entries, loop, tls, interceptor, warningLog, InetAddress::getByName);
    }

    Transport(
            NodeId self,
            Map<NodeId, PeerEntry> entries,
            NettyEventLoop loop,
            PeerTls tls,
            LinkInterceptor interceptor,
            Consumer<String> warningLog,
            AddressCache.Resolver resolver) {
        this.self = self;
        this.entries = entries;
        this.loop = loop;
        this.tls = tls;
        this.interceptor = interceptor;
        this.warningLog = warningLog;
        dialScheduler = new DialScheduler(loop, this::dialPeer);
        blobDialScheduler = new DialScheduler(loop, this::dialPeer);
        addresses = new PeerAddresses(
                self,
                entries,
                loop,
                resolver,
                address -> bindPort(address).config().setAutoRead(true),
                warningLog);
        connectionLimit = null;
        sendCounters = new SendCounters();
    }

    private Transport(
            Transport nodeTransport,
            NettyEventLoop loop,
            LinkInterceptor interceptor,
            Consumer<String> warningLog,
            int maxPeerCount) {
        this.self = nodeTransport.self;
        this.entries = nodeTransport.entries;
        this.loop = loop;
        this.tls = nodeTransport.tls;
        this.interceptor = interceptor;
        this.warningLog = warningLog;
        dialScheduler = new DialScheduler(loop, this::dialPeer);
        blobDialScheduler = dialScheduler;
        addresses = nodeTransport.addresses;
        connectionLimit = new ConnectionLimit(loop, maxPeerCount);
        sendCounters = nodeTransport.sendCounters;
        directory = nodeTransport.directory;
    }

    /**
     * Returns the network of this node's state store, which carries only {@code state_transfer}. Its handshakes and
     * frames run on {@code stateLoop}, as do the other arguments. Called once, before any connection exists.
     *
     * @param maxPeerCount beyond this, the connection that was used least recently is closed
     */
    public Network createStateNetwork(
            NettyEventLoop stateLoop,
            LinkInterceptor stateInterceptor,
            Consumer<String> stateWarningLog,
            int maxPeerCount,
            FrameReceiver stateReceiver) {
        stateTransport = new Transport(this, stateLoop, stateInterceptor, stateWarningLog, maxPeerCount);
        stateTransport.receiver = stateReceiver;
        return stateTransport;
    }

    /**
     * Also accepts the nodes that other sites have appended to their lists in {@code newDirectory}. Their addresses are
     * unknown, so they are reached only over the connections that they open. Called before {@link #reconfigure}.
     */
    public void acceptAppendedNodes(Directory newDirectory) {
        directory = newDirectory;
        updateStateTransport(states -> states.acceptAppendedNodes(newDirectory));
    }

    /** Keeps the peers' last known addresses and ports on {@code disk}, across restarts. Called before any connection exists. */
    public void restoreAddresses(Disk disk) {
        addresses.restoreAddresses(disk);
    }

    /**
     * Binds {@code address} as {@link NettyEventLoop#bindListener} does. Called before any other method.
     *
     * @param frameReceiver gets each frame with the node that its connection's certificate names
     */
    public Channel bindListener(InetSocketAddress address, FrameReceiver frameReceiver) {
        receiver = frameReceiver;
        Channel listener = bindPort(address);
        addresses.setListenAddress((InetSocketAddress) listener.localAddress());
        return listener;
    }

    private Channel bindPort(InetSocketAddress address) {
        Channel listener = loop.bindListener(address, this::acceptChannel);
        // One accept per pass of the event loop bounds the handshake work that a frame can wait behind.
        listener.config().setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(1));
        return listener;
    }

    private void acceptChannel(Channel channel) {
        if (incomingHandshakes.size() == MAX_INCOMING_HANDSHAKE_COUNT) {
            incomingHandshakes.getFirst().close();
        }
        Connection connection = new Connection(this, channel, tls, null);
        incomingHandshakes.add(connection);
        connection.startHandshake();
        handshakePacer.paceHandshake(channel, connection::hasLeftHandshake);
    }

    @Override
    public void send(NodeId destination, Frame frame) {
        sendDelayed(destination, frame, 0);
    }

    @Override
    public void sendDelayed(NodeId destination, Frame frame, long delayNanos) {
        PeerLink peer = findPeer(destination, frame.hasBlobTransfer());
        if (peer != null && peer.isForBlobs() && !peer.isConnected() && isAppended(destination)) {
            // This is a request. The node opens a connection for the chunks with which it replies.
            peer = findPeer(destination, /* forBlobs= */ false);
        }
        if (peer == null) {
            // Another site can name a node that this site's copy of the directory lacks.
            logWarning("dropped a frame to " + destination + ", which is not a peer in the directory");
        } else if (frame.getSerializedSize() > FrameLimits.MAX_FRAME_BYTES) {
            logWarning("dropped a " + frame.getBodyCase() + " frame to " + destination + ": it must be at most "
                    + FrameLimits.MAX_FRAME_BYTES + " bytes, got " + frame.getSerializedSize());
        } else if (interceptor.canSend(destination)) {
            queueFrame(peer, frame, hasSharedClock() ? System.nanoTime() : delayNanos - loop.nanoTime());
        }
    }

    /** Also keeps the nodes of this site, so that an election does not wait for a handshake between followers. */
    @Override
    public void keepConnected(Collection<NodeId> nodes) {
        keptNodes = nodes;
        Set<PeerLink> previous = dialScheduler.getKeptPeers();
        Stream<NodeId> siteNodes =
                entries.keySet().stream().filter(id -> id.site().equals(self.site()));
        dialScheduler.setKeptPeers(Stream.concat(siteNodes, nodes.stream().filter(entries::containsKey))
                .map(id -> findPeer(id, /* forBlobs= */ false))
                .filter(Objects::nonNull)
                .toList());
        previous.stream()
                .filter(peer -> !dialScheduler.getKeptPeers().contains(peer))
                .forEach(this::closeIfUnused);
    }

    /**
     * Otherwise each change of leader would add connections, until every voter had one to every other. A peer that still keeps
     * this node dials again, and that connection stays.
     */
    private void closeIfUnused(PeerLink peer) {
        long releaseNanos = loop.nanoTime();
        loop.schedule(Timing.OUTAGE_TIMEOUT, () -> {
            if (dialScheduler.getKeptPeers().contains(peer)) {
                return;
            }
            if (peer.hasSentSince(releaseNanos)) {
                closeIfUnused(peer);
            } else {
                peer.listConnections().stream().filter(Connection::isDialed).forEach(Connection::close);
            }
        });
    }

    /** Uses a new directory and new credentials, and closes only the connections that they would not admit. */
    public void reconfigure(Map<NodeId, PeerEntry> newEntries, PeerTls newTls) {
        addresses.replaceEntries(newEntries);
        replaceCredentials(newEntries, newTls);
        keepConnected(keptNodes);
        updateStateTransport(states -> states.replaceCredentials(newEntries, newTls));
    }

    private void updateStateTransport(Consumer<Transport> update) {
        Transport states = stateTransport;
        if (states != null) {
            states.loop.execute(() -> update.accept(states));
        }
    }

    private void replaceCredentials(Map<NodeId, PeerEntry> newEntries, PeerTls newTls) {
        entries = newEntries;
        tls = newTls;
        long delayNanos = 0;
        for (PeerLink peer : Stream.concat(peers.values().stream(), blobPeers.values().stream())
                .toList()) {
            for (Connection connection : peer.listConnections()) {
                loop.schedule(delayNanos, connection::closeIfRevoked);
                delayNanos += REVOCATION_INTERVAL_NANOS;
            }
        }
        peers.keySet().removeIf(id -> !isAccepted(id));
        blobPeers.keySet().removeIf(id -> !isAccepted(id));
    }

    /** Callable from any thread. */
    public ConnectionStatus getConnectionStatus() {
        Collection<PeerLink> keptPeers = dialScheduler.getKeptPeers();
        return new ConnectionStatus(keptPeers.size(), (int)
                keptPeers.stream().filter(PeerLink::isConnected).count());
    }

    /** Returns null for this node itself and for one that the directory does not admit. */
    @Nullable
    PeerLink findPeer(NodeId id, boolean forBlobs) {
        Map<NodeId, PeerLink> table = forBlobs ? blobPeers : peers;
        PeerLink peer = table.get(id);
        if (peer == null && !id.equals(self) && isAccepted(id)) {
            peer = new PeerLink(self, id, loop, forBlobs, forBlobs || isForStates());
            table.put(id, peer);
        }
        return peer;
    }

    /** Returns the peer that a completed handshake names, if the current directory and authorities admit it. */
    PeerLink authorizePeer(NodeId id, SSLEngine handshake) throws SSLException, CertificateException {
        PeerLink peer = findPeer(id, PeerTls.isForBlobs(handshake));
        if (peer == null) {
            throw new CertificateException(id + " is not a peer in the directory");
        }
        PeerEntry entry = entries.get(id);
        tls.checkNotRevoked(handshake, entry == null ? 0 : entry.minCertificateGeneration());
        return peer;
    }

    private boolean isAccepted(NodeId id) {
        return entries.containsKey(id) || isAppended(id);
    }

    private boolean isAppended(NodeId id) {
        return !id.site().equals(self.site())
                && directory.getSiteOrAbsent(id.site()).isAppendedIndex(id.index());
    }

    boolean isForStates() {
        return connectionLimit != null;
    }

    boolean hasStateTransport() {
        return stateTransport != null;
    }

    /** Passes an accepted socket, and the {@code input} that it has had, to the state store's transport. */
    void handOverChannel(Channel channel, ByteBuf input) {
        Transport states = Objects.requireNonNull(stateTransport);
        ChannelHandoff.moveChannel(channel, input, states.loop, states::acceptChannel);
    }

    void onFrameReceived(PeerLink peer, FrameCodec.ReceivedFrame received, long socketNanos) {
        NodeId sender = peer.getId();
        recordUse(peer);
        // When it would have arrived if the sender had written it at once.
        long arrivalNanos = socketNanos - Timing.subtractDrift(received.getQueueingNanos());
        loop.runTask(
                () -> interceptor.deliverFrame(sender, received.frame(), received.sentNanos(), arrivalNanos, receiver));
    }

    public SendCounters getSendCounters() {
        return sendCounters;
    }

    TlsStream.Buffers getBuffers() {
        return buffers;
    }

    long readClock() {
        return loop.nanoTime();
    }

    boolean hasSharedClock() {
        return interceptor.hasSharedClock();
    }

    void onHandshakeEnded(Connection connection) {
        incomingHandshakes.remove(connection);
    }

    void onConnected(PeerLink peer, Connection connection) {
        peer.addConnection(connection);
        recordUse(peer);
        if (connection.isDialed()) {
            getDialScheduler(peer).onDialEnded(peer);
        } else if (connection.getChannel().remoteAddress() instanceof InetSocketAddress source) {
            addresses.recordSourceAddress(peer.getId(), source.getAddress());
        }
    }

    void onDisconnected(PeerLink peer, Connection connection) {
        peer.removeConnection(connection);
        getDialScheduler(peer).onDisconnected(peer);
        if (connectionLimit != null && !peer.isConnected()) {
            connectionLimit.recordDisconnection(peer);
        }
        // A connection for blobs says nothing about the other one.
        if (!peer.isConnected() && peer.equals(peers.get(peer.getId()))) {
            loop.runTask(() -> receiver.handleDisconnection(peer.getId()));
        }
    }

    void onDialFailed(PeerLink peer) {
        if (!peer.isConnected()) {
            peer.discardFrames();
            if (!peer.isForBlobs()) {
                loop.runTask(() -> receiver.handleDialFailure(peer.getId()));
            }
        }
        getDialScheduler(peer).onDialEnded(peer);
    }

    void logWarning(String message) {
        warningLog.accept(message);
    }

    void reportFatalError(Throwable error) {
        loop.reportFatalError(error);
    }

    /** All frames that one pass of the event loop sends to a peer share a TLS record and a system call. */
    private void queueFrame(PeerLink peer, Frame frame, long sentNanos) {
        boolean hadQueuedFrames = peer.hasQueuedFrames();
        peer.queueFrame(frame, sentNanos);
        recordUse(peer);
        if (hadQueuedFrames) {
            return;
        }
        if (!peer.isConnected()) {
            getDialScheduler(peer).requestDial(peer);
            return;
        }
        if (unflushedPeers.isEmpty()) {
            loop.execute(this::flushPeers);
        }
        unflushedPeers.add(peer);
    }

    private void recordUse(PeerLink peer) {
        if (connectionLimit != null) {
            connectionLimit.recordUse(peer);
        }
    }

    private DialScheduler getDialScheduler(PeerLink peer) {
        return peer.isForBlobs() ? blobDialScheduler : dialScheduler;
    }

    private void flushPeers() {
        while (!unflushedPeers.isEmpty()) {
            unflushedPeers.remove().flushFrames();
        }
    }

    private void dialPeer(PeerLink peer) {
        // A loop that shuts down closes every connection, which would otherwise be dialed again.
        if (loop.isClosed()) {
            return;
        }

        addresses.findAddress(peer.getId(), loop, found -> {
            if (found == null) {
                onDialFailed(peer);
            } else {
                connectSocket(peer, found.address(), found.fallbackPort());
            }
        });
    }

    private void connectSocket(PeerLink peer, InetSocketAddress address, @Nullable Integer fallbackPort) {
        int timeoutMillis = peer.isInSite() ? IN_SITE_CONNECT_TIMEOUT_MILLIS : CROSS_SITE_CONNECT_TIMEOUT_MILLIS;
        // The TLS engine is created only once connected, which keeps retries to a dead node cheap.
        ChannelFuture connecting = loop.createBootstrap()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMillis)
                .disableResolver()
                .handler(new ChannelInboundHandlerAdapter())
                .connect(address);
        var _ = connecting.addListener(_ -> loop.runTask(() -> {
            if (connecting.channel().isActive()) {
                if (fallbackPort != null) {
                    addresses.confirmPort(peer.getId());
                }
                getDialScheduler(peer).onHandshakeStarted(peer);
                new Connection(this, connecting.channel(), tls, peer).startHandshake();
            } else if (fallbackPort != null && !loop.isClosed()) {
                connectSocket(peer, new InetSocketAddress(address.getAddress(), fallbackPort), null);
            } else {
                onDialFailed(peer);
            }
        }));
    }
}
