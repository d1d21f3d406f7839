package io.edgebid.node.tls;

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
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;

/** One node's credentials, for TLS 1.3 in which both sides present a certificate of the city's authority. */
public final class PeerTls {
    /** The wire format's version, negotiated with ALPN so that it costs no round trip. */
    public static final String PROTOCOL = "edgebid/1";

    private static final Pattern PRIVATE_KEY_PATTERN = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)");

    private final SslContext clientContext;
    private final SslContext serverContext;

    private PeerTls(X509Certificate[] authorities, X509Certificate[] chain, PrivateKey key, SslProvider provider)
            throws SSLException {
        clientContext = buildContext(
                SslContextBuilder.forClient()
                        .keyManager(key, chain)
                        // A peer is identified by its node id, not by a host name: see readPeerId.
                        .endpointIdentificationAlgorithm(null),
                authorities,
                provider);
        serverContext = buildContext(
                SslContextBuilder.forServer(key, chain).clientAuth(ClientAuth.REQUIRE), authorities, provider);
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
        String key = SecretFiles.readSecret(privateKeyFile);
        try {
            X509Certificate[] chain = parseCertificates(certificate);
            PeerTls tls = new PeerTls(parseCertificates(authority), chain, parsePrivateKey(key, chain[0]), provider);
            NodeId certified = tls.authenticateSelf();
            if (!certified.equals(node)) {
                throw new CertificateException("the certificate was issued to " + certified);
            }
            return tls;
        } catch (SSLException | GeneralSecurityException | DecoderException | IllegalArgumentException e) {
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

    private static X509Certificate[] parseCertificates(byte[] pem) throws CertificateException {
        var certificates = CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(pem));
        if (certificates.isEmpty()) {
            throw new CertificateException("a certificate file is empty");
        }
        return certificates.stream().map(X509Certificate.class::cast).toArray(X509Certificate[]::new);
    }

    /** Netty's PEM reader would load the Bouncy Castle provider, which costs start-up time and memory. */
    private static PrivateKey parsePrivateKey(String pem, X509Certificate certificate) throws GeneralSecurityException {
        Matcher matcher = PRIVATE_KEY_PATTERN.matcher(pem);
        if (!matcher.find()) {
            throw new InvalidKeyException("the key must be unencrypted PKCS #8 in PEM format");
        }
        return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
    }

    private static SslContext buildContext(
            SslContextBuilder builder, X509Certificate[] authorities, SslProvider provider) throws SSLException {
        return builder.sslProvider(provider)
                .trustManager(authorities)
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
