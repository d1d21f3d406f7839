package io.edgebid.node.server;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.Failures;
import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.platform.LogBuffer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The entry point of a node's process, which runs until a signal or a fatal error ends it. */
public final class NodeMain {
    private NodeMain() {}

    /** Takes the command line of {@code edgebid node}, by which {@code cluster down} finds the process. */
    public static void main(String[] arguments) {
        try {
            if (arguments.length != 3 || !arguments[0].equals("node") || !arguments[1].equals("--config")) {
                throw new IllegalArgumentException("the arguments must be node --config FILE");
            }
            runNode(Path.of(arguments[2]));
        } catch (IOException | InterruptedException | RuntimeException e) {
            PrintWriter output = new PrintWriter(System.err, /* autoFlush= */ true, System.err.charset());
            System.exit(Failures.reportFailure(e, Failures::describeFailure, output));
        }
    }

    public static void runNode(Path configFile) throws IOException, InterruptedException {
        LogBuffer log = LogBuffer.install();
        Runtime.getRuntime().addShutdownHook(new Thread(log::drain, "log-drain"));
        NodeServer server = new NodeServer(ResolvedConfig.load(configFile), error -> haltProcess(error, log));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server, log), "shutdown"));
        server.start();
        new CountDownLatch(1).await();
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
            LoggerFactory.getLogger(NodeMain.class)
                    .atError()
                    .setCause(causedByIo ? null : error)
                    .log("the node stopped: {}", causedByIo ? error.getMessage() : error.toString());
            log.drain();
        } finally {
            Runtime.getRuntime().halt(ExitCodes.FAILURE);
        }
    }
}
