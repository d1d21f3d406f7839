package io.edgebid.gateway.adapter;

import io.edgebid.api.Sha256;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A key that lives as long as one adapter, and never leaves its memory. Gateways pin its certificate. */
public record AdapterCertificate(SslContext tls, String fingerprint) {
    private static final Instant NO_EXPIRY = Instant.parse("9999-12-31T23:59:59Z");

    public static AdapterCertificate generateCertificate() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(256);
            KeyPair keys = generator.generateKeyPair();
            X500Name name = new X500Name("CN=edgebid adapter");
            X509Certificate certificate = new JcaX509CertificateConverter()
                    .getCertificate(new JcaX509v3CertificateBuilder(
                                    name,
                                    BigInteger.ONE,
                                    Date.from(Instant.EPOCH),
                                    Date.from(NO_EXPIRY),
                                    name,
                                    keys.getPublic())
                            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
            return new AdapterCertificate(
                    SslContextBuilder.forServer(keys.getPrivate(), certificate)
                            .protocols("TLSv1.3")
                            .build(),
                    HexFormat.of().formatHex(Sha256.createDigest().digest(certificate.getEncoded())));
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalStateException("this JDK does not provide TLS 1.3 with P-256 keys", e);
        }
    }
}
