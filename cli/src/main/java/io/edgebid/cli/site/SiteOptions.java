package io.edgebid.cli.site;

import io.edgebid.api.ClientConfig;
import io.edgebid.client.CityClients;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteAccess;
import io.edgebid.client.SiteClient;
import io.edgebid.node.config.SecretFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that address a site or a city. None takes a token, since other users can read process arguments. */
public final class SiteOptions {
    private static final String TOKEN_VARIABLE = "EDGEBID_TOKEN";
    private static final String DIRECTORY_VARIABLE = "EDGEBID_DIR";

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "A city's client.json, or its directory. Default: the variable " + DIRECTORY_VARIABLE + ".")
    private @Nullable Path directory;

    @Option(names = "--site", paramLabel = "ID", description = "The site. For a task, its origin.")
    private @Nullable String site;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            description = "Instead of --dir: API URLs of one site's nodes. Give several for failover.")
    private List<URI> urls = new ArrayList<>();

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "With --url: file holding the API token. Default: the variable " + TOKEN_VARIABLE + ".")
    private @Nullable Path tokenFile;

    @Option(
            names = "--authority-file",
            paramLabel = "FILE",
            description = "With an https --url and --site: the certificate of the city's authority.")
    private @Nullable Path authorityFile;

    /** Returns the client configuration if the options address a whole city, else null. */
    @Nullable
    ClientConfig findCity() {
        return site == null ? findConfig() : null;
    }

    /** Returns the addressed site, or every site if the options address a whole city. */
    public List<SiteAccess> listSites() throws IOException {
        ClientConfig config = findConfig();
        if (config != null) {
            return site == null ? readSites(config) : List.of(readSite(config, config.getSite(site)));
        }
        if (urls.stream().anyMatch(SiteAccess::isEncrypted) && (site == null || authorityFile == null)) {
            throw new IllegalArgumentException("an https --url needs --site and --authority-file to verify the node");
        }
        return List.of(
                authorityFile == null
                        ? new SiteAccess(site, urls, readToken(), null)
                        : SiteAccess.withAuthorityFile(site, urls, readToken(), authorityFile));
    }

    SiteClient createClient(ClientTransport transport) throws IOException {
        if (findCity() != null) {
            throw new IllegalArgumentException("--site is required; 'edgebid status' lists the sites of --dir");
        }
        ClientConfig config = findConfig();
        return config == null || site == null
                ? new SiteClient(transport, listSites().getFirst())
                : new CityClients(transport, config, readSiteAndWitnesses(config, site)).createClient(site);
    }

    /** Returns {@code --site} if {@code --dir} is given too, else null. */
    @Nullable
    String findConfiguredSite() {
        return urls.isEmpty() ? site : null;
    }

    /** Reads that site first, and then those of its failover witnesses that the operator has given to this client. */
    public static List<SiteAccess> readSiteAndWitnesses(ClientConfig config, String siteId) throws IOException {
        ClientConfig.Site origin = config.getSite(siteId);
        List<SiteAccess> sites = new ArrayList<>(List.of(readSite(config, origin)));
        for (ClientConfig.Site entry : config.sites()) {
            // A gateway's host may have only its own site's token.
            if (origin.collectWitnessesByOrigin().values().stream().anyMatch(ids -> ids.contains(entry.id()))
                    && Files.exists(Path.of(entry.tokenFile()))) {
                sites.add(readSite(config, entry));
            }
        }
        return sites;
    }

    /** Returns {@code --site} if no certificate shows that {@code --url} leads there, else null. */
    @Nullable
    String findUnverifiedSite() {
        return urls.stream().allMatch(SiteAccess::isEncrypted) ? null : site;
    }

    /** Reads the token and the authority of every site of {@code config}. */
    public static List<SiteAccess> readSites(ClientConfig config) throws IOException {
        List<SiteAccess> sites = new ArrayList<>();
        for (ClientConfig.Site entry : config.sites()) {
            sites.add(readSite(config, entry));
        }
        return sites;
    }

    public static SiteAccess readSite(ClientConfig config, ClientConfig.Site entry) throws IOException {
        return SiteAccess.withAuthorityFile(
                entry.id(),
                entry.apiUrls(),
                SecretFiles.readSecret(Path.of(entry.tokenFile())),
                Path.of(config.authorityFile()));
    }

    /** Returns null if {@code --url} addresses the site. */
    @Nullable
    ClientConfig findConfig() {
        if (!urls.isEmpty() && directory == null) {
            return null;
        }
        String variable = System.getenv().getOrDefault(DIRECTORY_VARIABLE, "");
        if (!urls.isEmpty()
                || tokenFile != null
                || authorityFile != null
                || (directory == null && variable.isEmpty())) {
            throw new IllegalArgumentException(
                    "address the site with either --dir DIR --site ID, or --url URL [--token-file FILE]");
        }
        return ClientConfig.read(directory == null ? Path.of(variable) : directory);
    }

    private String readToken() throws IOException {
        String token = tokenFile == null ? System.getenv(TOKEN_VARIABLE) : SecretFiles.readSecret(tokenFile);
        if (token == null || token.isBlank()) {
            throw new IllegalArgumentException("--url needs a token in --token-file or " + TOKEN_VARIABLE);
        }
        return token.strip();
    }
}
