package io.edgebid.gateway;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.ApiLimits;
import io.edgebid.api.Hosts;
import io.edgebid.api.json.VersionedFiles;
import io.edgebid.gateway.chat.ChatModel;
import io.edgebid.gateway.http.ApiKey;
import io.edgebid.gateway.routing.Endpoints;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's configuration file (docs/gateway.md). Its relative paths start at its directory.
 *
 * @param clientFile a client.json, or its directory
 * @param models null offers every model of the city, with the defaults
 * @param tcpAddresses by task id
 * @param peers by site
 * @param taskHosts with {@code firstTaskPort} and {@code lastTaskPort}: what peers may connect to
 */
public record GatewayConfig(
        int version,
        String clientFile,
        String site,
        String listen,
        @Nullable Tls tls,
        @Nullable List<ApiKey> apiKeys,
        @Nullable Map<String, ChatModel> models,
        @Nullable Map<String, String> tcpAddresses,
        @Nullable Map<String, Peer> peers,
        @Nullable List<String> taskHosts,
        @Nullable Integer firstTaskPort,
        @Nullable Integer lastTaskPort) {
    public static final int VERSION = 1;

    private static final int DEFAULT_FIRST_TASK_PORT = 7500;
    private static final int DEFAULT_LAST_TASK_PORT = 7999;
    private static final int MAX_PORT = 65_535;

    /** PEM files: a certificate chain, and its unencrypted PKCS #8 key. */
    public record Tls(String certificateFile, String keyFile) {}

    /**
     * The gateways of another site.
     *
     * @param keyFile holds an API key that has the role {@code peer} there
     * @param authorityFile null trusts the JDK's authorities
     */
    public record Peer(
            List<URI> urls, String keyFile, @Nullable String authorityFile) {
        public Peer {
            if (urls.isEmpty()
                    || !urls.stream()
                            .allMatch(url -> "https".equalsIgnoreCase(url.getScheme())
                                    && Endpoints.parseEndpoint(url.toString()) != null)) {
                throw new IllegalArgumentException("urls must list at least one https://HOST:PORT, got " + urls);
            }
        }
    }

    public GatewayConfig {
        if (!Hosts.isLoopback(Endpoints.parseAddress("listen", listen).getHost()) && (tls == null || apiKeys == null)) {
            throw new IllegalArgumentException(
                    "listen is not on loopback, so the gateway needs a configuration file with tls and api_keys, got "
                            + listen);
        }
        if (apiKeys != null && apiKeys.stream().map(ApiKey::sha256).distinct().count() < apiKeys.size()) {
            throw new IllegalArgumentException("api_keys must not list a sha256 twice");
        }
        requireNonNullElse(models, Map.<String, ChatModel>of()).forEach((name, model) -> {
            try {
                var _ = model.createSubmission("task", name, "");
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("models." + name + ": " + e.getMessage(), e);
            }
        });
        requireNonNullElse(tcpAddresses, Map.<String, String>of()).forEach((taskId, address) -> {
            ApiLimits.checkName("a key of tcp_addresses", taskId);
            var _ = Endpoints.parseAddress("tcp_addresses." + taskId, address);
        });
        int firstPort = requireNonNullElse(firstTaskPort, DEFAULT_FIRST_TASK_PORT);
        ApiLimits.checkRange("first_task_port", firstPort, 1, MAX_PORT);
        ApiLimits.checkRange(
                "last_task_port", requireNonNullElse(lastTaskPort, DEFAULT_LAST_TASK_PORT), firstPort, MAX_PORT);
    }

    public static GatewayConfig readConfig(Path file) {
        GatewayConfig config = VersionedFiles.read(file, GatewayConfig.class, VERSION);
        // An empty api_keys must not open the gateway.
        VersionedFiles.rejectNullValues(file, _ -> true);
        return config;
    }

    /** Returns the configuration that the command's options give. */
    public static GatewayConfig createLocal(
            Path clientFile, String site, String listen, Map<String, String> tcpAddresses) {
        return new GatewayConfig(
                VERSION, clientFile.toString(), site, listen, null, null, null, tcpAddresses, null, null, null, null);
    }

    int getFirstTaskPort() {
        return requireNonNullElse(firstTaskPort, DEFAULT_FIRST_TASK_PORT);
    }

    int getLastTaskPort() {
        return requireNonNullElse(lastTaskPort, DEFAULT_LAST_TASK_PORT);
    }
}
