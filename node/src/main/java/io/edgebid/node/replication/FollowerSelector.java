package io.edgebid.node.replication;

import io.edgebid.core.model.Timing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/**
 * Sends a leader's requests at once only to the followers that a quorum needs. The others are deferred: they get a heartbeat
 * period's entries in one message, and store them with one sync. See journal/deferred-followers.md.
 *
 * <p>An entry that goes to all followers selects those that commit it. A request that takes twice as long ends the selection.
 */
final class FollowerSelector {
    /** Also the longest time for which a selection outlasts a change in the followers' speeds. */
    private static final long SELECTION_NANOS = Timing.BURST_DURATION;

    /** An append or a leadership check. */
    static final class Request {
        private final long startNanos;
        private final boolean append;
        private boolean completed;

        private Request(long startNanos, boolean append) {
            this.startNanos = startNanos;
            this.append = append;
        }
    }

    private final LocalNode local;
    private final RaftMember member;
    private final Set<Endpoint> deferredFollowers = new HashSet<>();
    /** The first is incomplete. */
    private final Deque<Request> requests = new ArrayDeque<>();

    /** When the selection last began or ended. */
    private long changeNanos;

    private long timeoutNanos;
    private long checkNanos = Long.MAX_VALUE;

    FollowerSelector(LocalNode local, RaftMember member) {
        this.local = local;
        this.member = member;
    }

    boolean isDeferred(Endpoint follower) {
        return deferredFollowers.contains(follower);
    }

    Request startRequest(boolean append) {
        long nowNanos = local.getLoop().nanoTime();
        if (append && !deferredFollowers.isEmpty() && nowNanos - changeNanos > SELECTION_NANOS) {
            endSelection();
        }
        requests.add(new Request(nowNanos, append));
        scheduleCheck();
        return requests.getLast();
    }

    void completeRequest(Request request) {
        request.completed = true;
        while (!requests.isEmpty() && requests.getFirst().completed) {
            requests.removeFirst();
        }
        // With three voters, the third's disk is the only other one from which a forced recovery can continue.
        if (request.append
                && deferredFollowers.isEmpty()
                && request.startNanos >= changeNanos
                && member.getQuorum() > 2) {
            changeNanos = local.getLoop().nanoTime();
            timeoutNanos = 2 * (changeNanos - request.startNanos) + Timing.TIMER_RESOLUTION;
            for (Endpoint follower : member.listOtherVoters()) {
                if (member.getMatchIndex(follower) < member.getState().commitIndex()) {
                    deferredFollowers.add(follower);
                }
            }
            scheduleCheck();
        }
    }

    /** Called when the leadership ends. */
    void reset() {
        requests.clear();
        endSelection();
    }

    private void endSelection() {
        deferredFollowers.clear();
        changeNanos = local.getLoop().nanoTime();
    }

    /** One timer serves all requests that complete before it is due. */
    private void scheduleCheck() {
        if (deferredFollowers.isEmpty() || requests.isEmpty()) {
            return;
        }
        long dueNanos = requests.getFirst().startNanos + timeoutNanos;
        if (dueNanos < checkNanos) {
            checkNanos = dueNanos;
            member.getScheduler()
                    .scheduleNanos(Math.max(0, dueNanos - local.getLoop().nanoTime()), () -> {
                        if (checkNanos == dueNanos) {
                            checkNanos = Long.MAX_VALUE;
                            checkRequests();
                        }
                    });
        }
    }

    private void checkRequests() {
        if (!deferredFollowers.isEmpty()
                && !requests.isEmpty()
                && local.getLoop().nanoTime() - requests.getFirst().startNanos >= timeoutNanos) {
            endSelection();
            member.getPipeline().sendUnsentRequests();
        }
        scheduleCheck();
    }
}
