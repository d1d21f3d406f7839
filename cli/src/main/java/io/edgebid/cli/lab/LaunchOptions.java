package io.edgebid.cli.lab;

import io.edgebid.cli.output.OutputOptions;
import io.edgebid.lab.bench.AotCache;
import io.edgebid.lab.cluster.ClusterLauncher;
import io.edgebid.lab.cluster.NodeJvm;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of the commands that start nodes. */
final class LaunchOptions {
    @Spec(Spec.Target.MIXEE)
    CommandSpec spec;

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
        NodeJvm jvm = new NodeJvm(spec.root().userObject().getClass().getName(), jvmOptions);
        return new ClusterLauncher(new AotCache(jvm, aotCacheMode, output::printProgress), output::printProgress);
    }
}
