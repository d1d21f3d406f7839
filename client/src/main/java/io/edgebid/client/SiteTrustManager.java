package io.edgebid.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.CertificateIdentity;
import io.edgebid.api.Revocations;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Accepts a server only if the city's authority certified it as a node of {@code site}, and has not revoked that. */
record SiteTrustManager(String site, X509TrustManager authority, Revocations revocations) implements X509TrustManager {
    static SiteTrustManager parse(String site, String authorityPem) {
        try {
            KeyStore store = KeyStore.getInstance("JKS");
            store.load(null, null);
            for (Certificate certificate : CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(authorityPem.getBytes(UTF_8)))) {
                store.setCertificateEntry("authority-" + store.size(), certificate);
            }
            if (store.size() == 0) {
                throw new CertificateException("it is empty");
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(store);
            return new SiteTrustManager(
                    site, (X509TrustManager) factory.getTrustManagers()[0], Revocations.parse(authorityPem));
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalArgumentException("the authority must be a PEM certificate: " + e.getMessage(), e);
        }
    }

    SSLContext createContext() {
        try {
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(null, new TrustManager[] {this}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JVM does not support TLS 1.3", e);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        Instant expiry = chain[0].getNotAfter().toInstant();
        if (expiry.isBefore(Instant.now())) {
            throw new CertificateException(
                    "the node's certificate expired at " + expiry + "; renew it with 'edgebid city rotate'");
        }
        try {
            authority.checkServerTrusted(chain, authType);
        } catch (CertificateException e) {
            throw new CertificateException(
                    "the city's authority does not verify the certificate: " + e.getMessage(), e);
        }
        String certifiedSite = CertificateIdentity.read(chain[0]).site();
        if (!certifiedSite.equals(site)) {
            throw new CertificateException("the certificate is of site " + certifiedSite + ", expected " + site);
        }
        revocations.checkNotRevoked(chain[0], 0);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        throw new CertificateException("a client of the API accepts no connections");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authority.getAcceptedIssuers();
    }
}
