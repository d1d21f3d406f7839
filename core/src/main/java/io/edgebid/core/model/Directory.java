package io.edgebid.core.model;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** An immutable list of a city's sites. It says nothing about load or round trips. */
public final class Directory {
    /** Every node holds the whole directory, and every leader surveys it. */
    public static final int MAX_SITE_COUNT = 10_000;

    private final Map<String, Site> sitesById = new LinkedHashMap<>();

    public Directory(List<Site> sites) {
        for (Site site : sites) {
            if (sitesById.put(site.id(), site) != null) {
                throw new IllegalArgumentException("duplicate site id " + site.id());
            }
        }
    }

    public boolean containsSite(String siteId) {
        return sitesById.containsKey(siteId);
    }

    /** Returns whether {@code origin} is a listed site, or the failover table of one. */
    public boolean containsOrigin(String origin) {
        return containsSite(TableIds.getSiteId(origin));
    }

    public Site getSite(String siteId) {
        Site site = sitesById.get(siteId);
        if (site == null) {
            throw new IllegalArgumentException("unknown site " + siteId);
        }
        return site;
    }

    /** As {@link #getSite}, but for an id from the ledger: a site that is not listed has no machine and never replies. */
    public Site getSiteOrAbsent(String siteId) {
        return containsSite(siteId) ? getSite(siteId) : new Site(siteId, "", 0, List.of());
    }

    /** Returns a value that is equal for two directories with the same site ids. */
    public long computeSiteIdsDigest() {
        String ids = sitesById.keySet().stream().sorted().collect(Collectors.joining("\n"));
        CRC32C checksum = new CRC32C();
        checksum.update(ByteString.copyFromUtf8(ids).toByteArray());
        return checksum.getValue();
    }

    public Collection<Site> getSites() {
        return Collections.unmodifiableCollection(sitesById.values());
    }

    /** Returns every node, by site and then by index. */
    public List<NodeId> listNodes() {
        return getSites().stream()
                .flatMap(site -> site.listNodes().stream().map(index -> new NodeId(site.id(), index)))
                .toList();
    }

    /** Returns the indexes of the machines that {@code node} runs, in ascending order. */
    public List<Integer> listMachines(NodeId node) {
        List<Machine> machines = getSite(node.site()).machines();
        return IntStream.range(0, machines.size())
                .filter(index -> machines.get(index).node() == node.index())
                .boxed()
                .toList();
    }
}
