package io.edgebid.cli.lab;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.cli.output.OutputOptions;
import io.edgebid.lab.cluster.ClusterDirectory;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.cluster.HostLayout;
import io.edgebid.lab.cluster.HostSupervisor;
import io.edgebid.lab.cluster.NodeProcesses;
import io.edgebid.lab.scenario.City;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = "Starts or stops a city of real nodes with emulated links.",
        footer = {
            "%nExamples:",
            ClusterCommand.UP_EXAMPLE,
            ClusterCommand.DOWN_EXAMPLE,
            ClusterCommand.INIT_EXAMPLE,
            ClusterCommand.START_EXAMPLE,
            ClusterCommand.SUPERVISE_EXAMPLE
        })
public final class ClusterCommand {
    static final String UP_EXAMPLE = "  edgebid cluster up --city city.json --dir runs/city";
    static final String DOWN_EXAMPLE = "  edgebid cluster down --dir runs/city";
    static final String INIT_EXAMPLE =
            "  edgebid cluster init --city city.json --dir runs/city --hosts edge-a,edge-b,edge-c";
    static final String START_EXAMPLE = "  edgebid cluster start --dir runs/city/hosts/edge-a";
    static final String SUPERVISE_EXAMPLE =
            "  edgebid cluster supervise --dir runs/city/hosts/edge-a --work-dir /srv/run-1";

    @Command(
            name = "up",
            description =
                    "Starts a whole city on this host and waits until it is ready. A stopped city keeps its data.",
            footer = {"%nExample:", UP_EXAMPLE})
    void startCity(
            @Option(names = "--city", required = true, paramLabel = "FILE", description = "The city.json.")
                    Path cityFile,
            @Option(
                            names = "--dir",
                            required = true,
                            paramLabel = "DIR",
                            description = "Holds configurations, data and logs.")
                    Path directory,
            @Mixin ClusterOptions clusterOptions,
            @Mixin LaunchOptions launchOptions,
            @Mixin OutputOptions outputOptions)
            throws IOException, InterruptedException {
        launchOptions
                .createLauncher(outputOptions)
                .startDetachedCity(clusterOptions.createSpec(City.read(cityFile)), directory);
        outputOptions.printResult(
                describeDirectory(directory),
                _ -> "The city is ready; its addresses and token are in "
                        + directory.resolve(ClusterManifest.FILE_NAME));
    }

    @Command(
            name = "down",
            description = "Stops the nodes of a directory, keeping their data.",
            footer = {"%nExample:", DOWN_EXAMPLE})
    void stopNodes(
            @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
                    Path directory,
            @Mixin OutputOptions outputOptions)
            throws IOException, InterruptedException {
        int stoppedCount = NodeProcesses.stopNodes(ClusterDirectory.open(directory));
        outputOptions.printResult(
                Map.of("stopped_node_count", stoppedCount), _ -> "Stopped " + stoppedCount + " nodes");
    }

    @Command(
            name = "init",
            description = "Generates one directory per host.",
            footer = {"%nExample:", INIT_EXAMPLE})
    void generateHosts(
            @Option(names = "--city", required = true, paramLabel = "FILE", description = "The city.json.")
                    Path cityFile,
            @Option(names = "--dir", required = true, paramLabel = "DIR", description = "A new directory.")
                    Path directory,
            @Option(
                            names = "--hosts",
                            required = true,
                            split = ",",
                            paramLabel = "HOST",
                            description = "At least three names or IPv4 addresses.")
                    List<String> hosts,
            @Option(
                            names = "--listen",
                            paramLabel = "ADDRESS",
                            description = "Where nodes listen, such as 0.0.0.0. Default: their host's name.")
                    @Nullable
                    String listenHost,
            @Option(
                            names = "--first-port",
                            defaultValue = "10000",
                            paramLabel = "PORT",
                            description = "Default: ${DEFAULT-VALUE}.")
                    int firstPort,
            @Option(
                            names = "--last-port",
                            defaultValue = "16000",
                            paramLabel = "PORT",
                            description = "Default: ${DEFAULT-VALUE}.")
                    int lastPort,
            @Option(
                            names = "--worker-hosts",
                            split = ",",
                            paramLabel = "HOST",
                            description =
                                    "The hosts of the machines that do not vote. With it, each site's voters share one of --hosts, in the city's order.")
                    @Nullable
                    List<String> workerHosts,
            @Option(
                            names = "--network-rtt-ms",
                            defaultValue = "0",
                            paramLabel = "MS",
                            description =
                                    "The least round trip between two hosts. It is subtracted from the delay injected between them.")
                    double networkRttMs,
            @Mixin ClusterOptions clusterOptions,
            @Mixin OutputOptions outputOptions)
            throws IOException {
        new HostLayout(hosts, listenHost, firstPort, lastPort, requireNonNullElse(workerHosts, List.of()), networkRttMs)
                .writeDirectories(clusterOptions.createSpec(City.read(cityFile)), directory);
        outputOptions.printResult(
                describeDirectory(directory),
                _ -> "Copy " + directory.resolve("hosts", "HOST")
                        + " to each host, and there run 'edgebid cluster supervise' or 'edgebid cluster start' with --dir COPY");
    }

    @Command(
            name = "start",
            description = "Starts the nodes of a directory that are not running, and waits until they answer.",
            footer = {"%nExample:", START_EXAMPLE})
    void startNodes(
            @Option(names = "--dir", required = true, paramLabel = "DIR", description = "This host's directory.")
                    Path directory,
            @Mixin LaunchOptions launchOptions,
            @Mixin OutputOptions outputOptions)
            throws IOException, InterruptedException {
        launchOptions.createLauncher(outputOptions).startStoppedNodes(directory);
        outputOptions.printResult(describeDirectory(directory), _ -> "The nodes of " + directory + " are running");
    }

    @Command(
            name = "supervise",
            description =
                    "Runs this host's nodes for one 'bench --cluster --supervised', and exits when that has their record.",
            footer = {"%nExample:", SUPERVISE_EXAMPLE})
    void superviseRun(
            @Option(
                            names = "--dir",
                            required = true,
                            paramLabel = "DIR",
                            description = "This host's directory, which stays unchanged.")
                    Path directory,
            @Option(
                            names = "--work-dir",
                            required = true,
                            paramLabel = "DIR",
                            description = "For the nodes' data and logs: a new or empty directory.")
                    Path workDirectory,
            @Mixin LaunchOptions launchOptions,
            @Mixin OutputOptions outputOptions)
            throws IOException, InterruptedException {
        HostSupervisor.superviseRun(
                launchOptions.createLauncher(outputOptions), directory, workDirectory, outputOptions::printProgress);
        outputOptions.printResult(
                describeDirectory(workDirectory), _ -> "The run is over; the nodes' files are in " + workDirectory);
    }

    private static Map<String, String> describeDirectory(Path directory) {
        return Map.of(
                "manifest_file", directory.resolve(ClusterManifest.FILE_NAME).toString());
    }
}
