package io.edgebid.core.lease;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Committees;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Committee;
import io.edgebid.core.proto.CommitteeListing;
import io.edgebid.core.proto.CommitteeMember;
import io.edgebid.core.proto.CommitteeMessage;
import io.edgebid.core.proto.CommitteeState;
import io.edgebid.core.proto.CommitteeStatus;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.WorkerRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The leader's side of the fallback leases: keeps the committee equal to the live workers, one change at a time.
 *
 * <p>A worker may run its site's own tasks for as long as a committee that names it is not retired. So a silent worker is
 * first left out of a new committee, and its tasks restart only once enough members have retired the previous one.
 */
public final class CommitteeManager {
    /** A silent worker is left out this early, so that the previous committee is retired before its lease is over. */
    private static final long EXCLUSION_AGE = Timing.WORKER_LEASE - Timing.WORKER_HEARTBEAT_INTERVAL;

    private final LeaderContext context;
    private final Map<Integer, WorkerSession> sessionsByNode;
    private final Set<Integer> directoryNodes;
    /** The nodes that have told this leader that they have the current committee. */
    private final Set<Integer> informedNodes = new HashSet<>();
    /** Those whose promises to the previous one are over too. */
    private final Set<Integer> retiredNodes = new HashSet<>();

    private final CommitteeListings listings = new CommitteeListings();
    private long highestReportedId;

    CommitteeManager(LeaderContext context, Map<Integer, WorkerSession> sessionsByNode) {
        this.context = context;
        this.sessionsByNode = sessionsByNode;
        this.directoryNodes = Set.copyOf(context.getSite().listNodes());
    }

    public void handleStatus(int node, CommitteeStatus status) {
        highestReportedId = Math.max(highestReportedId, status.getCommitteeId());
        listings.recordDirectory(getState(), node, status.getCommitteeId(), Set.copyOf(status.getDirectoryNodesList()));
        if (status.getCommitteeId() == getState().getCurrent().getId()) {
            informedNodes.add(node);
            if (status.getEarlierPromisesOver() && retiredNodes.add(node)) {
                removePreviousIfRetired();
            }
        }
    }

    /** Returns false while executions that the ledger has lost may still run. Their tasks would start again beside them. */
    boolean allowsStarts() {
        return !context.isReconciling();
    }

    /** Returns whether the process that holds the node's worker lease can have a fallback lease. */
    boolean mayHaveFallbackLease(int node) {
        WorkerRecord worker = context.getLedger().findWorker(node);
        if (worker == null) {
            return false;
        }
        CommitteeMember member = Committees.createMember(node, worker.getIncarnation());
        return getState().getCurrent().getMembersList().contains(member)
                || getState().getPrevious().getMembersList().contains(member);
    }

    /** Returns how many nodes a fallback lease needs once those that shut down have left the committee. */
    int getGrantingCountAfterShutdown() {
        Committee.Builder remaining = Committee.newBuilder();
        for (CommitteeMember member : getState().getCurrent().getMembersList()) {
            WorkerSession session = sessionsByNode.get(member.getNode());
            if (session == null || !session.isLeaving()) {
                remaining.addMembers(member);
            }
        }
        return Committees.getGrantingCount(remaining.build());
    }

    void tick() {
        if (directoryNodes.size() < Committees.MIN_NODE_COUNT && !getState().hasCurrent()) {
            return;
        }
        storeListings();
        removePreviousIfRetired();
        if (!getState().hasPrevious()) {
            replaceIfOutdated();
        }
        // A leader of release 0.4.0 takes a much lower one for a forced recovery.
        long groupEpoch = context.getLedger().getGroupEpoch();
        if (getState().hasCurrent() && getState().getGroupEpoch() != groupEpoch && allowsStarts()) {
            writeState(getState().toBuilder().setGroupEpoch(groupEpoch));
        }
        announceCommittee();
    }

    private void storeListings() {
        listings.recordDirectory(getState(), context.getNode().index(), Long.MAX_VALUE, directoryNodes);
        List<CommitteeListing> merged = listings.mergeListings(getState());
        // An older leader may ignore them, so they need no ledger format.
        if (!merged.equals(getState().getListingsList())) {
            writeState(getState().toBuilder().clearListings().addAllListings(merged));
        }
    }

