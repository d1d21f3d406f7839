package io.edgebid.node.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.core.model.NodeId;
import io.edgebid.node.config.SecretFiles;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;

/** One node's credentials, for TLS 1.3 in which both sides present a certificate of the city's authority. */
public final class PeerTls {
    /** The wire format's version, negotiated with ALPN so that it costs no round trip. */
    public static final String PROTOCOL = "edgebid/1";

    private final SslContext clientContext;
    private final SslContext serverContext;

    private PeerTls(byte[] authority, byte[] certificate, byte[] key, SslProvider provider) throws SSLException {
        clientContext = buildContext(
                SslContextBuilder.forClient()
                        .keyManager(new ByteArrayInputStream(certificate), new ByteArrayInputStream(key))
                        // A peer is identified by its node id, not by a host name: see readPeerId.
                        .endpointIdentificationAlgorithm(null),
                authority,
                provider);
        serverContext = buildContext(
                SslContextBuilder.forServer(new ByteArrayInputStream(certificate), new ByteArrayInputStream(key))
                        .clientAuth(ClientAuth.REQUIRE),
                authority,
                provider);
    }

    /**
     * Loads PEM files, for BoringSSL where its native library is available and for the JDK's TLS otherwise.
     *
     * @throws IllegalArgumentException if a peer would not accept these credentials as those of {@code node}
     */
    public static PeerTls load(NodeId node, Path authorityFile, Path certificateFile, Path privateKeyFile)
            throws IOException {
        return load(node, authorityFile, certificateFile, privateKeyFile, SslContext.defaultServerProvider());
    }

    static PeerTls load(
            NodeId node, Path authorityFile, Path certificateFile, Path privateKeyFile, SslProvider provider)
            throws IOException {
        byte[] authority = Files.readAllBytes(authorityFile);
        byte[] certificate = Files.readAllBytes(certificateFile);
        byte[] key = SecretFiles.readSecret(privateKeyFile).getBytes(UTF_8);
        try {
            PeerTls tls = new PeerTls(authority, certificate, key, provider);
            NodeId certified = tls.authenticateSelf();
            if (!certified.equals(node)) {
                throw new CertificateException("the certificate was issued to " + certified);
            }
            return tls;
        } catch (SSLException | CertificateException | DecoderException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "certificate " + certificateFile + ", key " + privateKeyFile + " and authority " + authorityFile
                            + " are not valid credentials of " + node + ": " + describeFailure(e),
                    e);
        }
    }

    public SslHandler createHandler(ByteBufAllocator allocator, boolean client) {
        return (client ? clientContext : serverContext).newHandler(allocator);
    }

    /** Returns the node at the other end of a completed handshake, provided that it speaks {@link #PROTOCOL}. */
    public static NodeId readPeerId(SslHandler handler) throws SSLException, CertificateException {
        NodeId peer = CertificateIdentity.readNodeId(
                (X509Certificate) handler.engine().getSession().getPeerCertificates()[0]);
        if (!PROTOCOL.equals(handler.applicationProtocol())) {
            throw new SSLException(peer + " does not support protocol version " + PROTOCOL);
        }
        return peer;
    }

    /** Returns the message of the root cause, since the outer ones say only that a handshake failed. */
    public static String describeFailure(Throwable error) {
        Throwable cause = error.getCause();
        if (cause != null) {
            return describeFailure(cause);
        }
        String message = error.getMessage();
        return message == null ? error.toString() : message;
    }

    private static SslContext buildContext(SslContextBuilder builder, byte[] authority, SslProvider provider)
            throws SSLException {
        return builder.sslProvider(provider)
                .trustManager(new ByteArrayInputStream(authority))
                .protocols("TLSv1.3")
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        PROTOCOL))
                // The key store exists only in memory, where PKCS12's key derivation would protect nothing.
                .keyStoreType("JKS")
                .option(OpenSslContextOption.USE_TASKS, false)
                .build();
    }

    /** Runs a handshake in memory, so that a wrong key, authority or validity period fails at start-up. */
    private NodeId authenticateSelf() throws SSLException, CertificateException {
        SslHandler clientHandler = createHandler(ByteBufAllocator.DEFAULT, true);
        EmbeddedChannel server = new EmbeddedChannel(createHandler(ByteBufAllocator.DEFAULT, false));
        EmbeddedChannel client = new EmbeddedChannel(clientHandler);
        // On an overloaded host the handshake timeouts must not fire.
        server.freezeTime();
        client.freezeTime();
        try {
            while (!client.outboundMessages().isEmpty()) {
                transferMessages(client, server);
                transferMessages(server, client);
            }
            return readPeerId(clientHandler);
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void transferMessages(EmbeddedChannel source, EmbeddedChannel target) {
        while (!source.outboundMessages().isEmpty()) {
            target.writeInbound(source.outboundMessages().remove());
        }
    }
}
