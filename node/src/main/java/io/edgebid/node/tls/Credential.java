package io.edgebid.node.tls;

import io.edgebid.node.config.SecretFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;

/** A certificate and its private key, both in PEM format. */
public record Credential(String certificate, String privateKey) {
    public void writeFiles(Path certificateFile, Path privateKeyFile) throws IOException {
        SecretFiles.writePublic(certificateFile, certificate);
        SecretFiles.writeSecret(privateKeyFile, privateKey);
    }

    public Instant parseExpiry() {
        return parseCertificate().getNotAfter().toInstant();
    }

    public boolean hasExpired() {
        return parseExpiry().isBefore(Instant.now());
    }

    X509Certificate parseCertificate() {
        return Certificates.parseCertificate(certificate);
    }

    PrivateKey parsePrivateKey() {
        try {
            return Certificates.parsePrivateKey(privateKey, parseCertificate());
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("private_key is not valid: " + e.getMessage(), e);
        }
    }

    @Override
    public String toString() {
        return "Credential[redacted]";
    }
}
