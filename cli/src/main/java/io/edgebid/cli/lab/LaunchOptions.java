package io.edgebid.cli.lab;

import io.edgebid.cli.output.OutputOptions;
import io.edgebid.lab.bench.AotCache;
import io.edgebid.lab.cluster.ClusterLauncher;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of the commands that start nodes. */
final class LaunchOptions {
    @Option(
            names = "--jvm-option",
            paramLabel = "OPTION",
            description = "An extra option for each node's JVM, such as --jvm-option=-Xmx1g. Repeatable.")
    List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--aot-cache",
            paramLabel = "MODE",
            description =
                    "on builds a JDK AOT cache if there is none; auto, the default, builds one only for a large city; off uses none.")
    AotCache.Mode aotCacheMode = AotCache.Mode.AUTO;

    ClusterLauncher createLauncher(OutputOptions output) {
        return new ClusterLauncher(
                new AotCache(jvmOptions, aotCacheMode, output::printProgress), output::printProgress);
    }
}
