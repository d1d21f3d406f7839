package io.edgebid.node.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.CertificateIdentity;
import io.edgebid.api.Revocations;
import io.edgebid.core.model.NodeId;
import io.edgebid.node.config.SecretFiles;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** One node's credentials, for TLS 1.3 in which both sides present a certificate of the city's authority. */
public final class PeerTls {
    /** The wire format's version, negotiated with ALPN so that it costs no round trip. */
    public static final String PROTOCOL = "edgebid/2";

    /** The same format, on a second connection that carries only blobs. */
    public static final String BLOB_PROTOCOL = "edgebid-blobs/1";

    private final X509Certificate[] authorities;
    private final Revocations revocations;
    private final X509Certificate[] chain;
    private final PrivateKey key;
    private final SslProvider provider;
    private final Instant expiry;

    private final SslContext clientContext;
    private final SslContext serverContext;
    private @Nullable SslContext apiContext;
    private @Nullable SslContext blobClientContext;

    private PeerTls(
            X509Certificate[] authorities,
            Revocations revocations,
            X509Certificate[] chain,
            PrivateKey key,
            SslProvider provider)
            throws SSLException {
        this.authorities = authorities;
        this.revocations = revocations;
        this.chain = chain;
        this.key = key;
        this.provider = provider;
        clientContext = buildClientContext(PROTOCOL);
        expiry = Stream.concat(Stream.of(chain), findAuthority(chain).stream())
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
        serverContext = buildPeerContext(
                SslContextBuilder.forServer(key, chain).clientAuth(ClientAuth.REQUIRE), PROTOCOL, BLOB_PROTOCOL);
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
            X509Certificate[] chain = Certificates.parseCertificates(certificate);
            PeerTls tls = new PeerTls(
                    Certificates.parseCertificates(authority),
                    Revocations.parse(new String(authority, UTF_8)),
                    chain,
                    Certificates.parsePrivateKey(key, chain[0]),
                    provider);
            if (tls.hasExpired()) {
                throw new CertificateException(
                        "the certificate expired at " + tls.getExpiry() + "; renew it with 'edgebid city rotate'");
            }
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

    public SSLEngine createEngine(ByteBufAllocator allocator, boolean client) {
        return (client ? clientContext : serverContext).newEngine(allocator);
    }

    /** Returns the dialing side of a connection for blobs. */
    public SSLEngine createBlobEngine(ByteBufAllocator allocator) {
        // Lazy, since most nodes never need it.
        if (blobClientContext == null) {
            try {
                blobClientContext = buildClientContext(BLOB_PROTOCOL);
            } catch (SSLException e) {
                throw new UncheckedIOException(e);
            }
        }
        return blobClientContext.newEngine(allocator);
    }

    /** Returns the server side of an API connection, whose client presents a token instead of a certificate. */
    public SslHandler createApiHandler(ByteBufAllocator allocator) {
        // Lazy, since an API on loopback never needs it.
        if (apiContext == null) {
            try {
                apiContext = buildContext(
                        SslContextBuilder.forServer(key, chain),
                        ApplicationProtocolNames.HTTP_2,
                        ApplicationProtocolNames.HTTP_1_1);
            } catch (SSLException e) {
                throw new UncheckedIOException(e);
            }
        }
        return apiContext.newHandler(allocator);
    }

    /** Returns when this node's certificate expires, or its authority's if that is earlier. */
    public Instant getExpiry() {
        return expiry;
    }

    public boolean hasExpired() {
        return getExpiry().isBefore(Instant.now());
    }

    /** Returns the {@link CityIds ids} of the trusted authorities. */
    public List<String> listCityIds() {
        return Stream.of(authorities).map(CityIds::readId).distinct().toList();
    }

    /** Checks the peer of a handshake, which may have completed under earlier credentials, against these. */
    public void checkNotRevoked(SSLEngine engine, int minGeneration) throws SSLException, CertificateException {
        Certificate[] peerChain = engine.getSession().getPeerCertificates();
        revocations.checkNotRevoked((X509Certificate) peerChain[0], minGeneration);
        if (findAuthority(peerChain).isEmpty()) {
            throw new CertificateException("the authority of its certificate is no longer trusted");
        }
    }

    private Optional<X509Certificate> findAuthority(Certificate[] certificates) {
        X500Principal issuer = ((X509Certificate) certificates[certificates.length - 1]).getIssuerX500Principal();
        return Stream.of(authorities)
                .filter(authority -> authority.getSubjectX500Principal().equals(issuer))
                .findFirst();
    }

    /** Returns the node at the other end of a completed handshake, provided that it speaks {@link #PROTOCOL}. */
    public static NodeId readPeerId(SSLEngine engine) throws SSLException, CertificateException {
        CertificateIdentity identity =
                CertificateIdentity.read((X509Certificate) engine.getSession().getPeerCertificates()[0]);
        NodeId peer = new NodeId(identity.site(), identity.index());
        if (!PROTOCOL.equals(engine.getApplicationProtocol()) && !isForBlobs(engine)) {
            throw new SSLException(peer + " does not support protocol version " + PROTOCOL
                    + ": it runs an incompatible release of edgebid, so upgrade all nodes of the city together");
        }
        return peer;
    }

    public static boolean isForBlobs(SSLEngine engine) {
        return BLOB_PROTOCOL.equals(engine.getApplicationProtocol());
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

    private SslContext buildClientContext(String protocol) throws SSLException {
        return buildPeerContext(
                SslContextBuilder.forClient()
                        .keyManager(key, chain)
                        // A peer is identified by its node id, not by a host name: see readPeerId.
                        .endpointIdentificationAlgorithm(null),
                protocol);
    }

    private SslContext buildPeerContext(SslContextBuilder builder, String... protocols) throws SSLException {
        return buildContext(builder.sslProvider(provider).trustManager(authorities), protocols);
    }

    private static SslContext buildContext(SslContextBuilder builder, String... applicationProtocols)
            throws SSLException {
        return builder.protocols("TLSv1.3")
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        applicationProtocols))
                // The key store exists only in memory, where PKCS12's key derivation would protect nothing.
                .keyStoreType("JKS")
                .option(OpenSslContextOption.USE_TASKS, false)
                .build();
    }

    /** Runs the code of both sides of a handshake. A burst's moves connect machines that have never met. */
    public void exerciseHandshake() {
        try {
            var _ = authenticateSelf();
            // The JDK caches both results, so only a new copy takes the path of a new peer's certificate.
            X509Certificate copy = Certificates.parseCertificates(chain[chain.length - 1].getEncoded())[0];
            copy.verify(
                    findAuthority(chain).orElseThrow(CertificateException::new).getPublicKey());
        } catch (SSLException | GeneralSecurityException | DecoderException _) {
            // The certificate has expired since it was loaded, which the node reports by itself.
        }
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
            return readPeerId(clientHandler.engine());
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
