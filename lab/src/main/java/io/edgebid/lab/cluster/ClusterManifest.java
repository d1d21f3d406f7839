package io.edgebid.lab.cluster;

import io.edgebid.api.json.Json;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteAccess;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.node.config.SecretFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}: how to reach a city's nodes and how to restart them.
 *
 * @param authority the PEM certificate that verifies the nodes; null if all of them listen on loopback
 */
public record ClusterManifest(
        String token, List<Node> nodes, @Nullable String authority) {
    public static final String FILE_NAME = "cluster.json";

    /** One process. The last three components are null in the manifest of a city that spans several hosts. */
    public record Node(
            String site,
            List<Integer> machines,
            URI apiUrl,
            @Nullable Long pid,
            @Nullable String dataDirectory,
            @Nullable List<String> command) {
        public NodeId toNodeId() {
            return new NodeId(site, machines.getFirst());
        }

        Node withProcess(long newPid, Path newDataDirectory, List<String> newCommand) {
            return new Node(site, machines, apiUrl, newPid, newDataDirectory.toString(), newCommand);
        }
    }

    public static ClusterManifest read(Path directory) {
        return JsonFiles.read(directory.resolve(FILE_NAME), ClusterManifest.class);
    }

    void write(Path directory) throws IOException {
        SecretFiles.writeSecret(directory.resolve(FILE_NAME), Json.toPrettyText(this));
    }

    /** Returns the least {@code --processes-per-site} that gives these nodes. */
    public int countProcessesPerSite() {
        return nodes.stream().mapToInt(node -> node.toNodeId().index() + 1).reduce(Site.MIN_VOTER_COUNT, Math::max);
    }

    /** Returns a client for each node that never fails over to another. */
    public Map<NodeId, SiteClient> createNodeClients(ClientTransport transport) {
        Map<NodeId, SiteClient> clients = new LinkedHashMap<>();
        nodes.forEach(node -> clients.put(
                node.toNodeId(),
                new SiteClient(transport, new SiteAccess(node.site(), List.of(node.apiUrl()), token, authority))));
        return clients;
    }

    public SiteAccess getSiteAccess(String site) {
        return new SiteAccess(site, listApiUrls(site), token, authority);
    }

    public List<SiteAccess> listSiteAccess() {
        return listSites().stream().map(this::getSiteAccess).toList();
    }

    public List<String> listSites() {
        return nodes.stream().map(Node::site).distinct().toList();
    }

    public List<URI> listApiUrls(String site) {
        List<URI> urls = nodes.stream()
                .filter(node -> node.site().equals(site))
                .map(Node::apiUrl)
                .toList();
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("the cluster has no site " + site);
        }
        return urls;
    }
}
