package io.edgebid.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One site on virtual time, which serves its requests in order and never refuses. */
class RequestThrottleTest implements Scheduler {
    private static final long SERVICE_NANOS = MILLISECONDS.toNanos(5);

    private record Timer(long dueNanos, long sequence, Runnable action) {}

    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequence));
    private final RequestThrottle throttle = new RequestThrottle(this, () -> this.silent);
    private final List<String> sentIds = new ArrayList<>();
    private final List<String> refusedIds = new ArrayList<>();
    private long nowNanos;
    private long timerCount;

    /** The site stalls at first, as the onset of an overload makes it. */
    private long siteIdleNanos = MILLISECONDS.toNanos(250);

    private long latencyNanos;
    private int timelyCount;
    private boolean pingsLate = true;
    private boolean silent;

    @ParameterizedTest
    @ValueSource(ints = {400, 800, 2_000})
    void keepsASaturatedSiteFullyUsed(int ratePerSecond) {
        offerLoad(10 * ratePerSecond, 1_000_000_000 / ratePerSecond);
        advanceTime(MILLISECONDS.toNanos(2_000));

        // It serves 2,000 in 10 s. Without a limit, it answers under 450 of them in time.
        assertThat(timelyCount).isGreaterThan(1_700);
        assertThat(refusedIds).hasSize(10 * ratePerSecond - sentIds.size());
    }

    @Test
    void sendsEverythingToASiteThatIsSlowButAnswersPings() {
        pingsLate = false;
        siteIdleNanos = MILLISECONDS.toNanos(1_000);

        offerLoad(2_000, MILLISECONDS.toNanos(1));

        assertThat(sentIds).hasSize(2_000);
    }

    @Test
    void sendsEverythingToASiteThatStillAnswersAlthoughItsPingsAreLate() {
        siteIdleNanos = 0;

        offerLoad(2_000, MILLISECONDS.toNanos(1));

        assertThat(sentIds).hasSize(2_000);
    }

    @Test
    void sendsEverythingToASlowSiteThatKeepsUpAfterAStall() {
        latencyNanos = MILLISECONDS.toNanos(200);

        offerLoad(2_000, SERVICE_NANOS);
        advanceTime(MILLISECONDS.toNanos(500));

        assertThat(sentIds).hasSize(2_000);
    }

    @Test
    void sendsEachBurstWhole() {
        for (int burstCount = 1; burstCount <= 2; burstCount++) {
            offerLoad(500, 400_000);

            assertThat(sentIds).hasSize(500 * burstCount);
            advanceTime(MILLISECONDS.toNanos(3_000));
        }
    }

    @Test
    void sendsABurstWholeThatAStallOfTheCallerHasStretched() {
        siteIdleNanos = MILLISECONDS.toNanos(900);
        offerLoad(40, MILLISECONDS.toNanos(2));
        advanceTime(MILLISECONDS.toNanos(250));
        throttle.recordLatePing();

        offerLoad(35, MILLISECONDS.toNanos(2));

        assertThat(sentIds).hasSize(75);
    }

    @Test
    void refusesNothingThatAStalledSiteStillAnswersInTime() {
        siteIdleNanos = MILLISECONDS.toNanos(800);
        offerLoad(60, MILLISECONDS.toNanos(4));
        throttle.recordLatePing();
        offerLoad(15, MILLISECONDS.toNanos(4));
        assertThat(sentIds).hasSize(60);

        advanceTime(MILLISECONDS.toNanos(2_000));

        assertThat(refusedIds).isEmpty();
        assertThat(timelyCount).isEqualTo(75);
    }

    @Test
    void staysThrottledWhileASaturatedSiteDoesNotRespond() {
        offerLoad(2_000, MILLISECONDS.toNanos(2));
        siteIdleNanos = nowNanos + MILLISECONDS.toNanos(1_900);
        int sentCount = sentIds.size();

        offerLoad(900, MILLISECONDS.toNanos(2));

        assertThat(sentIds.size() - sentCount).isLessThanOrEqualTo(120);
    }

    @Test
    void delaysButDoesNotRefuseRequestsDuringAFailover() {
        pingsLate = false;
        silent = true;
        siteIdleNanos = MILLISECONDS.toNanos(1_900);

        offerLoad(450, MILLISECONDS.toNanos(1));
        assertThat(sentIds).hasSize(200);

        advanceTime(MILLISECONDS.toNanos(500));
        assertThat(sentIds).hasSize(450);
    }

    @Test
    void sendsAnUrgentRequestBeforeYoungerOnes() {
        offerLoad(1_000, MILLISECONDS.toNanos(1));
        int sentCount = sentIds.size();

        enqueueRequest("urgent", 9);
        offerLoad(500, MILLISECONDS.toNanos(1));

        assertThat(sentIds.get(sentCount)).isEqualTo("urgent");
    }

    @Test
    void sendsAWaitingRequestBeforeALaterCallAboutItsTask() {
        offerLoad(1_000, MILLISECONDS.toNanos(1));
        enqueueRequest("cancelled", 0);
        assertThat(sentIds).doesNotContain("cancelled");

        throttle.flushRequests("cancelled");
        assertThat(sentIds).endsWith("cancelled");

        advanceTime(MILLISECONDS.toNanos(2_000));
        assertThat(sentIds).containsOnlyOnce("cancelled");
        assertThat(refusedIds).doesNotContain("cancelled");
    }

    private void offerLoad(int requestCount, long intervalNanos) {
        for (int index = 0; index < requestCount; index++) {
            enqueueRequest("task-" + nowNanos, 5);
            advanceTime(intervalNanos);
        }
    }

    private void enqueueRequest(String taskId, int priority) {
        long calledNanos = nowNanos;
        throttle.enqueueRequest(
                taskId, priority, calledNanos, () -> serveRequest(taskId, calledNanos), () -> refusedIds.add(taskId));
    }

    private CompletableFuture<Boolean> serveRequest(String taskId, long calledNanos) {
        sentIds.add(taskId);
        CompletableFuture<Boolean> served = new CompletableFuture<>();
        siteIdleNanos = Math.max(siteIdleNanos, nowNanos) + SERVICE_NANOS;
        var _ = schedule(siteIdleNanos + latencyNanos - nowNanos, () -> {
            timelyCount += nowNanos - calledNanos < MILLISECONDS.toNanos(2_000) ? 1 : 0;
            if (pingsLate) {
                throttle.recordLatePing();
            }
            served.complete(true);
        });
        return served;
    }

    private void advanceTime(long durationNanos) {
        long endNanos = nowNanos + durationNanos;
        while (!timers.isEmpty() && timers.element().dueNanos() <= endNanos) {
            Timer timer = timers.remove();
            nowNanos = timer.dueNanos();
            timer.action().run();
        }
        nowNanos = endNanos;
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
}
