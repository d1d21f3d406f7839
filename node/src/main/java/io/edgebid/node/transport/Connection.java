package io.edgebid.node.transport;

import io.edgebid.core.model.NodeId;
import io.edgebid.node.tls.PeerTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One TCP connection, from its TLS handshake to its end. It decides who the sender is and what it may send. */
final class Connection extends ChannelInboundHandlerAdapter {
    /**
     * The kernel closes a connection whose data stays unacknowledged this long. Without it, retransmission backoff
     * would keep a healed link silent for as long as it was cut. A paused peer's kernel still acknowledges, until
     * its receive buffer is full.
     */
    static final int ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 1000;

    private static final int KEEPALIVE_IDLE_SECONDS = 30;
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;

    private final Transport transport;
    private final Channel channel;
    private final SslHandler tlsHandler;
    private final ArrivalClock arrivalClock;
    private final @Nullable Peer dialedPeer;
    private @Nullable Peer authenticatedPeer;
    private boolean closed;

    /** Starts the handshake on a connected {@code channel}. {@code dialedPeer} is null for an accepted one. */
    Connection(Transport transport, Channel channel, PeerTls tls, @Nullable Peer dialedPeer) {
        this.transport = transport;
        this.channel = channel;
        this.dialedPeer = dialedPeer;
        arrivalClock = new ArrivalClock(channel, transport::readClock);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (channel instanceof EpollSocketChannel socket) {
            socket.config()
                    .setTcpUserTimeout(ACKNOWLEDGEMENT_TIMEOUT_MILLIS)
                    .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS)
                    .setTcpKeepIntvl(1);
        }
        tlsHandler = dialedPeer != null && dialedPeer.isForBlobs()
                ? tls.createBlobHandler(channel.alloc())
                : tls.createHandler(channel.alloc(), dialedPeer != null);
        tlsHandler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
        channel.pipeline().addLast(tlsHandler, new FrameCodec(), this);
    }

    boolean isDialed() {
        return dialedPeer != null;
    }

    Channel getChannel() {
        return channel;
    }

    void writeMessages(ByteBuf messages) {
        var _ = channel.writeAndFlush(messages, channel.voidPromise());
    }

    void close() {
        if (closed) {
            return;
        }
        closed = true;
        transport.onHandshakeEnded(this);
        if (authenticatedPeer != null) {
            transport.onDisconnected(authenticatedPeer, this);
        } else if (dialedPeer != null) {
            transport.onDialFailed(dialedPeer);
        }
        var _ = channel.close();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (closed || !(event instanceof SslHandshakeCompletionEvent completion)) {
            return;
        }
        if (completion.isSuccess()) {
            authenticatePeer();
        } else {
            exceptionCaught(context, completion.cause());
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Peer sender = authenticatedPeer;
        if (closed || sender == null) {
            return;
        }
        FrameCodec.ReceivedFrame received = (FrameCodec.ReceivedFrame) message;
        if (sender.isInSite()
                || received.frame().hasEnvelope()
                || received.frame().hasBlobTransfer()) {
            transport.onFrameReceived(sender.getId(), received, arrivalClock.getArrivalNanos());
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

    private void authenticatePeer() {
        Peer peer = authorizePeer();
        if (peer != null) {
            authenticatedPeer = peer;
            if (!peer.isInSite() && !peer.isForBlobs() && !transport.hasSharedClock()) {
                arrivalClock.enableTimestamps(channel);
            }
            transport.onHandshakeEnded(this);
            transport.onConnected(peer, this);
        }
    }

    /** Returns null, having closed the connection, if the other end is not an acceptable peer. */
    private @Nullable Peer authorizePeer() {
        try {
            NodeId id = PeerTls.readPeerId(tlsHandler);
            if (dialedPeer != null && !dialedPeer.getId().equals(id)) {
                throw new CertificateException("expected " + dialedPeer.getId() + ", got the certificate of " + id);
            }
            return transport.authorizePeer(id, tlsHandler);
        } catch (SSLException | CertificateException e) {
            rejectPeer(PeerTls.describeFailure(e));
            return null;
        }
    }

    private void rejectPeer(String reason) {
        if (!closed) {
            Peer peer = authenticatedPeer != null ? authenticatedPeer : dialedPeer;
            String name = peer == null ? "" : peer.getId() + " at ";
            transport.logWarning("closed the connection with " + name + channel.remoteAddress() + ": " + reason);
            close();
        }
    }
}
