package io.edgebid.cli.lab;

import io.edgebid.api.json.VersionedFiles;
import io.edgebid.core.model.Site;
import io.edgebid.lab.cluster.ClusterSpec;
import io.edgebid.lab.scenario.City;
import io.edgebid.node.config.ProcessExecutorConfig;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that determine the configuration of a city's nodes. */
final class ClusterOptions {
    @Option(
            names = "--processes-per-site",
            paramLabel = "N|all",
            converter = ProcessCountConverter.class,
            description = "Machine i of a site runs in process i mod N. At least 3, the default.")
    int processesPerSite = Site.MIN_VOTER_COUNT;

    @Option(
            names = "--process-executor",
            paramLabel = "FILE",
            description = "Run tasks as processes of the commands in this JSON file. Default: simulate them.")
    @Nullable
    Path executorFile;

    @Option(
            names = "--api-tls",
            description = "Listen on every interface, and so serve the API over TLS, as installed nodes do. "
                    + "With it, bench opens no connections before the clock starts.")
    boolean apiTls;

    @Mixin
    NegotiationOptions negotiation = new NegotiationOptions();

    ClusterSpec createSpec(City city) {
        ProcessExecutorConfig executor = executorFile == null
                ? null
                : VersionedFiles.readUnversioned(executorFile, ProcessExecutorConfig.class)
                        .resolveWorkingDirectory(executorFile.resolveSibling(""));
        return new ClusterSpec(city, city.toDirectory(processesPerSite), negotiation.toOverrides(), executor, apiTls);
    }
}
