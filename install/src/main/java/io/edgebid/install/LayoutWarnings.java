package io.edgebid.install;

import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.node.replication.GroupSize;
import java.util.ArrayList;
import java.util.List;

/** Finds the sites of an inventory that one failure can stop. */
public final class LayoutWarnings {
    private LayoutWarnings() {}

    public static List<String> listWarnings(Inventory inventory) {
        List<String> warnings = new ArrayList<>();
        for (Inventory.SiteEntry entry : inventory.sites()) {
            // Only the racks matter, so the machines are numbered without gaps.
            List<Machine> machines = new ArrayList<>();
            inventory
                    .listMembers(entry)
                    .forEach(member -> machines.add(new Machine(machines.size(), 0, 0)
                            .withRack(member.machine().capacity().rack())));
            Site site = new Site(entry.id(), "", 0, machines);
            GroupSize size = GroupSize.forNodeCount(machines.size());
            List<Integer> voters = GroupSize.listFirstVoters(site);
            if (voters.size() < size.getVoterCount()) {
                warnings.add("site " + site.id() + " has fewer than 3 machines, so it tolerates no crash or restart");
            } else if (site.computeRackTolerance(voters, size.getCommitQuorum()) == 0) {
                warnings.add("site %s stops if one rack fails: it needs %d machines with at most %d in each rack"
                        .formatted(site.id(), size.getVoterCount(), size.getFailureTolerance()));
            }
        }
        warnings.addAll(new FailoverLayout(inventory).listWarnings());
        return warnings;
    }
}
