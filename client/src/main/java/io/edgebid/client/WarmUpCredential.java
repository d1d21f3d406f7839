package io.edgebid.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.edgebid.api.CertificateIdentity;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.HexFormat;
import javax.security.auth.x500.X500Principal;

/**
 * A new key and certificates for {@link WarmUpServer}, which only the warm-up trusts. The JDK has no public API that
 * issues a certificate, and a library for it would take longer to load than the whole warm-up, so this writes the DER
 * of RFC 5280, section 4.1.
 */
record WarmUpCredential(PrivateKey key, X509Certificate certificate, String authorityPem) {
    static final String SITE = "warm-up";

    private static final int BIT_STRING = 0x03;
    private static final int OCTET_STRING = 0x04;
    private static final int GENERALIZED_TIME = 0x18;
    private static final int SEQUENCE = 0x30;
    private static final int URI_NAME = 0x86;
    private static final int EXTENSIONS = 0xa3;
    private static final byte[] VERSION_3_AND_SERIAL_1 = HexFormat.of().parseHex("a003020102020101");
    private static final byte[] ECDSA_WITH_SHA256 = HexFormat.of().parseHex("300a06082a8648ce3d040302");
    private static final byte[] SUBJECT_ALTERNATIVE_NAME = HexFormat.of().parseHex("0603551d11");
    private static final byte[] AUTHORITY_CONSTRAINT = HexFormat.of().parseHex("300c0603551d13040530030101ff");
    private static final String AUTHORITY_NAME = "CN=authority";

    static WarmUpCredential generate() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        KeyPair keys = generator.generateKeyPair();
        byte[] names = encodeValue(SEQUENCE, encodeText(URI_NAME, new CertificateIdentity(SITE, 0).formatUri()));
        byte[] identity = encodeValue(SEQUENCE, SUBJECT_ALTERNATIVE_NAME, encodeValue(OCTET_STRING, names));
        X509Certificate certificate = (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(issueCertificate("CN=node", identity, keys)));
        String authority =
                Base64.getEncoder().encodeToString(issueCertificate(AUTHORITY_NAME, AUTHORITY_CONSTRAINT, keys));
        return new WarmUpCredential(
                keys.getPrivate(),
                certificate,
                "-----BEGIN CERTIFICATE-----\n" + authority + "\n-----END CERTIFICATE-----\n");
    }

    private static byte[] issueCertificate(String subject, byte[] extension, KeyPair keys)
            throws GeneralSecurityException {
        byte[] content = encodeValue(
                SEQUENCE,
                VERSION_3_AND_SERIAL_1,
                ECDSA_WITH_SHA256,
                new X500Principal(AUTHORITY_NAME).getEncoded(),
                encodeValue(
                        SEQUENCE,
                        encodeText(GENERALIZED_TIME, "19700101000000Z"),
                        encodeText(GENERALIZED_TIME, "99991231235959Z")),
                new X500Principal(subject).getEncoded(),
                keys.getPublic().getEncoded(),
                encodeValue(EXTENSIONS, encodeValue(SEQUENCE, extension)));
        Signature signature = Signature.getInstance("SHA256withECDSA");
        signature.initSign(keys.getPrivate());
        signature.update(content);
        return encodeValue(
                SEQUENCE, content, ECDSA_WITH_SHA256, encodeValue(BIT_STRING, new byte[1], signature.sign()));
    }

    private static byte[] encodeText(int tag, String text) {
        return encodeValue(tag, text.getBytes(US_ASCII));
    }

    /** The {@code parts} must total less than 64 KiB. */
    private static byte[] encodeValue(int tag, byte[]... parts) {
        int length = 0;
        for (byte[] part : parts) {
            length += part.length;
        }
        ByteArrayOutputStream value = new ByteArrayOutputStream();
        value.write(tag);
        if (length > 0xff) {
            value.write(0x82);
            value.write(length >> 8);
        } else if (length > 0x7f) {
            value.write(0x81);
        }
        value.write(length);
        for (byte[] part : parts) {
            value.writeBytes(part);
        }
        return value.toByteArray();
    }
}
