package io.edgebid.install;

import static java.util.stream.Collectors.toSet;

import io.edgebid.core.model.Site;
import io.edgebid.install.Inventory.Member;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The machines, as {@code SITE.INDEX}, in which two inventories differ.
 *
 * @param replaced they keep their index, on another host or on the operator's order
 * @param changed those whose generated files have changed
 */
public record InventoryChange(List<String> added, List<String> removed, List<String> replaced, List<String> changed) {
    static InventoryChange compareMembers(List<Member> before, List<Member> after, Set<String> replacedByOperator) {
        Map<String, String> oldHosts = new LinkedHashMap<>();
        before.forEach(member -> oldHosts.put(member.getName(), member.machine().host()));
        List<String> added = new ArrayList<>();
        List<String> replaced = new ArrayList<>();
        for (Member member : after) {
            String oldHost = oldHosts.remove(member.getName());
            if (oldHost == null) {
                added.add(member.getName());
            } else if (!oldHost.equals(member.machine().host()) || replacedByOperator.contains(member.getName())) {
                replaced.add(member.getName());
            }
        }
        if (!replaced.containsAll(replacedByOperator)) {
            throw new IllegalArgumentException(
                    "--replace must name existing machines as SITE.INDEX, got " + replacedByOperator);
        }
        return new InventoryChange(added, List.copyOf(oldHosts.keySet()), replaced, List.of());
    }

    InventoryChange withChanged(List<String> names) {
        return new InventoryChange(added, removed, replaced, names);
    }

    Set<String> listRevoked() {
        return Stream.concat(removed.stream(), replaced.stream()).collect(toSet());
    }

    /** Refuses a change that could cost a running city an outage or data. */
    void checkSafety(CityState before, Inventory after) {
        Path oldRoot = before.inventory().getDataRoot();
        Path newRoot = after.getDataRoot();
        if (!oldRoot.equals(newRoot)) {
            throw new IllegalArgumentException("data_directory has changed from " + oldRoot + " to " + newRoot
                    + ", where every site would start empty: pass --force, then move each machine's data while its"
                    + " node is stopped");
        }
        String oldUser = before.inventory().listMembers().getFirst().getUser();
        String newUser = after.listMembers().getFirst().getUser();
        if (!oldUser.equals(newUser)) {
            throw new IllegalArgumentException("user has changed from " + oldUser + " to " + newUser
                    + ", so no node could restart after the copy: pass --force, then copy each machine's files while its"
                    + " node is stopped");
        }
        Set<String> revoked = listRevoked();
        Set<String> siteIds =
                after.sites().stream().map(Inventory.SiteEntry::id).collect(toSet());
        new FailoverLayout(after).checkChange(before.inventory());
        for (Inventory.SiteEntry site : before.inventory().sites()) {
            // That key says that the site is gone, so its witnesses are checked although it leaves.
            if (!siteIds.contains(site.id())
                    && after.listFailoverTables().stream()
                            .anyMatch(table -> table.origin().equals(site.id()))) {
                continue;
            }
            if (!siteIds.contains(site.id())) {
                throw new IllegalArgumentException("the inventory no longer has site " + site.id()
                        + ": to revoke its certificates and delete its tokens, stop it first and pass --force");
            }
            List<Member> members = before.inventory().listMembers(site);
            List<String> lost = members.stream()
                    .map(Member::getName)
                    .filter(revoked::contains)
                    .toList();
            int tolerance = members.size() < Site.MIN_VOTER_COUNT ? 0 : 1;
            if (lost.size() > tolerance) {
                throw new IllegalArgumentException(
                        "removing or replacing " + lost + " can cost site " + site.id()
                                + " its quorum: change one of at least three machines at a time, or pass --force if the site is not running");
            }
        }
        after.sites().forEach(site -> checkFounders(after, site));
        for (String name : before.machines().keySet()) {
            String siteId = CityState.parseSiteId(name);
            if (siteIds.contains(siteId) && !before.tokens().containsKey(siteId)) {
                throw new IllegalArgumentException(
                        "site " + siteId + " was removed, and other sites may still have records of it:"
                                + " choose a new id, or pass --force if it has kept its data or never ran");
            }
        }
    }

    /** A site's lowest indexes found an empty site if none of them has a log and they reach no other machine. */
    private void checkFounders(Inventory after, Inventory.SiteEntry site) {
        List<String> names =
                after.listMembers(site).stream().map(Member::getName).toList();
        List<String> founders = names.stream().limit(Site.MIN_VOTER_COUNT).toList();
        Predicate<String> isNew = name -> added.contains(name) || replaced.contains(name);
        if (founders.stream().allMatch(isNew) && !names.stream().allMatch(isNew)) {
            throw new IllegalArgumentException(
                    "the lowest indexes " + founders + " are all new, so they could start site " + site.id()
                            + " again without its data: add them one at a time, or use higher indexes");
        }
    }
}