    private void removePreviousIfRetired() {
        CommitteeState state = getState();
        if (state.hasPrevious()
                && state.getPrevious().getMembersList().stream()
                                .filter(member -> retiredNodes.contains(member.getNode()) || wasRemoved(member))
                                .count()
                        >= Committees.getRetiringCount(state.getPrevious())) {
            writeState(state.toBuilder().clearPrevious());
        }
    }

    /**
     * A node that has left the directory has been stopped, which is an operator's way to retire it. One that only a newer
     * directory lists may be running, even under an index that this one has as absent.
     */
    private boolean wasRemoved(CommitteeMember member) {
        return !directoryNodes.contains(member.getNode())
                && !context.getDirectory().getSite(context.getSiteId()).isAppendedIndex(member.getNode())
                && CommitteeListings.isListed(
                        getState(), getState().getPrevious(), context.getNode().index());
    }

    /** A node has a higher id than the ledger only after a forced recovery has lost a change. */
    private void replaceIfOutdated() {
        Committee current = getState().getCurrent();
        List<CommitteeMember> members = selectMembers(current);
        if (members.equals(current.getMembersList()) && highestReportedId <= current.getId()) {
            return;
        }
        long id = Math.max(context.generateId(), Math.max(current.getId(), highestReportedId) + 1);
        CommitteeState.Builder changed = getState().toBuilder()
                .setCurrent(Committee.newBuilder().setId(id).addAllMembers(members));
        if (current.getMembersCount() > 0) {
            changed.setPrevious(current);
        }
        if (!getState().hasCurrent()) {
            changed.setGroupEpoch(context.getLedger().getGroupEpoch());
        }
        writeState(changed);
        informedNodes.clear();
        retiredNodes.clear();
    }

    /** Keeps the order, so that the nodes of two successive committees meet at the same relays. */
    private List<CommitteeMember> selectMembers(Committee current) {
        List<CommitteeMember> members = new ArrayList<>();
        for (CommitteeMember member : current.getMembersList()) {
            if (holdsLease(member.getNode(), member.getIncarnation())) {
                members.add(member);
            }
        }
        if (members.size() < directoryNodes.size()) {
            Set<CommitteeMember> retained = new HashSet<>(members);
            for (WorkerSession session : sessionsByNode.values()) {
                CommitteeMember candidate = Committees.createMember(session.node, session.incarnation);
                if (holdsLease(session.node, session.incarnation) && !retained.contains(candidate)) {
                    members.add(candidate);
                }
            }
        }
        return directoryNodes.size() < Committees.MIN_NODE_COUNT || members.size() < Committees.MIN_GRANTING_COUNT
                ? List.of()
                : members;
    }

    /** A leader that was paused first gives its workers time to report. */
    private boolean holdsLease(int node, long incarnation) {
        WorkerRecord worker = context.getLedger().findWorker(node);
        WorkerSession session = sessionsByNode.get(node);
        return worker != null
                && worker.getIncarnation() == incarnation
                && session != null
                && directoryNodes.contains(node)
                && (context.getAge(session.grantNanos) < EXCLUSION_AGE
                        || context.getObservedAge(Timing.NEVER) <= WorkerLeases.REPORT_TIMEOUT);
    }

    /** Any process of a node can retire the previous committee for it, since a node has one process at a time. */
    private void announceCommittee() {
        CommitteeState state = getState();
        Set<Integer> answeredNodes = state.hasPrevious() ? retiredNodes : informedNodes;
        if (!state.hasCurrent() || answeredNodes.size() >= directoryNodes.size()) {
            return;
        }
        for (WorkerSession session : sessionsByNode.values()) {
            if (!answeredNodes.contains(session.node)
                    && context.getAge(session.reportReceiptNanos) < WorkerLeases.REPORT_TIMEOUT) {
                context.sendToNode(
                        session.node,
                        Frame.newBuilder()
                                .setCommittee(CommitteeMessage.newBuilder().setCommittee(state.getCurrent())));
            }
        }
    }

    private CommitteeState getState() {
        return context.getLedger().getCommitteeState();
    }

    private void writeState(CommitteeState.Builder state) {
        context.write(LedgerRecord.newBuilder().setPutCommitteeState(state));
    }
}
