package io.edgebid.cli.lab;

import io.edgebid.cli.output.OutputOptions;
import io.edgebid.lab.aot.AotCache;
import io.edgebid.lab.cluster.ClusterLauncher;
import io.edgebid.lab.cluster.JvmProfile;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that start nodes. */
final class LaunchOptions {
    @Option(
            names = "--jvm-profile",
            paramLabel = "PROFILE",
            description =
                    "production has the JVM options of an installed node; compact has a small heap and starts quickly."
                            + " The default is compact, unless a node has its host to itself.")
    @Nullable
    JvmProfile jvmProfile;

    @Option(
            names = "--jvm-option",
            paramLabel = "OPTION",
            description = "An extra option for each node's JVM, such as --jvm-option=-Xmx1g. Repeatable.")
    List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--aot-cache",
            paramLabel = "MODE",
            description =
                    "on builds a JDK AOT cache if there is none; auto, the default, builds one only for a large city with the compact profile; off uses none. With a cache, the production profile is that of a node after 'edgebid tune'.")
    AotCache.Mode aotCacheMode = AotCache.Mode.AUTO;

    ClusterLauncher createLauncher(OutputOptions output) {
        return new ClusterLauncher(
                new AotCache(jvmProfile, jvmOptions, aotCacheMode, output::printProgress), output::printProgress);
    }
}
