package io.edgebid.node.tls;

import static io.edgebid.api.Revocations.RANDOM_SERIAL_BITS;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The encodings of certificates and keys. It uses only the JDK, since Bouncy Castle costs start-up time and memory. */
final class Certificates {
    private static final Pattern PRIVATE_KEY_PATTERN = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)");

    private Certificates() {}

    static X509Certificate[] parseCertificates(byte[] pem) throws CertificateException {
        var certificates = CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(pem));
        if (certificates.isEmpty()) {
            throw new CertificateException("a certificate file is empty");
        }
        return certificates.stream().map(X509Certificate.class::cast).toArray(X509Certificate[]::new);
    }

    static X509Certificate parseCertificate(String pem) {
        try {
            return parseCertificates(pem.getBytes(UTF_8))[0];
        } catch (CertificateException e) {
            throw new IllegalArgumentException("certificate is not valid: " + e.getMessage(), e);
        }
    }

    static PrivateKey parsePrivateKey(String pem, X509Certificate certificate) throws GeneralSecurityException {
        Matcher matcher = PRIVATE_KEY_PATTERN.matcher(pem);
        if (!matcher.find()) {
            throw new InvalidKeyException("the key must be unencrypted PKCS #8 in PEM format");
        }
        return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
    }

    /** The high bits count a node's certificates, so one number in the directory revokes all earlier ones. */
    static BigInteger createSerialNumber(int generation) {
        return BigInteger.valueOf(generation)
                .shiftLeft(RANDOM_SERIAL_BITS)
                .add(new BigInteger(RANDOM_SERIAL_BITS, new SecureRandom()));
    }
}
