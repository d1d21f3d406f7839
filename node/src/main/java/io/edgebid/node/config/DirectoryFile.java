package io.edgebid.node.config;

import static io.edgebid.api.ApiLimits.MAX_RESOURCE_AMOUNT;
import static io.edgebid.api.ApiLimits.checkName;
import static io.edgebid.api.ApiLimits.checkRange;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.json.VersionedFiles;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.TableIds;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The file that all nodes of a city share: each site's shape and each node's peer address. */
public record DirectoryFile(int version, List<SiteEntry> sites) {
    public static final int VERSION = 1;

    public DirectoryFile {

        sites = List.copyOf(sites);
    }

    public static DirectoryFile read(Path file) {
        return VersionedFiles.read(file, DirectoryFile.class, VERSION);
    }

    public static DirectoryFile of(Directory directory, Map<NodeId, String> peerAddresses) {
        List<SiteEntry> entries = new ArrayList<>();
        for (Site site : directory.getSites()) {
            List<NodeEntry> nodes = site.listNodes().stream()
                    .map(index ->
                            new NodeEntry(index, requireNonNull(peerAddresses.get(new NodeId(site.id(), index))), null))
                    .toList();
            entries.add(SiteEntry.of(site, nodes));
        }
        return new DirectoryFile(VERSION, entries);
    }

    public Directory toDirectory() {
        return new Directory(sites.stream().map(SiteEntry::toSite).toList());
    }

    /** Returns each node's entry, with its address unresolved. */
    public Map<NodeId, PeerEntry> parsePeers() {
        Map<NodeId, PeerEntry> peers = new HashMap<>();
        Map<InetSocketAddress, NodeId> owners = new HashMap<>();
        for (SiteEntry site : sites) {
            for (NodeEntry node : site.nodes()) {
                NodeId id = new NodeId(site.id(), node.index());
                InetSocketAddress address = SocketAddresses.parseAddress("peer_address of " + id, node.peerAddress());
                NodeId owner = owners.put(address, id);
                if (owner != null) {
                    throw new IllegalArgumentException(
                            owner + " and " + id + " have the same peer_address " + node.peerAddress());
                }
                peers.put(id, new PeerEntry(address, requireNonNullElse(node.minCertificateGeneration(), 0)));
            }
        }
        return peers;
    }

    /** One site, with its machines by index. */
    public record SiteEntry(
            String id,
            @Nullable String district,
            int uplinkMbps,
            List<Machine> machines,
            List<NodeEntry> nodes,
            @Nullable SitePolicy policy) {
        public SiteEntry {
            checkName("id", id);
            if (TableIds.isTable(id)) {
                throw new IllegalArgumentException("id must not end with " + TableIds.getTableId("") + ", got " + id);
            }
            if (policy != null && policy.failoverWitnesses() != null) {
                checkName("id and " + TableIds.getTableId(""), TableIds.getTableId(id));
            }
            checkRange("uplink_mbps", uplinkMbps, 0, MAX_RESOURCE_AMOUNT);
            machines = List.copyOf(machines);
            nodes = List.copyOf(nodes);
            for (int index = 0; index < machines.size(); index++) {
                Machine machine = machines.get(index);
                checkRange("accelerator_slots", machine.acceleratorSlots(), 0, MAX_RESOURCE_AMOUNT);
                checkRange("memory_mib", machine.memoryMib(), 0, MAX_RESOURCE_AMOUNT);
                int node = machine.node();
                if (node < 0 || node > index || machines.get(node).node() != node) {
                    throw new IllegalArgumentException("node of machine " + index
                            + " must be the lowest machine index of its process, got " + node);
                }
            }
        }

        public static SiteEntry of(Site site, List<NodeEntry> nodes) {
            return new SiteEntry(
                    site.id(),
                    site.district(),
                    Math.toIntExact(site.uplinkMbps()),
                    site.machines(),
                    nodes,
                    site.policy().equals(SitePolicy.NONE) ? null : site.policy());
        }

        private Site toSite() {
            Site site = new Site(
                    id,
                    requireNonNullElse(district, ""),
                    uplinkMbps,
                    machines,
                    requireNonNullElse(policy, SitePolicy.NONE));
            List<Integer> expected = site.listNodes();
            List<Integer> actual = nodes.stream().map(NodeEntry::index).sorted().toList();
            if (expected.isEmpty()) {
                throw new IllegalArgumentException("site " + id + " must have at least one machine");
            }
            if (!actual.equals(expected)) {
                throw new IllegalArgumentException("nodes of site " + id + " must have the indexes " + expected
                        + " that its machines name, got " + actual);
            }
            return site;
        }
    }

    /**
     * One process, with the address at which other nodes reach it.
     *
     * @param minCertificateGeneration its certificates of lower generations are revoked; by default 0
     */
    public record NodeEntry(
            int index, String peerAddress, @Nullable Integer minCertificateGeneration) {}
}
