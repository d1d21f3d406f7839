package io.edgebid.install;

import io.edgebid.api.NodeInfo;
import io.edgebid.install.Inventory.Member;
import io.edgebid.install.MachineSurvey.MachineStatus;
import io.edgebid.node.replication.GroupSize;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to revoke a machine unless those that stay have a quorum. An earlier revocation at the site must be live too, or the
 * generated files would carry both, and cut off two voters at once.
 */
record RemovalCheck(MachineSurvey survey, Set<String> revoked) {

    void checkSites(Inventory next) throws IOException {
        List<String> keptSiteIds =
                next.sites().stream().map(Inventory.SiteEntry::id).toList();
        Inventory inventory = survey.state().inventory();
        for (Inventory.SiteEntry site : inventory.sites()) {
            List<Member> members = inventory.listMembers(site);
            List<Member> remaining = members.stream()
                    .filter(member -> !revoked.contains(member.getName()))
                    .toList();
            if (remaining.size() < members.size() && keptSiteIds.contains(site.id())) {
                checkRemaining(site.id(), remaining, GroupSize.forNodeCount(members.size()));
            }
        }
    }

    private void checkRemaining(String siteId, List<Member> remaining, GroupSize size) throws IOException {
        boolean hasEarlierRevocation = !revoked.containsAll(survey.state().listEverRevoked(siteId));
        Predicate<MachineStatus> isCurrent = status -> !hasEarlierRevocation || status.hasLatestSecrets();
        List<MachineStatus> statuses = survey.pollMachines(remaining, isCurrent, MachineSurvey.RELOAD_TIMEOUT);
        List<String> voters = statuses.stream()
                .filter(status -> isCurrent.test(status) && isReadyVoter(status.node()))
                .map(MachineStatus::machine)
                .toList();
        // A site keeps three voters until it has all the live machines that a larger group needs.
        Member voter = remaining.stream()
                .filter(member -> voters.contains(member.getName()))
                .findFirst()
                .orElse(null);
        boolean small = size != GroupSize.THREE
                && voter != null
                && survey.countVoters(voter) == GroupSize.THREE.getVoterCount();
        int quorumSize = (small ? GroupSize.THREE : size).getCommitQuorum();
        if (voters.size() < quorumSize) {
            String problem = hasEarlierRevocation
                    ? "the previous change of site " + siteId + " is not live, so this one could cost its quorum"
                    : "this change could cost site " + siteId + " its quorum";
            throw new IllegalArgumentException(
                    problem + ": " + quorumSize
                            + " of the machines that stay must be ready voters with their latest files, got " + voters
                            + "; copy the files and wait for 'edgebid city status', or pass --force if the site is not running");
        }
    }

    private static boolean isReadyVoter(@Nullable NodeInfo node) {
        return node != null && node.ready() && node.voter();
    }
}
