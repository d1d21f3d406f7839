package io.edgebid.client;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/** Decides when one call is attempted on which node. It has no I/O or clock of its own, so the simulator runs it too. */
public final class RetryLoop {
    /** With this many nodes silent, a request that costs a node little goes to all the others at once. */
    private static final int BROADCAST_THRESHOLD = 3;

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The call's transport. */
    public interface Environment {
        /** Its end must be reported to {@link RetryLoop#finishAttempt}. */
        void sendAttempt(int nodeIndex);

        boolean isFinished();

        /** Every attempt that the policy allows has failed, which never happens under {@link RetryPolicy#FAILOVER}. */
        default void onExhausted() {}
    }

    private final RetryPolicy policy;
    private final NodeSelector selector;
    private final FailureDetector detector;
    private final Scheduler scheduler;
    private final Environment environment;
    private final BitSet openNodes = new BitSet();
    /** The nodes attempted in the current pass over the site. */
    private final BitSet attemptedNodes = new BitSet();

    private Runnable timerCanceller = () -> {};

    public RetryLoop(
            RetryPolicy policy,
            NodeSelector selector,
            FailureDetector detector,
            Scheduler scheduler,
            Environment environment) {
        this.detector = detector;
        this.scheduler = scheduler;
        this.policy = policy;
        this.selector = selector;
        this.environment = environment;
    }

    public void startAttempt() {
        cancelTimer();
        if (environment.isFinished()) {
            return;
        }
        long nowNanos = scheduler.nanoTime();
        int nodeIndex = selector.selectNode(attemptedNodes, nowNanos);
        if (nodeIndex != NodeSelector.NONE) {
            attemptedNodes.set(nodeIndex);
            openNodes.set(nodeIndex);
            selector.recordAttemptStart(nodeIndex);
            if (policy != RetryPolicy.SEQUENTIAL) {
                setTimer(NodeSelector.SILENCE_TIMEOUT_NANOS, () -> checkSilence(nodeIndex, nowNanos));
            }
            environment.sendAttempt(nodeIndex);
            if (policy == RetryPolicy.FAILOVER && openNodes.get(nodeIndex)) {
                detector.addAttempt(nodeIndex, this);
            }
        } else if (policy == RetryPolicy.FAILOVER) {
            setTimer(RETRY_DELAY_NANOS, this::startNextPass);
        } else if (openNodes.isEmpty()) {
            environment.onExhausted();
        }
    }

    /** Records a successful attempt, before {@link #finishAttempt}. */
    public void recordSuccess(int nodeIndex, boolean leader) {
        selector.recordSuccess(nodeIndex, leader, scheduler.nanoTime());
        if (policy == RetryPolicy.FAILOVER) {
            detector.recordAnswer(nodeIndex);
        }
    }

    /** Starts the next attempt unless the call is finished. With {@code repeatable}, it may go to the same node. */
    public void finishAttempt(int nodeIndex, boolean repeatable) {
        openNodes.clear(nodeIndex);
        selector.recordAttemptEnd(nodeIndex);
        detector.removeAttempt(nodeIndex, this);
        attemptedNodes.set(nodeIndex, !repeatable);
        startAttempt();
    }

    public void cancelTimer() {
        timerCanceller.run();
    }

    /** The node of an open attempt has failed. */
    void duplicateAttempt(int nodeIndex) {
        selector.recordFailure(nodeIndex, scheduler.nanoTime());
        if (openNodes.cardinality() == 1) {
            startAttempt();
        }
    }

    private void startNextPass() {
        attemptedNodes.and(openNodes);
        startAttempt();
    }

    private void checkSilence(int nodeIndex, long attemptNanos) {
        long nowNanos = scheduler.nanoTime();
        long slowDelayNanos = attemptNanos + NodeSelector.SLOW_ATTEMPT_TIMEOUT_NANOS - nowNanos;
        // Silence is usual at a saturated site, and a duplicate would add to its load.
        long delayNanos = slowDelayNanos > 0 && attemptedNodes.cardinality() == 1 && detector.isSaturated()
                ? Math.min(slowDelayNanos, NodeSelector.SILENCE_TIMEOUT_NANOS)
                : selector.requestDuplicate(nodeIndex, attemptNanos, nowNanos);
        if (delayNanos > 0) {
            setTimer(delayNanos, () -> checkSilence(nodeIndex, attemptNanos));
        } else if (policy == RetryPolicy.EACH_NODE_ONCE && openNodes.cardinality() >= BROADCAST_THRESHOLD) {
            broadcastAttempts();
        } else {
            startAttempt();
        }
    }

    /** Later calls avoid each node until it has answered. */
    private void broadcastAttempts() {
        for (int previousCount = -1; attemptedNodes.cardinality() > previousCount; ) {
            previousCount = attemptedNodes.cardinality();
            startAttempt();
        }
        openNodes.stream().forEach(index -> selector.recordFailure(index, scheduler.nanoTime()));
    }

    private void setTimer(long delayNanos, Runnable action) {
        timerCanceller = scheduler.schedule(delayNanos, action);
    }
}
