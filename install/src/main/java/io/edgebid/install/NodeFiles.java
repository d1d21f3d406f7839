package io.edgebid.install;

import io.edgebid.api.json.Json;
import io.edgebid.core.model.NodeId;
import io.edgebid.node.config.NegotiationOverrides;
import io.edgebid.node.config.NodeConfig;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.SecretFiles;
import io.edgebid.node.tls.Credential;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The generated files of one node. They name each other by relative paths, so they can be copied anywhere.
 *
 * @param sharedDirectory holds the files that the nodes of one site can share; may be {@code nodeDirectory}
 */
public record NodeFiles(Path nodeDirectory, Path sharedDirectory) {
    public static final String CONFIG_FILE_NAME = "config.json";
    public static final String DIRECTORY_FILE_NAME = "directory.json";
    public static final String AUTHORITY_FILE_NAME = "authority.pem";
    public static final String TOKEN_FILE_NAME = "tokens.json";

    private static final String CERTIFICATE_FILE_NAME = "certificate.pem";
    private static final String PRIVATE_KEY_FILE_NAME = "private-key.pem";

    /** The keys of {@link NodeConfig} in which an installed node differs from a benchmark's. */
    public record Options(
            String dataDirectory,
            @Nullable List<String> previousDataDirectories,
            @Nullable String recordDirectory,
            NodeConfig.@Nullable Emulation emulation,
            @Nullable NegotiationOverrides negotiation,
            @Nullable ProcessExecutorConfig processExecutor) {}

    /** Returns {@code SITE.INDEX}, the form of a node's id in file names. */
    public static String formatName(NodeId node) {
        return node.site() + "." + node.index();
    }

    /** Writes the node's configuration, certificate and key. The caller writes the shared files. */
    public void writeNode(NodeId node, NodeAddress address, Credential credential, Options options) throws IOException {
        Files.createDirectories(nodeDirectory);
        credential.writeFiles(
                nodeDirectory.resolve(CERTIFICATE_FILE_NAME), nodeDirectory.resolve(PRIVATE_KEY_FILE_NAME));
        NodeConfig config = new NodeConfig(
                NodeConfig.VERSION,
                node.site(),
                node.index(),
                options.dataDirectory(),
                options.previousDataDirectories(),
                relativize(sharedDirectory.resolve(DIRECTORY_FILE_NAME)),
                relativize(sharedDirectory.resolve(TOKEN_FILE_NAME)),
                new NodeConfig.Tls(
                        relativize(sharedDirectory.resolve(AUTHORITY_FILE_NAME)),
                        CERTIFICATE_FILE_NAME,
                        PRIVATE_KEY_FILE_NAME),
                NetUtil.toSocketAddressString(address.listenHost(), address.peerPort()),
                NetUtil.toSocketAddressString(address.listenHost(), address.apiPort()),
                options.recordDirectory(),
                options.emulation(),
                options.negotiation(),
                /* shutdownTimeoutS= */ null,
                options.processExecutor());
        // Private, since the environment of a model may hold a secret.
        SecretFiles.writeSecret(nodeDirectory.resolve(CONFIG_FILE_NAME), Json.toPrettyText(config) + "\n");
    }

    /** Returns {@code path} as the configuration names it. */
    public String relativize(Path path) {
        return nodeDirectory.relativize(path).toString();
    }
}
