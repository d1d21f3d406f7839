package io.edgebid.lab.cluster;

import static java.util.Objects.requireNonNull;

import io.edgebid.api.ClientConfig;
import io.edgebid.api.json.Json;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.core.model.NodeId;
import io.edgebid.install.NodeAddress;
import io.edgebid.install.NodeFiles;
import io.edgebid.lab.emulation.EmulationFiles;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.node.config.DirectoryFile;
import io.edgebid.node.config.NodeConfig;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.config.SecretFiles;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.config.TokenFile.Entry;
import io.edgebid.node.config.TokenFile.Role;
import io.edgebid.node.tls.CertificateAuthority;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes configurations and certificates. Their paths are relative, so a cluster directory can be copied. */
final class ClusterGenerator {

    private final ClusterSpec spec;
    private final Map<NodeId, NodeAddress> addresses;

    private final String token;
    private final String readOnlyToken;
    private CertificateAuthority authority = CertificateAuthority.generate();

    ClusterGenerator(ClusterSpec spec, Map<NodeId, NodeAddress> addresses, String token) {
        this.spec = spec;
        this.addresses = addresses;

        this.token = token;
        // Derived, so that it too stays the same when a stopped city starts again.
        this.readOnlyToken = TokenFile.computeDigest("read_only " + token);
    }

    /** Writes everything that {@code nodes} need, and no other node's key. */
    void writeHost(ClusterDirectory directory, List<NodeId> nodes) throws IOException {
        if (Files.exists(directory.getAuthorityFile())) {
            // The nodes of a stopped city refuse to open their data for another city.
            authority = CertificateAuthority.generateSuccessor(Files.readString(directory.getAuthorityFile()));
        }
        Map<NodeId, String> peerAddresses = new HashMap<>();
        addresses.forEach((node, address) -> peerAddresses.put(node, address.formatPeerAddress()));
        Files.write(directory.getDirectoryFile(), Json.toBytes(DirectoryFile.of(spec.directory(), peerAddresses)));

        List<Entry> tokens =
                new ArrayList<>(List.of(Entry.of(Role.OPERATOR, token), Entry.of(Role.READ_ONLY, readOnlyToken)));
        ProcessExecutorConfig executor = spec.processExecutor();
        if (executor != null && executor.trustedSources() != null) {
            // Not derived, since an operator must not be able to compute it.
            String adminToken = TokenFile.generateToken();
            tokens.add(Entry.of(Role.ADMIN, adminToken));
            SecretFiles.writeSecret(directory.getClientTokenFile(Role.ADMIN), adminToken);
            JsonFiles.write(directory.getAdminClientFile(), createClientConfig(directory, Role.ADMIN));
        }
        TokenFile.of(tokens).write(directory.getTokenFile());

        EmulationFiles.create(directory.getEmulationDirectory(), spec.city().toLinks());
        EmulationFiles.writeHardware(
                directory.getEmulationDirectory(),
                spec.city().sites().stream().map(CitySite::toHardware).toList());
        for (NodeId node : nodes) {
            writeNode(directory, node, nodes.size() == addresses.size());
        }
        writeClientFiles(directory);
        createManifest(nodes).write(directory.root());
    }

    /** Writes the authority's certificate, and a client configuration and a token for each role. */
    void writeClientFiles(ClusterDirectory directory) throws IOException {

        Files.writeString(
                directory.getAuthorityFile(), authority.getCredential().certificate());
        SecretFiles.writeSecret(directory.getClientTokenFile(Role.OPERATOR), token);
        JsonFiles.write(directory.root().resolve(ClientConfig.FILE_NAME), createClientConfig(directory, Role.OPERATOR));
        SecretFiles.writeSecret(directory.getClientTokenFile(Role.READ_ONLY), readOnlyToken);
        JsonFiles.write(directory.getReadOnlyClientFile(), createClientConfig(directory, Role.READ_ONLY));
    }

    private ClientConfig createClientConfig(ClusterDirectory directory, Role role) {
        List<ClientConfig.Site> sites = spec.city().sites().stream()
                .map(site -> new ClientConfig.Site(
                        site.id(),
                        site.district(),
                        site.latitude(),
                        site.longitude(),
                        spec.directory().getSite(site.id()).listNodes().stream()
                                .map(index -> createManifestNode(new NodeId(site.id(), index))
                                        .apiUrl())
                                .toList(),
                        directory.getClientTokenFile(role).getFileName().toString(),
                        site.failoverWitnesses(),
                        null))
                .toList();
        return new ClientConfig(
                ClientConfig.VERSION,
                spec.city().name(),
                directory.getAuthorityFile().getFileName().toString(),
                sites);
    }

    ClusterManifest createManifest(List<NodeId> nodes) {
        return new ClusterManifest(
                token,
                nodes.stream().map(this::createManifestNode).toList(),
                addresses.values().stream()
                                .anyMatch(address ->
                                        address.toApiUrl().getScheme().equals("https"))
                        ? authority.getCredential().certificate()
                        : null);
    }

    private ClusterManifest.Node createManifestNode(NodeId node) {
        List<Integer> machines = spec.directory().listMachines(node);
        URI apiUrl = requireNonNull(addresses.get(node)).toApiUrl();
        return new ClusterManifest.Node(node.site(), machines, apiUrl, null, null, null);
    }

    private void writeNode(ClusterDirectory directory, NodeId node, boolean sharedClock) throws IOException {
        NodeFiles files = new NodeFiles(directory.getNodeDirectory(node), directory.root());
        NodeAddress address = requireNonNull(addresses.get(node));
        NodeFiles.Options options = new NodeFiles.Options(
                files.relativize(directory.getDataDirectory(node)),
                null,
                files.relativize(directory.getRecordDirectory()),
                new NodeConfig.Emulation(files.relativize(directory.getEmulationDirectory()), sharedClock),
                spec.negotiation(),
                spec.processExecutor());
        files.writeNode(node, address, authority.issueCertificate(node, address.host(), 0), options);
    }
}
