package io.edgebid.cli.operations;

import io.edgebid.api.ClientConfig;
import io.edgebid.api.ExitCodes;
import io.edgebid.cli.site.SiteOptions;
import io.edgebid.client.ClientTransport;
import io.edgebid.dashboard.Dashboard;
import io.edgebid.dashboard.web.SiteAction;
import io.edgebid.lab.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "dashboard",
        description = "Serves a read-only view of a city on loopback, and prints its URL.",
        footer = {
            "%nExamples:",
            "  edgebid dashboard --dir runs/city",
            "  edgebid dashboard --dir city/clients/read_only --port 8080"
        })
public final class DashboardCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(
            names = "--dir",
            required = true,
            defaultValue = "${env:EDGEBID_DIR}",
            paramLabel = "DIR",
            description =
                    "A client.json with read-only tokens, its directory, or the directory of 'cluster up'. Default: the variable EDGEBID_DIR.")
    Path directory;

    @Option(
            names = "--port",
            defaultValue = "8470",
            paramLabel = "PORT",
            description = "0 selects a free port. Default: ${DEFAULT-VALUE}.")
    int port;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ClientTransport transport = ClientTransport.createWithoutWarmUp(1);
                Dashboard dashboard = startDashboard(directory, transport, port, Map.of())) {
            spec.commandLine().getErr().println("The dashboard runs until Ctrl-C.");
            spec.commandLine().getOut().println(dashboard.getUrl());
            Thread.currentThread().join();
        }
        return ExitCodes.SUCCESS;
    }

    /** Uses the read-only tokens if {@code directory} is a cluster's. */
    public static Dashboard startDashboard(
            Path directory, ClientTransport transport, int port, Map<String, SiteAction> actionsByLabel)
            throws IOException {
        Path readOnlyFile = new ClusterDirectory(directory).getReadOnlyClientFile();
        ClientConfig config = ClientConfig.read(Files.exists(readOnlyFile) ? readOnlyFile : directory);
        return new Dashboard(config, SiteOptions.readSites(config), transport, port, actionsByLabel);
    }
}
