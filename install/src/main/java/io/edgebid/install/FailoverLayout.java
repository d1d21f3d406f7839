package io.edgebid.install;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.model.FailoverTable;
import io.edgebid.install.Inventory.SiteEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the failover witnesses of an inventory, and their changes. A site without a district counts as a district of its own. */
final class FailoverLayout {
    private final Inventory inventory;
    private final Map<String, SiteEntry> sitesById;

    FailoverLayout(Inventory inventory) {
        this.inventory = inventory;
        this.sitesById = inventory.sites().stream().collect(Collectors.toMap(SiteEntry::id, site -> site));
    }

    static void checkTables(List<FailoverTable> tables, Set<String> siteIds) {
        Set<String> origins = new HashSet<>();
        for (FailoverTable table : tables) {
            boolean inherited = !table.origin().equals(table.home());
            if (!origins.add(table.origin()) || (inherited && siteIds.contains(table.origin()))) {
                throw new IllegalArgumentException("policy of site " + table.home() + ": inherited_origins must name a"
                        + " site that has left the inventory, and that no other site inherits, got " + table.origin());
            }
            if (!siteIds.containsAll(table.witnesses()) || table.witnesses().contains(table.origin())) {
                throw new IllegalArgumentException(
                        describeKey(table) + " must name other sites of the city, got " + table.witnesses());
            }
        }
    }

    /** Refuses two witnesses in one district if the city has a better choice, since its outage would stop the tasks everywhere. */
    void checkDistricts() {
        for (FailoverTable table : inventory.listFailoverTables()) {
            List<String> proposal = proposeWitnesses(table);
            if (countDistricts(table.witnesses()) < table.witnesses().size()
                    && proposal.size() == table.witnesses().size()) {
                throw new IllegalArgumentException(
                        "%s must be in three different districts, got %s; the nearest such sites are %s"
                                .formatted(describeKey(table), table.witnesses(), proposal));
            }
        }
    }

    /** Lists the tables that the outage of one district would leave with no spare witness, or with no quorum. */
    List<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        for (FailoverTable table : inventory.listFailoverTables()) {
            String homeDistrict = findDistrict(table.home());
            if (countDistricts(table.witnesses()) < table.witnesses().size()) {
                warnings.add("the failover tasks of site %s stop everywhere if one district fails, which has two of %s"
                        .formatted(table.origin(), table.witnesses()));
            } else if (table.witnesses().stream().map(this::findDistrict).anyMatch(homeDistrict::equals)) {
                warnings.add("the failover tasks of site %s have no spare witness if the district of site %s fails"
                        .formatted(table.origin(), table.home()));
            }
        }
        return warnings;
    }

    /** Only the witnesses have a table, so a change that leaves fewer than two of them loses its tasks. */
    void checkChange(Inventory before) {
        Map<String, FailoverTable> tablesByOrigin = inventory.listFailoverTables().stream()
                .collect(Collectors.toMap(FailoverTable::origin, table -> table));
        for (FailoverTable previous : before.listFailoverTables()) {
            FailoverTable next = tablesByOrigin.get(previous.origin());
            if (next == null) {
                throw new IllegalArgumentException(("the failover tasks of site %s would stop: keep its witnesses, give"
                                + " another site the policy 'inherited_origins: {%s: %s}', or pass --force")
                        .formatted(previous.origin(), previous.origin(), previous.witnesses()));
            }
            if (next.witnesses().stream().filter(previous.witnesses()::contains).count() < 2) {
                throw new IllegalArgumentException(
                        "%s replace more than one of %s, which loses the tasks: replace one at a time, or pass --force"
                                .formatted(describeKey(next), previous.witnesses()));
            }
        }
    }

    /** Returns the nearest site of each of the nearest districts other than the home's. A city with few districts has too few. */
    private List<String> proposeWitnesses(FailoverTable table) {
        SiteEntry home = sitesById.get(table.home());
        Set<String> districts = new HashSet<>(Set.of(findDistrict(table.home())));
        List<String> proposal = new ArrayList<>();
        List<SiteEntry> nearest = new ArrayList<>(inventory.sites());
        if (home != null) {
            nearest.sort(Comparator.comparingDouble(site -> computeDistanceDegrees(home, site)));
        }
        for (SiteEntry site : nearest) {
            if (proposal.size() < table.witnesses().size() && districts.add(findDistrict(site.id()))) {
                proposal.add(site.id());
            }
        }
        return proposal;
    }

    /** Takes a city for flat. Infinite if a site has no coordinates. */
    private static double computeDistanceDegrees(SiteEntry first, SiteEntry second) {
        if (first.latitude() == null
                || first.longitude() == null
                || second.latitude() == null
                || second.longitude() == null) {
            return Double.POSITIVE_INFINITY;
        }
        return Math.hypot(
                first.latitude() - second.latitude(),
                (first.longitude() - second.longitude()) * Math.cos(Math.toRadians(first.latitude())));
    }

    private long countDistricts(List<String> siteIds) {
        return siteIds.stream().map(this::findDistrict).distinct().count();
    }

    private String findDistrict(String siteId) {
        SiteEntry site = sitesById.get(siteId);
        return requireNonNullElse(site == null ? null : site.district(), "site " + siteId);
    }

    private static String describeKey(FailoverTable table) {
        return "policy of site " + table.home() + ": "
                + (table.origin().equals(table.home()) ? "failover_witnesses" : "inherited_origins." + table.origin());
    }
}
