package io.edgebid.node.tls;

import io.edgebid.core.model.NodeId;
import io.edgebid.node.config.SecretFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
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
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * A city's certificate authority. Thread-safe.
 *
 * <p>Its own key is RSA and the nodes' keys are P-256: every handshake verifies the authority's signature, which is
 * cheapest with RSA, and signs with the node's key, which is cheapest with ECDSA (journal/transport.md).
 */
public final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(3 * 365);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
    private static final int SERIAL_NUMBER_BITS = 128;

    private final SecureRandom random = new SecureRandom();
    private final X500Name name = createName("authority");
    private final KeyPair keys = generateKeys("RSA", 2048);

    private CertificateAuthority() {}

    public static CertificateAuthority generate() {
        return new CertificateAuthority();
    }

    /** Writes the self-signed certificate that nodes trust. */
    public void writeCertificate(Path certificateFile) throws IOException {
        X509v3CertificateBuilder certificate = createBuilder(name, keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        Files.writeString(certificateFile, signCertificate(certificate));
    }

    /** Writes a new private key, and a certificate with which its holder speaks as {@code node}. */
    public void issueCertificate(NodeId node, Path certificateFile, Path privateKeyFile) throws IOException {
        KeyPair nodeKeys = generateKeys("EC", 256);
        GeneralName uri = new GeneralName(GeneralName.uniformResourceIdentifier, CertificateIdentity.formatUri(node));
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder certificate = createBuilder(createName("node " + node), nodeKeys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(uri));
        Files.writeString(certificateFile, signCertificate(certificate));
        SecretFiles.writeSecret(
                privateKeyFile, encodePem("PRIVATE KEY", nodeKeys.getPrivate().getEncoded()));
    }

    private X509v3CertificateBuilder createBuilder(X500Name subject, PublicKey subjectKey) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                name,
                new BigInteger(SERIAL_NUMBER_BITS, random),
                Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                Date.from(now.plus(VALIDITY)),
                subject,
                subjectKey);
    }

    private String signCertificate(X509v3CertificateBuilder certificate) throws IOException {
        try {
            var signer = new JcaContentSignerBuilder("SHA256withRSA").build(keys.getPrivate());
            return encodePem("CERTIFICATE", certificate.build(signer).getEncoded());
        } catch (OperatorCreationException e) {
            throw new IllegalStateException("this JDK does not provide SHA256withRSA", e);
        }
    }

    private static X500Name createName(String commonName) {
        return new X500NameBuilder().addRDN(BCStyle.CN, "edgebid " + commonName).build();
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
