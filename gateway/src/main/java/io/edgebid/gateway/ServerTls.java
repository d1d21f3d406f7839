package io.edgebid.gateway;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;

/** The TLS context of the gateway's listener. */
final class ServerTls {
    private ServerTls() {}

    /** The TLS library accepts any key, and then fails each handshake. So this checks that it is the first certificate's. */
    static SslContext createContext(GatewayConfig.Tls files, byte[] certificates, String key) throws IOException {
        SslContext context;
        boolean matches;
        try {
            context = SslContextBuilder.forServer(
                            new ByteArrayInputStream(certificates),
                            new ByteArrayInputStream(key.getBytes(StandardCharsets.UTF_8)))
                    .protocols("TLSv1.3", "TLSv1.2")
                    .build();
            matches = isKeyPair(
                    CertificateFactory.getInstance("X.509")
                            .generateCertificate(new ByteArrayInputStream(certificates))
                            .getPublicKey(),
                    parseKey(key));
        } catch (IllegalArgumentException | GeneralSecurityException e) {
            throw new IllegalArgumentException(
                    "tls: %s and %s must be a certificate chain and its key, as PEM: %s"
                            .formatted(files.certificateFile(), files.keyFile(), e.getMessage()),
                    e);
        }
        if (!matches) {
            throw new IllegalArgumentException("tls: the key_file %s does not belong to the first certificate in %s"
                    .formatted(files.keyFile(), files.certificateFile()));
        }
        return context;
    }

    private static PrivateKeyInfo parseKey(String pem) throws IOException {
        try (PEMParser parser = new PEMParser(new StringReader(pem))) {
            for (Object entry = parser.readObject(); entry != null; entry = parser.readObject()) {
                if (entry instanceof PrivateKeyInfo key) {
                    return key;
                } else if (entry instanceof PEMKeyPair pair) {
                    return pair.getPrivateKeyInfo();
                }
            }
        }
        throw new IllegalArgumentException("found no private key");
    }

    private static boolean isKeyPair(PublicKey publicKey, PrivateKeyInfo privateKey)
            throws GeneralSecurityException, IOException {
        Signature signature = Signature.getInstance(
                switch (publicKey.getAlgorithm()) {
                    case "EC" -> "SHA256withECDSA";
                    case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
                    default -> publicKey.getAlgorithm();
                });
        try {
            signature.initSign(KeyFactory.getInstance(publicKey.getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(privateKey.getEncoded())));
            byte[] signed = signature.sign();
            signature.initVerify(publicKey);
            return signature.verify(signed);
        } catch (InvalidKeySpecException | SignatureException _) {
            // The key has another algorithm or size.
            return false;
        }
    }
}
