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
import org.jspecify.annotations.Nullable;

/** An immutable list of a city's sites. It says nothing about load or round trips. */
public final class Directory {
    /** Every node holds the whole directory, and every leader surveys it. */
    public static final int MAX_SITE_COUNT = 10_000;

    private final Map<String, Site> sitesById = new LinkedHashMap<>();
    private final Map<String, FailoverTable> tablesByOrigin = new LinkedHashMap<>();

    public Directory(List<Site> sites) {
        for (Site site : sites) {
            if (sitesById.put(site.id(), site) != null) {
                throw new IllegalArgumentException("duplicate site id " + site.id());
            }
        }
        for (Site site : sites) {
            for (FailoverTable table : site.policy().listFailoverTables(site.id())) {
                boolean inherited = !table.origin().equals(site.id());
                if (tablesByOrigin.put(table.origin(), table) != null || (inherited && containsSite(table.origin()))) {
                    throw new IllegalArgumentException("inherited_origins must name a site that has left the city, and"
                            + " that no other site inherits, got " + table.origin());
                }
            }
        }
    }

    public boolean containsSite(String siteId) {
        return sitesById.containsKey(siteId);
    }

    /** Returns whether {@code origin} is a listed site, or a failover table that is at home at one. */
    public boolean containsOrigin(String origin) {
        return containsSite(findHomeSiteId(origin));
    }

    /** Returns the site at which the tasks of {@code origin}, a site or a failover table, are at home. */
    public String findHomeSiteId(String origin) {
        FailoverTable table = findTable(origin);
        return table == null ? TableIds.getSiteId(origin) : table.home();
    }

    /** Returns null unless {@code tableId} is that of a declared failover table. */
    public @Nullable FailoverTable findTable(String tableId) {
        return TableIds.isTable(tableId) ? tablesByOrigin.get(TableIds.getSiteId(tableId)) : null;
    }

    /** Lists each site's own table before those that it has inherited. */
    public Collection<FailoverTable> getTables() {
        return Collections.unmodifiableCollection(tablesByOrigin.values());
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
