package io.edgebid.node.replication;

import io.edgebid.core.model.Formats;
import io.edgebid.node.proto.CommitPoint;
import io.edgebid.node.proto.Fence;
import io.edgebid.node.proto.LogPosition;
import io.edgebid.node.proto.LogSource;
import io.edgebid.node.proto.Member;
import io.edgebid.node.proto.Membership;
import io.edgebid.node.proto.Resize;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whose acceptance of a fence shows that this node's log has every committed entry, by the statuses of one moment, and which
 * group may then be founded from that log. The safety argument is in docs/replication.md.
 */
final class RecoveryQuorum {
    /** At least {@code count} of {@code nodes}. */
    private record Requirement(List<Integer> nodes, int count) {
        static Requirement requireAll(Collection<Integer> nodes) {
            return new Requirement(List.copyOf(nodes), nodes.size());
        }

        boolean isMetBy(Collection<Integer> others) {
            return nodes.stream().filter(others::contains).count() >= count;
        }
    }

    private final LocalNode local;
    private final StatusTable peers;
    private final SiteDisks disks;
    private final LogPosition position;
    private final List<Membership> memberships;
    private final GroupSize logSize;
    private final @Nullable Resize resize;
    private final List<Requirement> requirements = new ArrayList<>();
    /** Those of the requirements that are present: this node, then voters first. */
    private final SequencedSet<Integer> presentNodes = new LinkedHashSet<>();

    RecoveryQuorum(LocalNode local, StatusTable peers) {
        this.local = local;
        this.peers = peers;
        this.disks = new SiteDisks(local, peers);
        this.position = local.getStore().getPosition();
        this.memberships = local.getStore().getLatestMemberships();
        this.logSize = GroupSize.decode(position.getGroup());
        this.resize = memberships.isEmpty() || !memberships.getFirst().hasResize()
                ? null
                : memberships.getFirst().getResize();
        switch (logSize) {
            case THREE -> requirements.add(Requirement.requireAll(listPossibleVoters()));
            case FIVE -> requireAllButOne(memberships.getFirst());
            case SIX ->
                requirements.add(new Requirement(
                        listNodes(memberships.getFirst().getVotersList()), logSize.getRecoveryQuorum()));
        }
        if (resize != null) {
            // A group of the new size may have been founded, and have committed.
            GroupSize newSize = GroupSize.decode(resize.getVoterCount());
            requirements.add(
                    newSize == GroupSize.THREE
                            ? Requirement.requireAll(resize.getNodesList())
                            : new Requirement(resize.getNodesList(), newSize.getRecoveryQuorum()));
        }
        presentNodes.add(local.getId().index());
        requirements.forEach(requirement ->
                requirement.nodes().stream().filter(this::isPresent).forEach(presentNodes::add));
    }

    static List<Integer> listNodes(List<Member> members) {
        return members.stream().map(Member::getNode).toList();
    }

    /** An entry commits on three. While a voter is lacking, they may include its predecessor or its successor. */
    private void requireAllButOne(Membership latest) {
        List<Integer> voters = listNodes(latest.getVotersList());
        requirements.add(new Requirement(voters, logSize.getCommitQuorum()));
        SequencedSet<Integer> nodes = new LinkedHashSet<>(voters);
        if (voters.size() < logSize.getVoterCount()) {
            nodes.addAll(listNodes(latest.getLearnersList()));
            if (!isCommitted(latest)) {
                if (memberships.size() == 1) {
                    // The group may never have committed, and another with a fifth voter may have followed.
                    requirements.add(Requirement.requireAll(voters));
                }
                nodes.addAll(listNodes(memberships.getLast().getVotersList()));
            }
        }
        requirements.add(new Requirement(List.copyOf(nodes), nodes.size() - 1));
    }

    /** Without a log, or in a group of three: each node that may hold a committed entry which this node's log lacks. */
    private SequencedSet<Integer> listPossibleVoters() {
        SequencedSet<Integer> nodes = new LinkedHashSet<>();
        memberships.forEach(membership -> nodes.addAll(listNodes(membership.getVotersList())));
        if (memberships.isEmpty()) {
            nodes.addAll(local.getVoters());
        } else {
            Membership latest = memberships.getFirst();
            if (latest.getVotersCount() < logSize.getVoterCount()) {
                // The learner's promotion can commit on the learner and only one of these voters.
                nodes.addAll(listNodes(latest.getLearnersList()));
            }
            boolean quorumProven = resize == null && hasFixedQuorum(latest) && disks.hasProvenQuorum(latest);
            nodes.removeIf(
                    node -> !isPresent(node) && (quorumProven || (isCommitted(latest) && !hasMember(latest, node))));
        }
        streamFences(local, peers).filter(this::mayHaveNewerGroup).forEach(fence -> nodes.addAll(fence.getNodesList()));
        return nodes;
    }

    /** Returns whether any later entry, also a change of members, can commit only on one of any two latest voters. */
    private boolean hasFixedQuorum(Membership latest) {
        return (latest.getLearnersCount() == 0 || latest.getVotersCount() == logSize.getVoterCount())
                && memberships.stream()
                        .anyMatch(each ->
                                isCommitted(each) && each.getVotersList().equals(latest.getVotersList()));
    }

