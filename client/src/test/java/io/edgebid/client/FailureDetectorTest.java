package io.edgebid.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes on virtual time. Node 0 leads, and answers no request unless a test says so. */
class FailureDetectorTest implements FailureDetector.Environment {
    private record Timer(long dueNanos, long sequence, Runnable action) {}

    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequence));
    private final NodeSelector selector = new NodeSelector(3, 0);
    private final FailureDetector detector = new FailureDetector(3, selector, this);
    private final List<TestCall> queries = new ArrayList<>();
    private long nowNanos;
    private long timerCount;
    private long roundTripMs = 1;
    private boolean leaderPaused;
    private boolean saturated;
    private int pingCount;
    private int latePingCount;

    @Test
    void waitsLongerForASaturatedLeader() {
        saturated = true;
        TestCall call = startCallsAndPauseLeader(1).getFirst();
        advanceTime(800);
        assertThat(call.attemptedNodes).containsExactly(0);
        assertThat(new TestCall().attemptedNodes).containsExactly(0);
        assertThat(queries).isEmpty();

        advanceTime(150);

        assertThat(call.attemptedNodes).containsExactly(0, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retriesTheRespondingNodesWithoutWaitingForTheSilentOne(boolean siteSaturated) {
        startCallsAndPauseLeader(1);
        advanceTime(70);
        queries.getFirst().answer(1, true);
        advanceTime(10);
        saturated = siteSaturated;
        TestCall call = new TestCall();

        call.failAttempt(1);
        call.failAttempt(2);
        advanceTime(500);

        assertThat(call.attemptedNodes).filteredOn(index -> index != 0).hasSize(3);
    }

    @Test
    void reportsOnlyAPingThatWasAnsweredAfterItsTimeout() {
        detector.recordRoundTrip(MILLISECONDS.toNanos(50));
        detector.recordRoundTrip(MILLISECONDS.toNanos(120));
        assertThat(latePingCount).isZero();

        detector.recordRoundTrip(MILLISECONDS.toNanos(200));

        assertThat(latePingCount).isOne();
    }

    @Test
    void duplicatesEveryAttemptOnceTheSiteAnswersWithoutThePausedNode() {
        List<TestCall> calls = startCallsAndPauseLeader(100);
        advanceTime(70);
        assertThat(queries)
                .singleElement()
                .satisfies(query -> assertThat(query.attemptedNodes).containsExactly(1));
        assertThat(calls).allMatch(call -> call.attemptedNodes.equals(List.of(0)));

        queries.getFirst().answer(1, true);
        advanceTime(10);

        assertThat(calls).allMatch(call -> call.attemptedNodes.equals(List.of(0, 1)));
    }

    @Test
    void sendsNewCallsElsewhereOnlyWhileTheLeaderIsSilent() {
        startCallsAndPauseLeader(1);
        advanceTime(70);
        assertThat(new TestCall().attemptedNodes).containsExactly(1);

        detector.recordActivity(0);

        assertThat(new TestCall().attemptedNodes).containsExactly(0);
    }

    @Test
    void duplicatesNothingForALeaderThatWasOnlyStalled() {
        List<TestCall> calls = startCallsAndPauseLeader(100);
        advanceTime(200);
        leaderPaused = false;

        // Both arrive together, and the follower's connection is read first.
        queries.getFirst().answer(1, false);
        detector.recordActivity(0);
        advanceTime(50);

        assertThat(calls).allMatch(call -> call.attemptedNodes.equals(List.of(0)));
    }

    @Test
    void stopsDuplicatingWhenTheNodeResumes() {
        List<TestCall> calls = startCallsAndPauseLeader(400);
        advanceTime(70);
        queries.getFirst().answer(1, true);
        advanceTime(5);

        leaderPaused = false;
        detector.recordActivity(0);
        advanceTime(100);

        assertThat(calls)
                .filteredOn(call -> call.attemptedNodes.size() > 1)
                .hasSize(FailureDetector.DUPLICATES_PER_BATCH);
    }

    @Test
    void waitsForASlowAnswerOfADistantNode() {
        roundTripMs = 90;
        TestCall call = new TestCall();
        advanceTime(290);

        assertThat(pingCount).isGreaterThan(1);
        assertThat(queries).isEmpty();
        assertThat(call.attemptedNodes).containsExactly(0);
    }

    @Test
    void sendsNothingWhileNoCallIsOpen() {
        TestCall call = new TestCall();
        advanceTime(10);
        call.answer(0, true);
        advanceTime(100);

        assertThat(pingCount).isEqualTo(1);
        assertThat(timers).isEmpty();
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public Runnable schedule(long delayNanos, Runnable action) {
        Timer timer = new Timer(nowNanos + delayNanos, timerCount++, action);
        timers.add(timer);
        return () -> timers.remove(timer);
    }

    @Override
    public void onLatePing() {
        latePingCount++;
    }

    @Override
    public boolean isSaturated() {
        return saturated;
    }

    @Override
    public void sendPing(int nodeIndex) {
        pingCount++;
        if (nodeIndex != 0 || !leaderPaused) {
            var _ = schedule(MILLISECONDS.toNanos(roundTripMs), () -> {
                detector.recordRoundTrip(MILLISECONDS.toNanos(roundTripMs));
                detector.recordActivity(nodeIndex);
            });
        }
    }

    @Override
    public void queryLeader(Runnable onFinished) {
        queries.add(new TestCall());
    }

    private List<TestCall> startCallsAndPauseLeader(int callCount) {
        List<TestCall> calls = Stream.generate(TestCall::new).limit(callCount).toList();
        advanceTime(roundTripMs);
        leaderPaused = true;
        return calls;
    }

    private void advanceTime(long durationMs) {
        long endNanos = nowNanos + MILLISECONDS.toNanos(durationMs);
        while (!timers.isEmpty() && timers.element().dueNanos() <= endNanos) {
            Timer timer = timers.remove();
            nowNanos = timer.dueNanos();
            timer.action().run();
        }
        nowNanos = endNanos;
    }

    private final class TestCall implements RetryLoop.Environment {
        final List<Integer> attemptedNodes = new ArrayList<>();
        private final RetryLoop retryLoop =
                new RetryLoop(RetryPolicy.FAILOVER, selector, detector, FailureDetectorTest.this, this);
        private boolean finished;

        TestCall() {
            retryLoop.startAttempt();
        }

        void answer(int nodeIndex, boolean leader) {
            finished = true;
            detector.recordActivity(nodeIndex);
            retryLoop.recordSuccess(nodeIndex, leader);
            retryLoop.finishAttempt(nodeIndex, /* repeatable= */ false);
        }

        /** As for a response with status 503. */
        void failAttempt(int nodeIndex) {
            detector.recordActivity(nodeIndex);
            selector.recordFailure(nodeIndex, nowNanos);
            retryLoop.finishAttempt(nodeIndex, /* repeatable= */ false);
        }

        @Override
        public void sendAttempt(int nodeIndex) {
            attemptedNodes.add(nodeIndex);
        }

        @Override
        public boolean isFinished() {
            return finished;
        }
    }
}
