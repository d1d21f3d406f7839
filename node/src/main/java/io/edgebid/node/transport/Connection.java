package io.edgebid.node.transport;

import io.edgebid.core.model.NodeId;
import io.edgebid.node.tls.PeerTls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One TCP connection, from its TLS handshake to its end. It decides who the sender is and what it may send. */
final class Connection extends ChannelInboundHandlerAdapter implements TlsStream.Listener {
    /**
     * The kernel closes a connection whose data stays unacknowledged this long. Without it, retransmission backoff
     * would keep a healed link silent for as long as it was cut. A paused peer's kernel still acknowledges, until
     * its receive buffer is full.
     */
    static final int ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 1000;

    /** Precedes the handshake of a connection between state stores. No TLS record begins with it. */
    private static final byte STATE_MARKER = 'S';

    private static final int KEEPALIVE_IDLE_SECONDS = 30;
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;

    private final Transport transport;
    private final Channel channel;
    private final SSLEngine engine;
    private final TlsStream stream;
    private final FrameCodec codec = new FrameCodec();
    private final Future<?> handshakeTimeout;
    private final ArrivalClock arrivalClock;
    private final @Nullable PeerLink dialedPeer;
    private @Nullable PeerLink authenticatedPeer;
    private boolean closed;
    private boolean inputStarted;
    private boolean handedOver;