    /** The previous membership then no longer matters. */
    private boolean isCommitted(Membership membership) {
        CommitPoint commitPoint = local.getCommitPoint();
        return commitPoint.getPosition().getGroup().equals(position.getGroup())
                && commitPoint.getMembership().equals(membership);
    }

    private static boolean hasMember(Membership membership, int node) {
        return listNodes(membership.getVotersList()).contains(node)
                || listNodes(membership.getLearnersList()).contains(node);
    }

    static Stream<Fence> streamFences(LocalNode local, StatusTable peers) {
        return Stream.concat(
                Stream.of(local.getFence()),
                peers.listPeers().stream().map(peer -> peer.status().getFence()));
    }

    /** The requirement of a planned resize covers the groups of its size. */
    private boolean mayHaveNewerGroup(Fence fence) {
        return LogOrder.isNewer(fence.getGroup(), position.getGroup())
                && !LogOrder.isNewer(local.getCommitPoint().getPosition(), fence.getPosition())
                && (resize == null || GroupSize.decode(fence.getGroup()) == GroupSize.THREE);
    }

    private boolean isPresent(int node) {
        return node == local.getId().index() || peers.findPeer(node).isPresent();
    }

    SequencedSet<Integer> getPresentNodes() {
        return presentNodes;
    }

    /** Returns whether {@code nodes} include a quorum in which at most one disk is empty or copied. */
    boolean isMetBy(Collection<Integer> nodes) {
        List<Integer> untrusted = new ArrayList<>(disks.listUntrustedVoters());
        untrusted.retainAll(nodes);
        List<Integer> counted = new ArrayList<>(nodes);
        counted.removeAll(untrusted.stream().skip(1).toList());
        return requirements.stream().allMatch(requirement -> requirement.isMetBy(counted));
    }

    /** Returns whether too many disks are untrusted, or an operator has said that the newest log is a backup. */
    private boolean mayDisksLackEntries() {
        boolean loneCopy = disks.listUntrustedVoters().size() == 1
                && memberships.getFirst().getVotersCount() == 1;
        return loneCopy || !isMetBy(presentNodes) || disks.hasNewestLog(LogSource.LOG_SOURCE_RESTORED);
    }

    /** Lists the absent nodes of each requirement that the present ones do not meet. */
    List<Integer> listMissingNodes() {
        return requirements.stream()
                .filter(requirement -> !requirement.isMetBy(presentNodes))
                .flatMap(requirement -> requirement.nodes().stream())
                .filter(node -> !isPresent(node))
                .distinct()
                .toList();
    }

    /** Returns why this node's log may lack a committed entry, unless an operator has accepted that by restoring it. */
    @Nullable
    String findUnmetPrecondition() {
        List<Integer> missingNodes = listMissingNodes();
        if (!missingNodes.isEmpty()) {
            return "waits for nodes " + missingNodes;
        }
        if (local.isLogOutdated() || !local.mayFoundGroup()) {
            return "waits for a voter with the committed log";
        }
        if (!position.hasGroup() && !disks.listAbsentNodes().isEmpty()) {
            // Any of them may have been a voter since the first ones lost their disks.
            return "no log, and waits for nodes %s, which may have one".formatted(disks.listAbsentNodes());
        }
        if (mayDisksLackEntries() && !disks.isNewestLogRestored()) {
            return "may lack committed entries, since the disks of nodes %s are empty or copied"
                    .formatted(disks.listUntrustedVoters());
        }
        return null;
    }

    /** Returns whether a group that is founded now begins a new history. */
    boolean mayLoseEntries() {
        return mayDisksLackEntries() || findUnmetPrecondition() != null;
    }

    SiteDisks getDisks() {
        return disks;
    }

    /** Returns the size of the group to found. */
    GroupSize chooseSize() {
        if (mayLoseEntries()) {
            // It starts from as few as one node, and grows again by itself.
            return GroupSize.THREE;
        }
        if (!position.hasGroup()) {
            return peers.hasFormatBelow(local.getOtherNodes(), Formats.RELEASE_0_6)
                    ? GroupSize.THREE
                    : local.getTargetSize();
        }
        // Each node that accepts a fence of the new size stores this knowledge with it, so no later group has the old
        // size.
        return resize != null
                        && resize.equals(local.getCommitPoint().getMembership().getResize())
                ? GroupSize.decode(resize.getVoterCount())
                : logSize;
    }

    /** Returns the first membership of the group to found. {@code memberFinder} gives each node's incarnation. */
    Membership createMembership(IntFunction<Member> memberFinder) {
        GroupSize size = chooseSize();
        boolean continuing = position.hasGroup() && !mayLoseEntries();
        Collection<Integer> candidates = presentNodes;
        Membership.Builder membership = Membership.newBuilder();
        if (continuing && resize != null && size != logSize) {
            candidates = new LinkedHashSet<>(List.of(local.getId().index()));
            candidates.addAll(resize.getNodesList());
        } else if (continuing) {
            candidates = size == GroupSize.THREE
                    ? candidates
                    : requirements.getFirst().nodes();
            if (resize != null) {
                membership.setResize(resize);
            }
        }
        candidates.stream().limit(size.getVoterCount()).map(memberFinder::apply).forEach(membership::addVoters);
        return membership.build();
    }
}
