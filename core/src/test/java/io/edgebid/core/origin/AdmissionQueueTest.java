package io.edgebid.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.IdempotencyKeys;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.Answer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the queue in virtual time, in front of a model of the negotiations. */
class AdmissionQueueTest {
    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 4, 1000)));

    private static final class Request {
        final String key;
        final int priority;
        final double sentMs;
        double admissionMs = Double.NaN;
        double answerMs = Double.NaN;

        Request(String key, int priority, double sentMs) {
            this.key = key;
            this.priority = priority;
            this.sentMs = sentMs;
        }

        boolean isAdmitted() {
            return !Double.isNaN(admissionMs);
        }

        double getQueueingMs() {
            return admissionMs - sentMs;
        }

        double getWaitMs() {
            return answerMs - sentMs;
        }
    }

    private final LeaderContext context = new LeaderContext(
            new NodeId("a", 0),
            new Directory(List.of(SITE)),
            Ledger.restore(SITE, Ledger.EMPTY, 0, _ -> {}),
            new SplittableRandom(1),
            0);
    private final AdmissionQueue queue = new AdmissionQueue(context);
    private final Queue<Request> openRequests =
            new PriorityQueue<>(Comparator.comparingDouble(request -> request.answerMs));

    /** Gives the time in service of the request that is being admitted, in milliseconds. */
    private DoubleSupplier server = () -> 0;

    private IntUnaryOperator priorityByIndex = _ -> 5;
    private IntFunction<String> keyByIndex = index -> "key-" + index;
    private boolean saturated;
    private Answer answer = Answer.getDefaultInstance();
    private double nowMs;
    private double serverIdleMs;
    private int sentCount;

    @ParameterizedTest
    @CsvSource({"30, true", "200, true", "2000, true", "200, false", "2000, false", "4000, false"})
    void boundsWaitAndKeepsGoodputAtThreeTimesCapacity(int capacityPerSecond, boolean isOriginSaturated) {
        saturated = isOriginSaturated;
        server = createServer(capacityPerSecond);

        List<Request> onset = sendRequests(3 * capacityPerSecond, 3_000);
        List<Request> steady = sendRequests(3 * capacityPerSecond, 10_000);
        advanceTime(2_000);

        assertThat(onset).allMatch(request -> request.getWaitMs() < 1_500);
        assertThat(countAdmitted(steady) / 10.0).isBetween(0.98 * capacityPerSecond, 1.02 * capacityPerSecond);
        assertThat(steady).allMatch(request -> request.getWaitMs() < (request.isAdmitted() ? 450 : 130));
    }

    @ParameterizedTest
    @ValueSource(ints = {2_500, 5_000})
    void takesBurstOf3000Whole(int capacityPerSecond) {
        server = createServer(capacityPerSecond);

        List<Request> burst = sendRequests(15_000, 200);
        advanceTime(2_000);

        assertThat(burst).hasSize(3_000).allMatch(Request::isAdmitted);
        assertThat(serverIdleMs).isLessThan(3_000 * 1e3 / capacityPerSecond + 1);
    }

    @Test
    void takesLargestShedWhole() {
        server = () -> 80;
        keyByIndex = index -> IdempotencyKeys.deriveKey("shed", index);

        List<Request> shed = sendAtOnce(10_000);
        advanceTime(2_000);

        assertThat(shed).allMatch(Request::isAdmitted);
    }

    @Test
    void takesBurstOf8000WholeIfItIsFastEnough() {
        server = createServer(10_000);

        List<Request> burst = sendAtOnce(8_000);
        advanceTime(2_000);

        assertThat(burst).allMatch(Request::isAdmitted);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void spreadsTheRefusalsOfALargerBurstAndKeepsPlacing(boolean isShed) {
        server = createServer(4_000);
        keyByIndex = index -> isShed ? IdempotencyKeys.deriveKey("shed", index) : "key-" + index;

        List<Request> burst = sendAtOnce(18_000);
        advanceTime(2_000);

        assertThat(countAdmitted(burst)).isGreaterThan(4_000);
        assertThat(burst).allMatch(request -> request.getWaitMs() < 1_400);
        assertThat(burst).filteredOn(request -> request.getWaitMs() < 800).hasSizeGreaterThan(13_000);
    }

    @ParameterizedTest
    @CsvSource({"0, 100", "100, 500"})
    void requestThatWaitsForItsStopStaysInTheWindowForAsLongAsAHandoverTakes(int commitMs, int expectedQueueingMs) {
        context.setCommitLatencyNanos(Timing.fromMillis(commitMs));
        List<Request> admitted = fillWindow();
        // Twice this delay is the target, which leaves the window as it is.
        admitted.forEach(request -> queue.recordStop(request.key, -150));

        Request next = sendRequest(5, 0);
        advanceTime(900);

        assertThat(next.getQueueingMs()).isEqualTo(expectedQueueingMs);
    }

    @Test
    void slightOverloadBuildsNoStandingQueue() {
        server = createServer(4_000);

        List<Request> requests = sendRequests(4_400, 12_000);
        advanceTime(2_000);

        assertThat(requests).allMatch(request -> request.getWaitMs() < 600);
        assertThat(countAdmitted(requests)).isGreaterThan(48_000);
    }

    @Test
    void addsNoWaitToBurstsOnSaturatedHosts() {
        saturated = true;
        server = () -> 700;
        for (int index = 0; index < 3; index++) {
            assertThat(sendRequests(2_550, 200)).allMatch(request -> request.getQueueingMs() == 0);
            advanceTime(800);
        }
    }

    @Test
    void urgentRequestThatArrivesOverdueDoesNotShortenTheWaitOfOthers() {
        server = createServer(2_000);
        priorityByIndex = index -> index % 10 == 0 ? 9 : 5;
        var _ = sendRequests(8_000, 3_000);

        Request overdue = sendRequest(9, 1_100);
        serverIdleMs += 300;
        List<Request> requests = sendRequests(8_000, 3_000);
        advanceTime(2_000);

        assertThat(overdue.isAdmitted()).isFalse();
        assertThat(requests).filteredOn(request -> request.priority == 9).allMatch(Request::isAdmitted);
    }

    @Test
    void urgentRequestsAreNeitherRefusedNorDelayedByOverload() {
        server = createServer(2_000);
        priorityByIndex = index -> index % 10 == 0 ? 9 : 5;

        List<Request> requests = sendRequests(8_000, 5_000);
        serverIdleMs += 400;
        requests.addAll(sendRequests(8_000, 3_000));
        advanceTime(2_000);

        assertThat(requests).filteredOn(request -> request.priority == 9).allMatch(Request::isAdmitted);
        assertThat(requests.subList(0, 39_000))
                .filteredOn(request -> request.priority == 9)
                .allMatch(request -> request.getQueueingMs() < 10);
        assertThat(countAdmitted(requests)).isLessThan(requests.size() / 3);
    }

    @Test
    void admitsByPriorityAndThenByDeadline() {
        Request first = fillWindow().getFirst();
        Request low = sendRequest(1, 500);
        Request recent = sendRequest(5, 0);
        Request old = sendRequest(5, 300);
        Request urgent = sendRequest(9, 0);

        for (Request next : List.of(urgent, old, recent, low)) {
            assertThat(next.isAdmitted()).isFalse();
            // A delay of exactly the target leaves the window as it is.
            queue.release(first.key, Answer.newBuilder().setRttMs(-150).build());
            advanceTime(0);
            assertThat(next.isAdmitted()).isTrue();
            first = next;
        }
    }

    @Test
    void fullQueueRefusesItsLeastUrgentRequest() {
        fillWindow();
        Request low = sendRequest(1, 0);
        for (int count = 1; count < WorkLimits.MAX_BACKLOG_COUNT; count++) {
            sendRequest(5, 0);
        }
        assertThat(low.answerMs).isNaN();

        Request urgent = sendRequest(9, 0);

        assertThat(low.getWaitMs()).isZero();
        assertThat(urgent.answerMs).isNaN();
        assertThat(sendRequest(1, 0).getWaitMs()).isZero();
    }

    @Test
    void refusesWaitingRequestBeforeItsDecisionDeadline() {
        fillWindow();
        Request request = sendRequest(5, 600);

        advanceTime(2_000);

        assertThat(request.isAdmitted()).isFalse();
        assertThat(request.getWaitMs()).isEqualTo(1_000);
    }

    @Test
    void requestThatIsAnsweredWhileWaitingGetsNoCallback() {
        List<Request> admitted = fillWindow();
        Request request = sendRequest(5, 0);

        queue.release(request.key, answer);
        admitted.forEach(open -> queue.release(open.key, answer));
        advanceTime(2_000);

        assertThat(request.answerMs).isNaN();
        assertThat(queue.isOverloaded()).isFalse();
    }

    @Test
    void admitsEverythingSoonAfterCapacityReturns() {
        server = createServer(300);
        sendRequests(1_000, 3_000);
        server = createServer(2_000);
        sendRequests(1_000, 500);

        assertThat(sendRequests(1_000, 3_000)).allMatch(request -> request.getQueueingMs() == 0);
    }

    @Test
    void keepsGoodputAfterStall() {
        DoubleSupplier queueing = createServer(1_000);
        server = () -> queueing.getAsDouble() + 150;
        sendRequests(3_000, 3_000);
        serverIdleMs += 400;
        sendRequests(3_000, 800);

        assertThat(countAdmitted(sendRequests(3_000, 1_000))).isGreaterThan(900);
    }

    @Test
    void slowAnswersThatArriveTogetherOnlyHalveTheWindow() {
        List<Request> admitted = fillWindow();
        advanceTime(900);
        admitted.removeLast();
        admitted.forEach(request -> queue.release(request.key, answer));

        assertThat(fillWindow()).hasSize(admitted.size() / 2 + 1);
    }

    @Test
    void ignoresOneSlowHostAmongTen() {
        server = () -> sentCount % 10 == 0 ? 1_400 : 80;

        assertThat(sendRequests(200, 10_000)).allMatch(request -> request.getQueueingMs() == 0);
    }

    @Test
    void ignoresSilentSitesWhileProcessorIsIdle() {
        server = () -> 1_200;

        assertThat(sendRequests(40, 5_000)).allMatch(request -> request.getQueueingMs() == 0);
    }

    @Test
    void doesNotCountRoundTripsAsDelay() {
        answer = Answer.newBuilder().setRttMs(200).build();
        server = () -> 420;

        assertThat(sendRequests(200, 7_000)).allMatch(request -> request.getQueueingMs() == 0);
    }

    /** Returns the admitted requests, which are never answered. */
    private List<Request> fillWindow() {
        server = () -> Double.POSITIVE_INFINITY;
        List<Request> requests = new ArrayList<>();
        do {
            requests.add(sendRequest(5, 0));
        } while (requests.getLast().isAdmitted());
        queue.release(requests.removeLast().key, answer);
        return requests;
    }

    private Request sendRequest(int priority, double ageMs) {
        Request request = new Request(keyByIndex.apply(sentCount++), priority, nowMs - ageMs);
        queue.enqueue(
                request.key,
                priority,
                Timing.fromMillis(request.sentMs),
                () -> {
                    request.admissionMs = nowMs;
                    request.answerMs = nowMs + server.getAsDouble();
                    openRequests.add(request);
                },
                () -> request.answerMs = nowMs);
        return request;
    }

    private List<Request> sendAtOnce(int requestCount) {
        return IntStream.range(0, requestCount).mapToObj(_ -> sendRequest(5, 0)).toList();
    }

    private List<Request> sendRequests(int ratePerSecond, int durationMs) {
        List<Request> requests = new ArrayList<>();
        for (int index = 0; index < ratePerSecond * durationMs / 1_000; index++) {
            advanceTime(1e3 / ratePerSecond);
            requests.add(sendRequest(priorityByIndex.applyAsInt(index), 0));
        }
        return requests;
    }

    private void advanceTime(double durationMs) {
        double endMs = nowMs + durationMs;
        do {
            nowMs = Math.min(endMs, nowMs + 1);
            long nowNanos = Timing.fromMillis(nowMs);
            context.setTime(nowNanos);
            context.getTimers().getDelay().addSample(nowNanos - Timing.fromMillis(saturated ? 10 : 0), nowNanos);
            while (!openRequests.isEmpty() && openRequests.element().answerMs <= nowMs) {
                queue.release(openRequests.remove().key, answer);
            }
            for (Runnable timer = context.getTimers().pollDue(nowNanos);
                    timer != null;
                    timer = context.getTimers().pollDue(nowNanos)) {
                timer.run();
            }
            queue.admitWaiting(context.startSlice(), () -> {});
        } while (nowMs < endMs);
    }

    /** Returns a first-in first-out server. */
    private DoubleSupplier createServer(int capacityPerSecond) {
        return () -> {
            serverIdleMs = Math.max(serverIdleMs, nowMs) + 1e3 / capacityPerSecond;
            return serverIdleMs - nowMs;
        };
    }

    private static long countAdmitted(List<Request> requests) {
        return requests.stream().filter(Request::isAdmitted).count();
    }
}
