package io.edgebid.node.config;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.node.runtime.NodeSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A {@link NodeConfig} with its defaults applied and its directory loaded.
 *
 * @param fileAttributes from before the files were read, so that no later change is missed
 */
public record ResolvedConfig(
        Path file,
        NodeConfig declared,
        NodeSettings settings,
        Map<NodeId, PeerEntry> peers,
        InetSocketAddress peerListenAddress,
        InetSocketAddress apiListenAddress,
        List<Object> fileAttributes) {

    /** Reads {@code file}, throwing an {@link InvalidInputException} that names the file at fault. */
    public static ResolvedConfig load(Path file) {
        return resolveConfig(file, NodeConfig.read(file));
    }

    /** Returns the same declared configuration with the directory, and any added models, that are now on disk. */
    public ResolvedConfig reloadDirectory() {
        ResolvedConfig reloaded = resolveConfig(file, declared.withAddedModels(NodeConfig.read(file)));
        // A process's lease covers its machines, so a machine that changed process could run a task twice.
        if (!reloaded.mapSecondaryMachinesToNodes().equals(mapSecondaryMachinesToNodes())) {
            throw new InvalidInputException(
                    resolvePath(declared.directoryFile()),
                    "the machines that share a node cannot change while their site runs");
        }
        return reloaded;
    }

    private Map<Integer, Integer> mapSecondaryMachinesToNodes() {
        List<Machine> machines = settings.directory().getSite(declared.site()).machines();
        return IntStream.range(0, machines.size())
                .filter(index -> machines.get(index).node() != index)
                .boxed()
                .collect(Collectors.toMap(
                        index -> index, index -> machines.get(index).node()));
    }

    private static ResolvedConfig resolveConfig(Path file, NodeConfig config) {
        List<Object> fileAttributes = ConfigFiles.of(file, config).readAttributes();
        Path directoryPath = file.resolveSibling(config.directoryFile());
        DirectoryFile directoryFile = DirectoryFile.read(directoryPath);
        Directory directory = attributeErrors(directoryPath, directoryFile::toDirectory);
        Map<NodeId, PeerEntry> peers = attributeErrors(directoryPath, directoryFile::parsePeers);
        NodeId id = new NodeId(config.site(), config.node());
        PeerEntry ownEntry = peers.get(id);
        if (ownEntry == null) {
            throw new InvalidInputException(
                    file, "node " + id.index() + " of site " + id.site() + " is not in " + directoryPath);
        }
        String peerAddress = requireNonNullElse(
                config.peerListenAddress(), "127.0.0.1:" + ownEntry.address().getPort());
        String apiAddress = requireNonNullElse(config.apiListenAddress(), NodeConfig.DEFAULT_API_LISTEN_ADDRESS);
        NegotiationOverrides overrides = config.negotiation();
        NegotiationPolicy policy =
                overrides == null ? NegotiationPolicy.DEFAULT : overrides.toPolicy(/* baseline= */ null);
        return attributeErrors(
                file,
                () -> new ResolvedConfig(
                        file,
                        config,
                        new NodeSettings(id, directory, policy),
                        peers,
                        resolveAddress("peer_listen_address", peerAddress),
                        resolveAddress("api_listen_address", apiAddress),
                        fileAttributes));
    }

    /** Resolves a path of {@link #declared} against the configuration file's directory. */
    public Path resolvePath(String path) {
        return file.resolveSibling(path);
    }

    public ConfigFiles listFiles() {
        return ConfigFiles.of(file, declared);
    }

    public TokenFile readTokens() throws IOException {
        return TokenFile.read(resolvePath(declared.apiTokenFile()));
    }

    private static InetSocketAddress resolveAddress(String field, String value) {
        InetSocketAddress parsed = SocketAddresses.parseAddress(field, value);
        InetSocketAddress resolved = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
        if (resolved.isUnresolved()) {
            throw new IllegalArgumentException(field + " has an unknown host: " + value);
        }
        return resolved;
    }

    private static <T> T attributeErrors(Path file, Supplier<T> conversion) {
        try {
            return conversion.get();
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException(file + ": " + e.getMessage(), e);
        }
    }
}
