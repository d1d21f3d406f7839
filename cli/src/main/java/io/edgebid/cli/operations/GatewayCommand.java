package io.edgebid.cli.operations;

import io.edgebid.api.ClientConfig;
import io.edgebid.api.ExitCodes;
import io.edgebid.cli.site.SiteOptions;
import io.edgebid.client.CityClients;
import io.edgebid.client.SiteAccess;
import io.edgebid.gateway.GatewayConfig;
import io.edgebid.gateway.GatewayServer;
import io.edgebid.node.config.SecretFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "gateway",
        description = "Serves the OpenAI API and stable TCP addresses for a site's tasks, wherever they run.",
        footer = {
            "%nExamples:",
            "  edgebid gateway --dir runs/city --site harbor --listen 127.0.0.1:8000",
            "  edgebid gateway --dir runs/city --site harbor --tcp gate-7=127.0.0.1:9007",
            "  edgebid gateway --config gateway.yaml"
        })
public final class GatewayCommand implements Callable<Integer> {
    private static final String DEFAULT_LISTEN = "127.0.0.1:8000";

    /** Within the 90 s that systemd waits by default. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

    @Spec
    CommandSpec spec;

    @Option(names = "--config", paramLabel = "FILE", description = "A YAML or JSON file, instead of the other options.")
    @Nullable
    Path configFile;

    @Option(names = "--dir", paramLabel = "DIR", description = "A city's client.json, or its directory.")
    @Nullable
    Path directory;

    @Option(names = "--site", paramLabel = "ID", description = "The origin of the tasks.")
    @Nullable
    String site;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "On loopback. The port 0 selects a free one. Default: " + DEFAULT_LISTEN + ".")
    @Nullable
    String listen;

    @Option(names = "--tcp", paramLabel = "TASK=HOST:PORT", description = "A stable TCP address. Repeatable.")
    Map<String, String> tcpAddresses = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException {
        GatewayConfig config = readConfig();
        Path baseDirectory = configFile == null ? Path.of("") : configFile.resolveSibling("");
        ClientConfig city = ClientConfig.read(baseDirectory.resolve(config.clientFile()));
        List<SiteAccess> sites = SiteOptions.readSiteAndWitnesses(city, config.site());
        try (GatewayServer gateway = new GatewayServer(
                config,
                baseDirectory,
                sites.getFirst(),
                transport -> new CityClients(transport, city, sites).createClient(config.site()),
                SecretFiles::readSecret)) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> gateway.drainRequests(DRAIN_TIMEOUT)));
            spec.commandLine().getErr().println("Connecting to site " + config.site() + ".");
            CompletableFuture.anyOf(gateway.getReadiness(), gateway.getCompletion())
                    .join();
            spec.commandLine().getOut().println(gateway.getBaseUrl());
            gateway.getCompletion().join();
        }
        return ExitCodes.SUCCESS;
    }

    private GatewayConfig readConfig() {
        if (configFile != null && directory == null && site == null && listen == null && tcpAddresses.isEmpty()) {
            return GatewayConfig.readConfig(configFile);
        }
        if (configFile != null || directory == null || site == null) {
            throw new IllegalArgumentException(
                    "give either --config FILE, or --dir DIR --site ID [--listen HOST:PORT] [--tcp TASK=HOST:PORT]");
        }
        return GatewayConfig.createLocal(directory, site, listen == null ? DEFAULT_LISTEN : listen, tcpAddresses);
    }
}
