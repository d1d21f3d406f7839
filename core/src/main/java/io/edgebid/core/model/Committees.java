package io.edgebid.core.model;

import io.edgebid.core.proto.Committee;
import io.edgebid.core.proto.CommitteeMember;
import java.util.List;

/**
 * The quorums of a committee. Any set of members that grants a fallback lease shares a member with any set that retires
 * the committee. The safety argument is in journal/fallback-leases.md.
 */
public final class Committees {

    /** With fewer, two voters that have a quorum could not retire a small committee by themselves. */
    public static final int MIN_GRANTING_COUNT = Site.QUORUM_VOTER_COUNT + 1;

    /** A smaller site has no committee, since too few of its nodes would survive the loss of its quorum. */
    public static final int MIN_NODE_COUNT = MIN_GRANTING_COUNT + Site.QUORUM_VOTER_COUNT;

    private Committees() {}

    /** Returns how many members' promises grant a lease. */
    public static int getGrantingCount(Committee committee) {
        return Math.max(MIN_GRANTING_COUNT, committee.getMembersCount() - Site.QUORUM_VOTER_COUNT);
    }

    /** Returns how many members leave too few others to grant a lease: three at most. */
    public static int getRetiringCount(Committee committee) {
        return committee.getMembersCount() - getGrantingCount(committee) + 1;
    }

    /** Lists the members that collect the promises, one of which is alive whenever enough members are. */
    public static List<CommitteeMember> listRelays(Committee committee) {
        return committee
                .getMembersList()
                .subList(0, Math.min(committee.getMembersCount(), Site.QUORUM_VOTER_COUNT + 1));
    }

    public static CommitteeMember createMember(int node, long incarnation) {
        return CommitteeMember.newBuilder()
                .setNode(node)
                .setIncarnation(incarnation)
                .build();
    }
}
