package io.edgebid.client;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Verifies a site's nodes by the latest content of {@link SiteAccess#authorityFile}, if there is one. Thread-safe. */
final class SiteAuthority {
    private static final long CHECK_INTERVAL_MS = 1_000;

    /** Each version has its own context, since a resumed session skips the trust manager. */
    private record Version(String pem, SiteTrustManager manager, SSLContext context) {}

    private final SiteAccess access;
    private final Executor executor;
    private volatile Version version;

    /** {@code access} has an https URL. {@code executor} reads the file. */
    SiteAuthority(SiteAccess access, Executor executor) {
        this.access = access;
        this.executor = executor;
        String pem = requireNonNull(access.authorityPem());
        SiteTrustManager manager = SiteTrustManager.parse(requireNonNull(access.site()), pem);
        version = new Version(pem, manager, manager.createContext());
    }

    SSLContext getContext() {
        return version.context();
    }

    /** Runs {@code onReloaded} on any thread, once {@link #getContext} follows the file's current content. */
    void reloadFile(Runnable onReloaded) {
        if (access.authorityFile() == null) {
            onReloaded.run();
        } else {
            executor.execute(() -> {
                readFile();
                onReloaded.run();
            });
        }
    }

    /** Closes {@code channel} once the file no longer accepts the certificate that {@code context} has accepted. */
    void watchChannel(Channel channel, SSLSession session, SSLContext context) {
        if (access.authorityFile() != null) {
            Runnable check = () -> {
                Version latest = version;
                if (!latest.context().equals(context) && !isTrusted(latest.manager(), session)) {
                    var _ = channel.close();
                }
            };
            Future<?> timer = channel.eventLoop()
                    .scheduleWithFixedDelay(
                            () -> reloadFile(check), CHECK_INTERVAL_MS, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
            channel.closeFuture().addListener(_ -> timer.cancel(false));
        }
    }

    private synchronized void readFile() {
        Path file = requireNonNull(access.authorityFile());
        if (!Files.isRegularFile(file)) {
            // A named pipe has no later version, and would block until another writer opens it.
            return;
        }
        try {
            String pem = Files.readString(file);
            if (!pem.equals(version.pem())) {
                // A file that is being copied may lack its last lines.
                SiteTrustManager manager = SiteTrustManager.parse(
                        version.manager().site(),
                        pem + "\n" + version.manager().revocations().formatLines());
                version = new Version(pem, manager, manager.createContext());
            }
        } catch (IOException | IllegalArgumentException _) {
            // It is being replaced. The last valid version stays in effect.
        }
    }

    private static boolean isTrusted(SiteTrustManager manager, SSLSession session) {
        try {
            // TLS 1.3 has no authentication type, for which the JDK passes this name.
            manager.checkServerTrusted(
                    Arrays.stream(session.getPeerCertificates())
                            .map(X509Certificate.class::cast)
                            .toArray(X509Certificate[]::new),
                    "UNKNOWN");
            return true;
        } catch (CertificateException | SSLPeerUnverifiedException _) {
            return false;
        }
    }
}
