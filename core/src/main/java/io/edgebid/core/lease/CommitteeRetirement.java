package io.edgebid.core.lease;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Committee;
import io.edgebid.core.proto.CommitteeMember;
import io.edgebid.core.proto.CommitteeMessage;
import io.edgebid.core.proto.CommitteeState;
import io.edgebid.core.proto.CommitteeStatus;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.WorkerRecord;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Ends the fallback committee that a leader of release 0.5.0 has left in the ledger. Its members keep their site's own tasks
 * running without a leader, so those tasks restart only once too few members are left to renew each other's leases.
 */
public final class CommitteeRetirement {
    /** A fallback lease needs the promises of all members but two, and of at least this many. */
    private static final int MIN_GRANTING_COUNT = 3;

    private final LeaderContext context;
    /** The nodes whose promises to the previous committee are over. */
    private final Set<Integer> retiredNodes = new HashSet<>();

    CommitteeRetirement(LeaderContext context) {
        this.context = context;
    }

    /** A node of this release promises nothing, but its previous process may have until {@code uptimeNanos} ago. */
    public static CommitteeStatus.Builder createStatus(Committee announced, long uptimeNanos) {
        return CommitteeStatus.newBuilder()
                .setCommitteeId(announced.getId())
                .setEarlierPromisesOver(uptimeNanos > Timing.addDrift(Timing.WORKER_LEASE));
    }

    public void handleStatus(int node, CommitteeStatus status) {
        if (getState().hasPrevious()
                && status.getCommitteeId() >= getState().getCurrent().getId()
                && status.getEarlierPromisesOver()) {
            retiredNodes.add(node);
        }
    }

    /** Returns whether the process that holds the node's worker lease can have a fallback lease. */
    boolean mayHaveFallbackLease(int node) {
        WorkerRecord worker = context.getLedger().findWorker(node);
        return worker != null
                && Stream.of(getState().getCurrent(), getState().getPrevious())
                        .flatMap(committee -> committee.getMembersList().stream())
                        .anyMatch(member ->
                                member.getNode() == node && member.getIncarnation() == worker.getIncarnation());
    }

    void tick() {
        CommitteeState state = getState();
        Committee current = state.getCurrent();
        if (state.hasPrevious() && !isRetired(state.getPrevious())) {
            for (CommitteeMember member : state.getPrevious().getMembersList()) {
                if (!retiredNodes.contains(member.getNode()) && isInDirectory(member)) {
                    context.sendToNode(
                            member.getNode(),
                            Frame.newBuilder()
                                    .setCommittee(CommitteeMessage.newBuilder().setCommittee(current)));
                }
            }
        } else if (current.getMembersCount() > 0) {
            retiredNodes.clear();
            long id = Math.max(context.generateId(), current.getId() + 1);
            writeState(state.toBuilder()
                    .setPrevious(current)
                    .setCurrent(Committee.newBuilder().setId(id)));
        } else if (state.hasCurrent()) {
            writeState(CommitteeState.newBuilder());
        }
    }

    private boolean isRetired(Committee committee) {
        long remainingCount = committee.getMembersList().stream()
                .filter(member -> !retiredNodes.contains(member.getNode()) && !wasRemoved(member, committee))
                .count();
        return remainingCount < Math.max(MIN_GRANTING_COUNT, committee.getMembersCount() - 2);
    }

    /** A machine that has left the directory is stopped. Only a directory that once listed it can show that it has left. */
    private boolean wasRemoved(CommitteeMember member, Committee committee) {
        return !isInDirectory(member)
                && !context.getDirectory().getSite(context.getSiteId()).isAppendedIndex(member.getNode())
                && getState().getListingsList().stream()
                        .anyMatch(listing -> listing.getCommitteeId() == committee.getId()
                                && listing.getNodesList()
                                        .contains(context.getNode().index()));
    }

    private boolean isInDirectory(CommitteeMember member) {
        return context.getSite().listNodes().contains(member.getNode());
    }

    private CommitteeState getState() {
        return context.getLedger().getCommitteeState();
    }

    private void writeState(CommitteeState.Builder state) {
        context.write(LedgerRecord.newBuilder().setPutCommitteeState(state));
    }
}
