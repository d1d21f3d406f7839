package io.edgebid.client;

import io.edgebid.api.Hosts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * How to reach one site's API. A token never crosses a network in clear text: {@code http} is for loopback only.
 *
 * @param site whose certificates the nodes must present; required for {@code https}
 * @param authorityPem the whole content of the city's authority file, which also lists revocations; required for {@code https}
 * @param authorityFile where a {@link SiteClient} reads later versions of {@code authorityPem}; null to keep that one
 */
public record SiteAccess(
        @Nullable String site,
        List<URI> nodeUrls,
        String token,
        @Nullable String authorityPem,
        @Nullable Path authorityFile) {
    public SiteAccess {
        nodeUrls = List.copyOf(nodeUrls);
        if (nodeUrls.isEmpty()) {
            throw new IllegalArgumentException("nodeUrls must not be empty");
        }
        if (!token.matches("\\p{Print}+")) {
            throw new IllegalArgumentException("the token must be one line of printable ASCII characters");
        }
        for (URI url : nodeUrls) {
            checkUrl(url);
            if (isEncrypted(url) && (site == null || authorityPem == null)) {
                throw new IllegalArgumentException(
                        "verifying " + url + " needs the site's id and the certificate of the city's authority");
            }
        }
    }

    /** A client with this access sees no later revocation. A long-running one needs {@link #withAuthorityFile}. */
    public SiteAccess(@Nullable String site, List<URI> nodeUrls, String token, @Nullable String authorityPem) {
        this(site, nodeUrls, token, authorityPem, null);
    }

    /** Returns an access whose client follows {@code authorityFile}, and so leaves a node once that revokes it. */
    public static SiteAccess withAuthorityFile(
            @Nullable String site, List<URI> nodeUrls, String token, Path authorityFile) throws IOException {
        return new SiteAccess(site, nodeUrls, token, Files.readString(authorityFile), authorityFile);
    }

    /** Returns a context that accepts only this site's nodes, or null if no URL is {@code https}. */
    public @Nullable SSLContext createSslContext() {
        return site == null || authorityPem == null || nodeUrls.stream().noneMatch(SiteAccess::isEncrypted)
                ? null
                : SiteTrustManager.parse(site, authorityPem).createContext();
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return site + " at " + nodeUrls;
    }

    public static boolean isEncrypted(URI url) {
        return "https".equalsIgnoreCase(url.getScheme());
    }

    private static void checkUrl(URI url) {
        if (url.getRawUserInfo() != null) {
            throw new IllegalArgumentException("a node's URL must not contain credentials");
        }
        if (!(isEncrypted(url) || "http".equalsIgnoreCase(url.getScheme()))
                || url.getHost() == null
                || url.getPort() < 1
                || url.getPort() > 65_535
                || url.getPath().length() > 1) {
            throw new IllegalArgumentException(
                    "a node's URL must have the form https://HOST:PORT, or http://HOST:PORT on loopback, got " + url);
        }
        if (!isEncrypted(url) && !Hosts.isLoopback(url.getHost())) {
            throw new IllegalArgumentException(
                    url + " is not on loopback, so it would expose the token; use https://" + url.getRawAuthority());
        }
    }
}
