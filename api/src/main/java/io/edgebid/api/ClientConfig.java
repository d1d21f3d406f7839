package io.edgebid.api;

import io.edgebid.api.json.VersionedFiles;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code client.json}: how a client reaches each site of a city. It names secrets but holds none.
 *
 * @param authorityFile the PEM certificates that https URLs are verified against
 */
public record ClientConfig(int version, @Nullable String name, String authorityFile, List<Site> sites) {
    public static final int VERSION = 1;
    public static final String FILE_NAME = "client.json";

    public ClientConfig {
        sites = List.copyOf(sites);
        Set<String> siteIds = new HashSet<>();
        for (Site site : sites) {
            if (!siteIds.add(site.id())) {
                throw new IllegalArgumentException("duplicate site id " + site.id());
            }
        }
    }

    /** Reads the file {@code path}, or the client.json in that directory, and resolves the paths in it. */
    public static ClientConfig read(Path path) {
        Path file = Files.isDirectory(path) ? path.resolve(FILE_NAME) : path;
        ClientConfig config = VersionedFiles.read(file, ClientConfig.class, VERSION);
        UnaryOperator<String> resolve = name -> file.resolveSibling(name).toString();
        List<Site> sites = config.sites.stream()
                .map(site -> new Site(
                        site.id,
                        site.district,
                        site.latitude,
                        site.longitude,
                        site.apiUrls,
                        resolve.apply(site.tokenFile),
                        site.failoverWitnesses,
                        site.inheritedOrigins))
                .toList();
        return new ClientConfig(VERSION, config.name, resolve.apply(config.authorityFile), sites);
    }

    public Site getSite(String siteId) {
        return sites.stream()
                .filter(site -> site.id.equals(siteId))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the city has no site " + siteId));
    }

    /**
     * One site.
     *
     * @param apiUrls one for each node, in ascending order of node index
     * @param tokenFile a private file whose content is one token of this site
     * @param failoverWitnesses the sites that serve its failover tasks while it is down
     * @param inheritedOrigins the same for each lost site whose failover tasks it has
     */
    public record Site(
            String id,
            @Nullable String district,
            @Nullable Double latitude,
            @Nullable Double longitude,
            List<URI> apiUrls,
            String tokenFile,
            @Nullable List<String> failoverWitnesses,
            @Nullable Map<String, List<String>> inheritedOrigins) {
        public Site(
                String id,
                @Nullable String district,
                @Nullable Double latitude,
                @Nullable Double longitude,
                List<URI> apiUrls,
                String tokenFile) {
            this(id, district, latitude, longitude, apiUrls, tokenFile, null, null);
        }

        public Site {
            apiUrls = List.copyOf(apiUrls);
            if (apiUrls.isEmpty()) {
                throw new IllegalArgumentException("api_urls must have at least one URL");
            }
        }

        /** Returns the witnesses of each failover table that is at home at this site. */
        public Map<String, List<String>> collectWitnessesByOrigin() {
            Map<String, List<String>> witnesses = new TreeMap<>(inheritedOrigins == null ? Map.of() : inheritedOrigins);
            if (failoverWitnesses != null) {
                witnesses.put(id, failoverWitnesses);
            }
            return witnesses;
        }
    }
}
