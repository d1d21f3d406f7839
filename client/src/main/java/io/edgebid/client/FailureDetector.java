package io.edgebid.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.IntStream;

/**
 * Tells a failed node from a slow answer. It has no I/O or clock of its own, so the simulator runs it too.
 *
 * <p>A node that has open attempts and leaves a ping unanswered is <em>silent</em>, and new calls go elsewhere. It may
 * be only a busy leader, which a duplicate would reach through any other node. So its attempts are duplicated only once
 * another node has answered for the site, and one read tests for that (journal/client-failover.md).
 */
public final class FailureDetector {
    /** With the least ping timeout, about as long as a site takes to notice that its leader has failed. */
    static final long PING_DELAY_NANOS = MILLISECONDS.toNanos(30);

    static final long MIN_PING_TIMEOUT_NANOS = MILLISECONDS.toNanos(30);

    // A node that was only stalled then interrupts the duplicates of a large backlog.
    static final int DUPLICATES_PER_BATCH = 64;
    static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

    private static final long UNMEASURED = -1;

    /** One site's transport. */
    public interface Environment extends Scheduler {
        /** Its answer must be reported to {@link #recordActivity} and {@link #recordRoundTrip}. */
        void sendPing(int nodeIndex);

        /** Starts a call with {@link RetryPolicy#FAILOVER} that only a leader can answer, and that changes nothing. */
        void queryLeader(Runnable onFinished);

        /** A ping was answered after the least timeout, so its node is alive but short of processor time. */
        default void onLatePing() {}

        /** Returns whether many requests are open at a site that is short of processor time. */
        default boolean isSaturated() {
            return false;
        }
    }

    private enum State {
        RESPONSIVE,
        PINGED,
        SILENT,
        FAILED
    }

    private final NodeSelector selector;
    private final Environment environment;
    private final List<NodeMonitor> monitors;
    /** A site's nodes are about equally far. */
    private long roundTripNanos = UNMEASURED;

    private boolean queryOpen;

    public FailureDetector(int nodeCount, NodeSelector selector, Environment environment) {
        this.selector = selector;
        this.environment = environment;
        monitors = IntStream.range(0, nodeCount).mapToObj(NodeMonitor::new).toList();
    }

    /** Records that something has arrived from the node. */
    public void recordActivity(int nodeIndex) {
        selector.clearSilence(nodeIndex);
        monitors.get(nodeIndex).restart();
    }

    /** The estimate follows a longer sample slowly, since that may include a stall of either side. */
    public void recordRoundTrip(long sampleNanos) {
        if (roundTripNanos != UNMEASURED && sampleNanos > getPingTimeoutNanos()) {
            environment.onLatePing();
        }
        roundTripNanos = roundTripNanos == UNMEASURED
                ? sampleNanos
                : Math.min(sampleNanos, roundTripNanos + (sampleNanos - roundTripNanos) / 8);
    }

    void addAttempt(int nodeIndex, RetryLoop call) {
        NodeMonitor monitor = monitors.get(nodeIndex);
        if (monitors.size() > 1 && monitor.calls.add(call) && monitor.calls.size() == 1) {
            monitor.restart();
            if (roundTripNanos == UNMEASURED) {
                environment.sendPing(nodeIndex);
            }
        }
    }

    void removeAttempt(int nodeIndex, RetryLoop call) {
        monitors.get(nodeIndex).calls.remove(call);
    }

    /** The site's leader has answered through {@code nodeIndex}, so it needs none of the nodes that are silent. */
    void recordAnswer(int nodeIndex) {
        for (NodeMonitor monitor : monitors) {
            if (monitor.state == State.SILENT && monitor.index != nodeIndex) {
                monitor.state = State.FAILED;
                // As a timer, so that input that is already waiting is read first.
                monitor.setTimer(0);
            }
        }
    }

    boolean isSaturated() {
        return environment.isSaturated();
    }

    private long getPingTimeoutNanos() {
        return MIN_PING_TIMEOUT_NANOS + 2 * roundTripNanos;
    }

    private void startQuery() {
        if (!queryOpen) {
            queryOpen = true;
            environment.queryLeader(() -> queryOpen = false);
        }
    }

    private final class NodeMonitor {
        final int index;
        /** Those whose attempt at this node is open and has no duplicate from this detector. */
        final SequencedSet<RetryLoop> calls = new LinkedHashSet<>();

        State state = State.RESPONSIVE;
        private long activityNanos;
        private Runnable timerCanceller = () -> {};
        private boolean timerSet;

        NodeMonitor(int index) {
            this.index = index;
        }

        /** Leaves a pending timer as it is, since this runs for every read. */
        void restart() {
            boolean wasResponsive = state == State.RESPONSIVE;
            state = State.RESPONSIVE;
            activityNanos = environment.nanoTime();
            if (!calls.isEmpty() && !(timerSet && wasResponsive)) {
                setTimer(PING_DELAY_NANOS);
            }
        }

        void setTimer(long delayNanos) {
            timerCanceller.run();
            timerSet = true;
            timerCanceller = environment.schedule(delayNanos, this::handleTimer);
        }

        private void handleTimer() {
            timerSet = false;
            if (calls.isEmpty()) {
                return;
            }
            switch (state) {
                case RESPONSIVE -> pingIfDue();
                case PINGED -> {
                    state = State.SILENT;
                    selector.recordSilence(index, environment.nanoTime());
                    startQuery();
                }
                case SILENT -> {}
                case FAILED -> duplicateBatch();
            }
        }

        private void pingIfDue() {
            long remainingNanos = activityNanos + PING_DELAY_NANOS - environment.nanoTime();
            if (remainingNanos > 0) {
                setTimer(remainingNanos);
            } else if (roundTripNanos != UNMEASURED) {
                state = State.PINGED;
                // A saturated leader often waits that long for a core, and calls to its followers would slow its
                // commits.
                setTimer(isSaturated() ? NodeSelector.SLOW_ATTEMPT_TIMEOUT_NANOS : getPingTimeoutNanos());
                environment.sendPing(index);
            }
        }

        private void duplicateBatch() {
            setTimer(BATCH_INTERVAL_NANOS);
            for (int count = 0; count < DUPLICATES_PER_BATCH && !calls.isEmpty(); count++) {
                calls.removeFirst().duplicateAttempt(index);
            }
        }
    }
}
