package io.edgebid.core.lease;

import io.edgebid.core.model.Site;
import io.edgebid.core.proto.Committee;
import io.edgebid.core.proto.CommitteeMember;
import java.util.HashSet;
import java.util.Set;

/**
 * The members that a committee named when this node's directory did not list them. That directory is outdated, so it does not
 * show that they were removed. It outlives a term.
 */
public final class UnlistedMembers {
    private final Set<CommitteeMember> members = new HashSet<>();
    private long committeeId;

    public void recordCommittee(Committee committee, Site site) {
        if (committee.getId() > committeeId) {
            committeeId = committee.getId();
            Set<Integer> nodes = Set.copyOf(site.listNodes());
            // A later directory that lists one shows that this node has caught up.
            members.removeIf(member -> nodes.contains(member.getNode()));
            committee.getMembersList().stream()
                    .filter(member -> !nodes.contains(member.getNode()))
                    .forEach(members::add);
        }
    }

    boolean contains(CommitteeMember member) {
        return members.contains(member);
    }
}
