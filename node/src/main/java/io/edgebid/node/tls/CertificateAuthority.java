package io.edgebid.node.tls;

import io.edgebid.api.CertificateIdentity;
import io.edgebid.core.model.NodeId;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * A city's certificate authority. Thread-safe.
 *
 * <p>Its own key is RSA and the nodes' keys are P-256: every handshake verifies the authority's signature, which is
 * cheapest with RSA, and signs with the node's key, which is cheapest with ECDSA (journal/transport.md).
 */
public final class CertificateAuthority {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(10 * 365);
    private static final Duration NODE_VALIDITY = Duration.ofDays(3 * 365);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);

    private final Credential credential;
    private final X509Certificate certificate;
    private final PrivateKey privateKey;
    private final InstantSource clock;

    public CertificateAuthority(Credential credential) {
        this(credential, InstantSource.system());
    }

    public CertificateAuthority(Credential credential, InstantSource clock) {
        this.clock = clock;
        this.credential = credential;
        this.certificate = credential.parseCertificate();
        this.privateKey = credential.parsePrivateKey();
    }

    /** Returns the first authority of a new city. */
    public static CertificateAuthority generate() {
        return generate(InstantSource.system());
    }

    public static CertificateAuthority generate(InstantSource clock) {
        return generateAuthority(CityIds.generateId(), clock);
    }

    /** Returns another authority of the city to which the PEM certificate {@code predecessor} belongs. */
    public static CertificateAuthority generateSuccessor(String predecessor) {
        return generateAuthority(CityIds.readId(Certificates.parseCertificate(predecessor)), InstantSource.system());
    }

    private static CertificateAuthority generateAuthority(String cityId, InstantSource clock) {
        KeyPair keys = generateKeys("RSA", 2048);
        // Unique, so that an issuer's name identifies one of the two authorities that are trusted during a rotation.
        X500Name name = new X500NameBuilder()
                .addRDN(BCStyle.OU, cityId)
                .addRDN(BCStyle.CN, "edgebid authority " + UUID.randomUUID())
                .build();
        try {
            X509v3CertificateBuilder builder = createBuilder(
                            name,
                            name,
                            keys,
                            0,
                            clock.instant(),
                            clock.instant().plus(AUTHORITY_VALIDITY))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            return new CertificateAuthority(signCertificate(builder, keys, keys.getPrivate()), clock);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the self-signed certificate that nodes trust, and the authority's key. */
    public Credential getCredential() {
        return credential;
    }

    /** Returns a new key and a certificate with which it speaks as {@code node} and serves the API at {@code host}. */
    public Credential issueCertificate(NodeId node, String host, int generation) {
        Instant now = clock.instant();
        Instant authorityExpiry = certificate.getNotAfter().toInstant();
        if (authorityExpiry.isBefore(now)) {
            throw new IllegalArgumentException("the authority expired at " + authorityExpiry
                    + ": run 'edgebid city rotate authority prepare', then 'activate'");
        }
        KeyPair keys = generateKeys("EC", 256);
        GeneralName[] names = {
            new GeneralName(
                    GeneralName.uniformResourceIdentifier,
                    new CertificateIdentity(node.site(), node.index()).formatUri()),
            new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host)
        };
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X500Name issuer =
                X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
        Instant expiry = Collections.min(List.of(now.plus(NODE_VALIDITY), authorityExpiry));
        try {
            X509v3CertificateBuilder builder = createBuilder(
                            issuer, new X500Name("CN=edgebid node " + node.index()), keys, generation, now, expiry)
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new BcX509ExtensionUtils()
                                    .createAuthorityKeyIdentifier(encodeKey(certificate.getPublicKey())))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
            return signCertificate(builder, keys, privateKey);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, KeyPair subjectKeys, int generation, Instant now, Instant expiry)
            throws IOException {
        SubjectPublicKeyInfo key = encodeKey(subjectKeys.getPublic());
        return new X509v3CertificateBuilder(
                        issuer,
                        Certificates.createSerialNumber(generation),
                        Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                        Date.from(expiry),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new BcX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static SubjectPublicKeyInfo encodeKey(PublicKey key) {
        return SubjectPublicKeyInfo.getInstance(key.getEncoded());
    }

    private static Credential signCertificate(
            X509v3CertificateBuilder builder, KeyPair subjectKeys, PrivateKey issuerKey) throws IOException {
        try {
            var signer = new JcaContentSignerBuilder("SHA256withRSA").build(issuerKey);
            return new Credential(
                    encodePem("CERTIFICATE", builder.build(signer).getEncoded()),
                    encodePem("PRIVATE KEY", subjectKeys.getPrivate().getEncoded()));
        } catch (OperatorCreationException e) {
            throw new IllegalStateException("this JDK does not provide SHA256withRSA", e);
        }
    }

    private static KeyPair generateKeys(String algorithm, int sizeBits) {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
            generator.initialize(sizeBits);
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK does not provide " + algorithm + " keys", e);
        }
    }

    private static String encodePem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }
}