    /** {@code channel} is connected. {@code dialedPeer} is null for an accepted one. */
    Connection(Transport transport, Channel channel, PeerTls tls, @Nullable PeerLink dialedPeer) {
        this.transport = transport;
        this.channel = channel;
        this.dialedPeer = dialedPeer;
        arrivalClock = ArrivalClock.attachClock(channel, transport.getBuffers().getReadBuffer(), transport::readClock);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (channel instanceof EpollSocketChannel socket) {
            socket.config()
                    .setTcpUserTimeout(ACKNOWLEDGEMENT_TIMEOUT_MILLIS)
                    .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS)
                    .setTcpKeepIntvl(1);
        }
        engine = dialedPeer != null && dialedPeer.isForBlobs()
                ? tls.createBlobEngine(channel.alloc())
                : tls.createEngine(channel.alloc(), dialedPeer != null);
        stream = new TlsStream(engine, channel, transport.getBuffers(), this);
        handshakeTimeout = channel.eventLoop()
                .schedule(
                        () -> rejectPeer("handshake timed out after " + HANDSHAKE_TIMEOUT_MILLIS + " ms"),
                        HANDSHAKE_TIMEOUT_MILLIS,
                        TimeUnit.MILLISECONDS);
    }

    void startHandshake() {
        channel.pipeline().addLast(this);
        if (isDialed() && transport.isForStates()) {
            var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {STATE_MARKER}));
        }
        try {
            stream.startHandshake();
        } catch (SSLException e) {
            rejectPeer(PeerTls.describeFailure(e));
        }
    }

    boolean hasLeftHandshake() {
        return authenticatedPeer != null || handedOver;
    }

    boolean isDialed() {
        return dialedPeer != null;
    }

    Channel getChannel() {
        return channel;
    }

    void writeMessages(List<byte[]> messages) {
        try {
            long startNanos = System.nanoTime();
            stream.writeMessages(messages);
            boolean inSite = authenticatedPeer != null && authenticatedPeer.isInSite();
            transport.getSendCounters().recordWrite(messages, inSite, System.nanoTime() - startNanos);
        } catch (SSLException e) {
            rejectPeer(PeerTls.describeFailure(e));
        }
    }

    void close() {
        if (closed) {
            return;
        }
        closed = true;
        handshakeTimeout.cancel(/* mayInterruptIfRunning= */ false);
        stream.close();
        transport.onHandshakeEnded(this);
        if (authenticatedPeer != null) {
            transport.onDisconnected(authenticatedPeer, this);
        } else if (dialedPeer != null) {
            transport.onDialFailed(dialedPeer);
        }
        var _ = channel.close();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
        ByteBuf input = (ByteBuf) message;
        try {
            boolean first = !inputStarted && input.isReadable();
            inputStarted |= first;
            if (first
                    && !isDialed()
                    && transport.hasStateTransport()
                    && input.getByte(input.readerIndex()) == STATE_MARKER) {
                handOver(input.skipBytes(1));
            } else {
                stream.readRecords(input.nioBuffer());
            }
        } finally {
            // During a handshake it is the pacer's copy, and not the transport's unreleasable buffer.
            input.release();
        }
    }

    private void handOver(ByteBuf input) {
        closed = true;
        handedOver = true;
        handshakeTimeout.cancel(/* mayInterruptIfRunning= */ false);
        ReferenceCountUtil.release(engine);
        transport.onHandshakeEnded(this);
        channel.pipeline().remove(this);
        transport.handOverChannel(channel, input);
    }

    /** Ends the event here, since the pipeline's tail ignores it. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

    @Override
    public void onClosedByPeer() {
        close();
    }

    @Override
    public void onPlaintext(ByteBuffer plaintext) {
        while (!closed && authenticatedPeer != null && plaintext.hasRemaining()) {
            FrameCodec.ReceivedFrame received = codec.decodeFrame(plaintext);
            if (received != null) {
                handleFrame(authenticatedPeer, received);
            }
        }
    }

    private void handleFrame(PeerLink sender, FrameCodec.ReceivedFrame received) {
        if (transport.isForStates() != received.frame().hasStateTransfer()) {
            rejectPeer("state transfers have a connection of their own, got "
                    + received.frame().getBodyCase());
        } else if (sender.isInSite()
                || transport.isForStates()
                || received.frame().hasEnvelope()
                || received.frame().hasNodeCall()
                || received.frame().hasBlobTransfer()) {
            transport.onFrameReceived(sender, received, arrivalClock.getArrivalNanos());
        } else {
            rejectPeer("another site may send only envelopes and blobs, got "
                    + received.frame().getBodyCase());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (error instanceof Error) {
            transport.reportFatalError(error);
        } else if (error instanceof IOException && !(error instanceof SSLException)) {
            // A reset or a timeout is routine: every peer of a failed node gets one.
            close();
        } else {
            rejectPeer(PeerTls.describeFailure(error));
        }
    }

    /** Repeats the checks of the handshake, after the directory or the authorities have changed. */
    void closeIfRevoked() {
        if (!closed) {
            var _ = authorizePeer();
        }
    }

    @Override
    public void onHandshakeCompleted() {
        handshakeTimeout.cancel(/* mayInterruptIfRunning= */ false);
        PeerLink peer = authorizePeer();
        if (peer != null) {
            authenticatedPeer = peer;
            if ((transport.isForStates() || !peer.isInSite()) && !peer.isForBlobs() && !transport.hasSharedClock()) {
                arrivalClock.enableTimestamps(channel);
            }
            transport.onHandshakeEnded(this);
            transport.onConnected(peer, this);
        }
    }

    /** Returns null, having closed the connection, if the other end is not an acceptable peer. */
    private @Nullable PeerLink authorizePeer() {
        try {
            NodeId id = PeerTls.readPeerId(engine);
            if (dialedPeer != null && !dialedPeer.getId().equals(id)) {
                throw new CertificateException("expected " + dialedPeer.getId() + ", got the certificate of " + id);
            }
            return transport.authorizePeer(id, engine);
        } catch (SSLException | CertificateException e) {
            rejectPeer(PeerTls.describeFailure(e));
            return null;
        }
    }

    private void rejectPeer(String reason) {
        if (!closed) {
            PeerLink peer = authenticatedPeer != null ? authenticatedPeer : dialedPeer;
            String name = peer == null ? "" : peer.getId() + " at ";
            transport.logWarning("closed the connection with " + name + channel.remoteAddress() + ": " + reason);
            close();
        }
    }
}
