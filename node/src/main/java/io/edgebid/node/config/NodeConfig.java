package io.edgebid.node.config;

import io.edgebid.api.json.VersionedFiles;
import io.edgebid.node.config.NegotiationOverrides.AddressingName;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file of {@code edgebid node --config}, as written. Relative paths resolve against its directory, and addresses
 * have the form {@code host:port}.
 *
 * @param node the lowest index among the machines that this process runs
 * @param previousDataDirectories the node refuses to start while one of them has its data
 * @param directoryFile a {@link DirectoryFile}
 * @param peerListenAddress by default loopback, with the port that the directory gives for this node
 * @param apiListenAddress by default {@link #DEFAULT_API_LISTEN_ADDRESS}
 * @param recordDirectory where to write the run record; by default none is written
 * @param shutdownTimeoutS see {@link ShutdownTimeouts}
 */
public record NodeConfig(
        int version,
        String site,
        int node,
        String dataDirectory,
        @Nullable List<String> previousDataDirectories,
        String directoryFile,
        String apiTokenFile,
        Tls tls,
        @Nullable String peerListenAddress,
        @Nullable String apiListenAddress,
        @Nullable String recordDirectory,
        @Nullable Emulation emulation,
        @Nullable NegotiationOverrides negotiation,
        @Nullable Integer shutdownTimeoutS,
        @Nullable ProcessExecutorConfig processExecutor) {
    public static final int VERSION = 1;
    public static final String DEFAULT_API_LISTEN_ADDRESS = "127.0.0.1:7400";

    public NodeConfig {
        if (shutdownTimeoutS != null && (shutdownTimeoutS < 0 || shutdownTimeoutS > ShutdownTimeouts.MAX_SECONDS)) {
            throw new IllegalArgumentException("shutdown_timeout_s must be from 0 to %d, got %d"
                    .formatted(ShutdownTimeouts.MAX_SECONDS, shutdownTimeoutS));
        }
    }

    public static NodeConfig read(Path file) {
        return VersionedFiles.read(file, NodeConfig.class, VERSION);
    }

    /** Returns whether a key is set that only the laboratory's plugin implements. */
    public boolean requiresPlugin() {
        AddressingName addressing = negotiation == null ? null : negotiation.addressing();
        return recordDirectory != null
                || emulation != null
                || (addressing != null && addressing != AddressingName.SPLIT);
    }

    /** Returns this configuration with the models that {@code edited} adds, if its {@code process_executor} differs in no other way. */
    NodeConfig withAddedModels(NodeConfig edited) {
        if (processExecutor == null
                || edited.processExecutor == null
                || !processExecutor.isExtendedBy(edited.processExecutor)) {
            return this;
        }
        return new NodeConfig(
                version,
                site,
                node,
                dataDirectory,
                previousDataDirectories,
                directoryFile,
                apiTokenFile,
                tls,
                peerListenAddress,
                apiListenAddress,
                recordDirectory,
                emulation,
                negotiation,
                shutdownTimeoutS,
                edited.processExecutor);
    }

    /** PEM files: the city's certificate authority, and this node's certificate and key. */
    public record Tls(String authorityFile, String certificateFile, String privateKeyFile) {}

    /**
     * Turns on link emulation.
     *
     * @param directory holds the links and the current faults, shared by the nodes of one host
     * @param sharedClock every node of the city runs on this host, so delays can count from the send time
     */
    public record Emulation(String directory, boolean sharedClock) {}
}
