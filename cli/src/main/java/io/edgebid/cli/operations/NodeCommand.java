package io.edgebid.cli.operations;

import io.edgebid.api.ExitCodes;
import io.edgebid.node.server.NodeMain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The help and usage errors of {@link NodeMain}, which bin/edgebid starts directly. */
@Command(
        name = "node",
        description = "Runs one machine of a site, until SIGTERM.",
        footer = "%nExample:%n  edgebid node --config /etc/edgebid/config.json")
public final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's JSON configuration.")
    private Path configFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeMain.runNode(configFile);
        return ExitCodes.SUCCESS;
    }
}
