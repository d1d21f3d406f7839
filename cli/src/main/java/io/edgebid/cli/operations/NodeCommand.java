package io.edgebid.cli.operations;

import io.edgebid.cli.output.ExitCodes;
import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.platform.LogBuffer;
import io.edgebid.node.server.NodeServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node until a signal or a fatal error ends the process. */
@Command(
        name = "node",
        description = "Runs one machine of a site, until SIGTERM.",
        footer = "%nExample:%n  edgebid node --config /etc/edgebid/config.json")
public final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's JSON configuration.")
    private Path configFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        return runNode(configFile);
    }

    public static int runNode(Path configFile) throws IOException, InterruptedException {
        LogBuffer log = LogBuffer.install();
        Runtime.getRuntime().addShutdownHook(new Thread(log::drain, "log-drain"));
        NodeServer server = new NodeServer(ResolvedConfig.load(configFile), error -> haltProcess(error, log));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server, log), "shutdown"));
        server.start();
        new CountDownLatch(1).await();
        return ExitCodes.SUCCESS;
    }

    private static void stopServer(NodeServer server, LogBuffer log) {
        try {
            server.stop();
            log.drain();
        } catch (IOException | InterruptedException e) {
            haltProcess(e, log);
        }
    }

    /** Skips the shutdown hook: a node whose state is in doubt must send nothing more. */
    private static void haltProcess(Throwable error, LogBuffer log) {
        try {
            boolean causedByIo = Stream.iterate(error, Objects::nonNull, Throwable::getCause)
                    .anyMatch(IOException.class::isInstance);
            // Anything else is a defect, and its trace cannot be had again.
            LoggerFactory.getLogger(NodeCommand.class)
                    .atError()
                    .setCause(causedByIo ? null : error)
                    .log("the node stopped: {}", causedByIo ? error.getMessage() : error.toString());
            log.drain();
        } finally {
            Runtime.getRuntime().halt(ExitCodes.FAILURE);
        }
    }
}
