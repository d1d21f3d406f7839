package io.edgebid.install;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.install.Inventory.Member;
import io.edgebid.node.config.DirectoryFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Decides which directory file each site gets. A node accepts a machine of another site whose index is above those in
 * its own file, so only a site that gains a machine needs the next revision. That has every earlier machine too, so of any
 * two nodes at least one has the other's address. Any other change gives all sites revision 0 again.
 */
record DirectoryRevisions(CityState state) {
    /** Returns {@code next}, with a revision for each machine that other sites need not learn of. */
    CityState assignRevisions(CityState next) {
        int revision = findLatestRevision();
        DirectoryFile current = createDirectory(revision);
        Map<String, Integer> machineCounts = current.sites().stream()
                .collect(Collectors.toMap(
                        DirectoryFile.SiteEntry::id, site -> site.machines().size()));
        Map<String, Integer> revisions = new HashMap<>(state.getDirectoryRevisions());
        for (Member member : next.inventory().listMembers()) {
            if (member.machine().index()
                    >= machineCounts.getOrDefault(member.site().id(), Integer.MAX_VALUE)) {
                revisions.put(member.getName(), revision + 1);
            }
        }
        CityState appended = next.withDirectoryRevisions(revisions);
        return new DirectoryRevisions(appended).createDirectory(revision).equals(current)
                ? appended
                : next.withDirectoryRevisions(Map.of());
    }

    int findLatestRevision() {
        return state.getDirectoryRevisions().values().stream().reduce(0, Math::max);
    }

    int findRevision(Inventory.SiteEntry site) {
        return state.inventory().listMembers(site).stream()
                .map(this::getRevision)
                .reduce(0, Math::max);
    }

    DirectoryFile createDirectory(int revision) {
        // A removed machine stays in the list as absent, or other sites would take it for an added one.
        Map<String, Integer> revokedCounts = new HashMap<>();
        Map<String, Integer> siteMinimums = state.findSiteMinGenerations();
        state.machines().forEach((name, machine) -> {
            if (machine.credential() == null
                    || machine.minGeneration() > siteMinimums.getOrDefault(CityState.parseSiteId(name), 0)) {
                revokedCounts.merge(CityState.parseSiteId(name), CityState.parseIndex(name) + 1, Math::max);
            }
        });
        return new DirectoryFile(
                DirectoryFile.VERSION,
                state.inventory().sites().stream()
                        .map(site -> createEntry(site, revision, revokedCounts.getOrDefault(site.id(), 0)))
                        .toList());
    }

    private int getRevision(Member member) {
        return state.getDirectoryRevisions().getOrDefault(member.getName(), 0);
    }

    private DirectoryFile.SiteEntry createEntry(Inventory.SiteEntry site, int revision, int minMachineCount) {
        List<Machine> machines = new ArrayList<>();
        List<DirectoryFile.NodeEntry> nodes = new ArrayList<>();
        for (Member member : state.inventory().listMembers(site)) {
            MachineConfig machine = member.machine();
            if (getRevision(member) <= revision) {
                while (machines.size() < machine.index()) {
                    machines.add(Machine.createAbsent(machines.size()));
                }
                machines.add(machine.capacity());
                nodes.add(new DirectoryFile.NodeEntry(
                        machine.index(),
                        machine.address().formatPeerAddress(),
                        state.getMachine(member).minGeneration()));
            }
        }
        return DirectoryFile.SiteEntry.of(
                new Site(
                                site.id(),
                                requireNonNullElse(site.district(), ""),
                                requireNonNull(site.uplinkMbps()),
                                machines,
                                site.resolvePolicy(state.inventory().policy()))
                        .padMachines(minMachineCount),
                nodes);
    }
}
