package io.edgebid.node.replication;

import io.edgebid.core.model.Site;
import io.edgebid.node.proto.GroupId;
import java.util.List;

/**
 * How many voters a group has when it is complete, and its quorums. One disk may be stale, so every recovery quorum shares two
 * nodes with every commit quorum, also while a replacement leaves one voter fewer. See journal/six-voters.md.
 */
public enum GroupSize {
    /** Its quorums follow the voters that it has, since a site may have fewer nodes: a majority, and all for a recovery. */
    THREE(3, 2, 3),
    FIVE(5, 3, 4),
    SIX(6, 4, 4);

    private final int voterCount;
    private final int commitQuorum;
    private final int recoveryQuorum;

    GroupSize(int voterCount, int commitQuorum, int recoveryQuorum) {
        this.voterCount = voterCount;
        this.commitQuorum = commitQuorum;
        this.recoveryQuorum = recoveryQuorum;
    }

    /** Returns the size that a site of {@code nodeCount} nodes grows or shrinks to. */
    public static GroupSize forNodeCount(int nodeCount) {
        return nodeCount >= SIX.voterCount ? SIX : nodeCount >= FIVE.voterCount ? FIVE : THREE;
    }

    /** Returns the voters of a site's first group. */
    public static List<Integer> listFirstVoters(Site site) {
        return SIX.chooseVoters(site);
    }

    /** The same for a group of at most this size. */
    List<Integer> chooseVoters(Site site) {
        return site.chooseVoters(List.of(), site.listNodes(), limitToSite(site).voterCount);
    }

    /** Returns the largest size, up to this one, that {@code site} has the nodes for. */
    GroupSize limitToSite(Site site) {
        return forNodeCount(Math.min(voterCount, site.listNodes().size()));
    }

    static GroupSize decode(GroupId group) {
        return decode(group.getVoterCount());
    }

    static GroupSize decode(int encodedCount) {
        return switch (encodedCount) {
            case 0 -> THREE;
            case 5 -> FIVE;
            case 6 -> SIX;
            default -> throw new IllegalArgumentException("voter_count must be 0, 5 or 6, got " + encodedCount);
        };
    }

    /** A group of three has the id that it had in release 0.5.0, whose nodes compare ids without this field. */
    int encode() {
        return this == THREE ? 0 : voterCount;
    }

    public int getVoterCount() {
        return voterCount;
    }

    /** Elections and leadership checks need as many. */
    public int getCommitQuorum() {
        return commitQuorum;
    }

    /** The same for a group that now has {@code currentVoterCount} voters. */
    int getCommitQuorum(int currentVoterCount) {
        return this == THREE ? currentVoterCount / 2 + 1 : commitQuorum;
    }

    /** Of a complete group. */
    int getRecoveryQuorum() {
        return recoveryQuorum;
    }

    /** Returns how many voters of a complete group may fail at once. */
    public int getFailureTolerance() {
        return voterCount - commitQuorum;
    }
}
