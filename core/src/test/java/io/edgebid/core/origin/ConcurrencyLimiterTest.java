package io.edgebid.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.ConcurrencyLimiter.Decision;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.Outcome;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConcurrencyLimiterTest {
    private record Request(String key, double answerMs) {}

    private boolean saturated = true;
    private final ConcurrencyLimiter limiter = new ConcurrencyLimiter(() -> saturated);
    private final Queue<Request> openRequests = new PriorityQueue<>(Comparator.comparingDouble(Request::answerMs));
    private final Answer.Builder answer = Answer.newBuilder().setOutcome(Outcome.OUTCOME_PLACED);
    private double nowMs;
    private double serverIdleMs;
    private double maxWaitMs;
    private int sentCount;

    @ParameterizedTest
    @CsvSource({"30, true", "200, true", "2000, true", "200, false", "2000, false"})
    void boundsWaitAndKeepsGoodputAtThreeTimesCapacity(int capacityPerSecond, boolean isOriginSaturated) {
        saturated = isOriginSaturated;
        DoubleSupplier server = createServer(capacityPerSecond);

        sendRequests(3 * capacityPerSecond, 2_000, server);
        assertThat(maxWaitMs).isLessThan(1_500);

        maxWaitMs = 0;
        assertThat(sendRequests(3 * capacityPerSecond, 10_000, server) / 10.0)
                .isBetween(0.98 * capacityPerSecond, 1.02 * capacityPerSecond);
        assertThat(maxWaitMs).isLessThan(450);
    }

    @Test
    void admitsEverythingSoonAfterCapacityReturns() {
        sendRequests(1_000, 3_000, createServer(300));
        sendRequests(1_000, 500, createServer(2_000));

        assertThat(sendRequests(1_000, 3_000, createServer(2_000))).isEqualTo(3_000);
    }

    @Test
    void keepsGoodputAfterStall() {
        DoubleSupplier server = createServer(1_000);
        DoubleSupplier pipeline = () -> server.getAsDouble() + 150;
        sendRequests(3_000, 3_000, pipeline);
        serverIdleMs += 400;

        sendRequests(3_000, 800, pipeline);

        assertThat(sendRequests(3_000, 1_000, pipeline)).isGreaterThan(900);
    }

    @Test
    void admitsRepeatedShortBurstsFarAboveCapacity() {
        DoubleSupplier server = createServer(100);
        for (int burst = 0; burst < 5; burst++) {
            assertThat(sendRequests(400, 200, server)).isEqualTo(80);
            nowMs += 700;
        }
    }

    @Test
    void admitsLargerBurstRightAfterQueueHasDrained() {
        assertThat(sendRequests(200, 400, () -> 100)).isEqualTo(80);
        nowMs += 200;

        assertThat(sendRequests(30_000, 10, () -> 100)).isEqualTo(300);
    }

    @Test
    void admitsLargeBurstThatBusyLeaderReadsSlowly() {
        assertThat(sendRequests(1_500, 400, () -> 500)).isEqualTo(600);
    }

    @Test
    void ignoresOneSlowHostAmongTen() {
        assertThat(sendRequests(200, 10_000, () -> sentCount % 10 == 0 ? 1_400 : 80))
                .isEqualTo(2_000);
    }

    @Test
    void ignoresSilentSitesWhileProcessorIsIdle() {
        saturated = false;
        answer.setOutcome(Outcome.OUTCOME_REFUSED);

        assertThat(sendRequests(40, 5_000, () -> 1_200)).isEqualTo(200);
    }

    @Test
    void doesNotCountRoundTripsAsQueueingDelay() {
        answer.setRttMs(200);
        sendRequests(200, 2_000, () -> 420);

        assertThat(sendRequests(200, 5_000, () -> 420)).isEqualTo(1_000);
    }

    @Test
    void defersEndOfBurstThatStallsHaveStretched() {
        assertThat(sendRequests(10_000, 10, () -> 900)).isEqualTo(100);
        for (int stall = 0; stall < 2; stall++) {
            nowMs += 350;
            assertThat(sendRequest("deferred-" + stall)).isEqualTo(Decision.DEFER);
        }
        long firstSentNanos = Timing.fromMillis(nowMs);

        nowMs += 300;
        answerDueRequests();

        assertThat(limiter.decideAdmission("deferred-1", firstSentNanos, Timing.fromMillis(nowMs)))
                .isEqualTo(Decision.ADMIT);
    }

    @Test
    void admitsRequestOfBurstThatIsReadLate() {
        sendRequests(1_000, 100, () -> 900);

        assertThat(limiter.decideAdmission("late", Timing.fromMillis(nowMs), Timing.fromMillis(nowMs + 400)))
                .isEqualTo(Decision.ADMIT);
    }

    @Test
    void refusesDeferredRequestBeforeItsDeadline() {
        sendRequests(1_000, 100, () -> 5_000);
        nowMs += 300;
        long firstSentNanos = Timing.fromMillis(nowMs);

        assertThat(limiter.decideAdmission("deferred", firstSentNanos, Timing.fromMillis(nowMs + 790)))
                .isEqualTo(Decision.DEFER);
        assertThat(limiter.decideAdmission("deferred", firstSentNanos, Timing.fromMillis(nowMs + 810)))
                .isEqualTo(Decision.REFUSE);
    }

    @Test
    void grantsNoNewBurstAllowanceAfterStallInOverload() {
        DoubleSupplier server = createServer(100);
        sendRequests(1_000, 5_000, server);
        nowMs += 600;

        assertThat(sendRequests(1_000, 300, server)).isLessThan(60);
    }

    private Decision sendRequest(String key) {
        long nowNanos = Timing.fromMillis(nowMs);
        limiter.recordArrival(nowNanos);
        return limiter.decideAdmission(key, nowNanos, nowNanos);
    }

    private void answerDueRequests() {
        while (!openRequests.isEmpty() && openRequests.element().answerMs() <= nowMs) {
            Request request = openRequests.remove();
            limiter.recordAnswer(request.key(), answer.build(), Timing.fromMillis(request.answerMs()));
        }
    }

    /** Returns the waits, in milliseconds, at a first-in first-out server. */
    private DoubleSupplier createServer(int capacityPerSecond) {
        return () -> {
            serverIdleMs = Math.max(serverIdleMs, nowMs) + 1e3 / capacityPerSecond;
            return serverIdleMs - nowMs;
        };
    }

    /** Returns the number of admitted requests, once none is deferred any more. */
    private int sendRequests(int ratePerSecond, int durationMs, DoubleSupplier server) {
        Map<String, Long> sentNanosByWaitingKey = new LinkedHashMap<>();
        int admittedCount = 0;
        long unsentCount = (long) ratePerSecond * durationMs / 1_000;
        while (unsentCount > 0 || !sentNanosByWaitingKey.isEmpty()) {
            nowMs += 1e3 / ratePerSecond;
            long nowNanos = Timing.fromMillis(nowMs);
            answerDueRequests();
            if (unsentCount-- > 0) {
                limiter.recordArrival(nowNanos);
                sentNanosByWaitingKey.put("key-" + sentCount++, nowNanos);
            }
            for (var waiting : List.copyOf(sentNanosByWaitingKey.entrySet())) {
                Decision decision = limiter.decideAdmission(waiting.getKey(), waiting.getValue(), nowNanos);
                if (decision == Decision.ADMIT) {
                    double answerMs = nowMs + server.getAsDouble();
                    maxWaitMs = Math.max(maxWaitMs, answerMs - Timing.toMillis(waiting.getValue()));
                    openRequests.add(new Request(waiting.getKey(), answerMs));
                    admittedCount++;
                }
                if (decision != Decision.DEFER) {
                    sentNanosByWaitingKey.remove(waiting.getKey());
                }
            }
        }
        return admittedCount;
    }
}
