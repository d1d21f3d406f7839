package io.edgebid.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.state.CongestionWindow.Urgency;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Senders that always have data share one link with an unbounded queue, on virtual time. */
class CongestionWindowTest {
    private static final int FRAME_BYTES = 8192;
    private static final String PEER = "peer";

    private record Acknowledgement(long arrivalNanos, int senderIndex, long sentNanos) {}

    private final Queue<Acknowledgement> acknowledgements = new PriorityQueue<>(
            Comparator.comparingLong(Acknowledgement::arrivalNanos).thenComparingLong(Acknowledgement::sentNanos));
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Long> queueDelays = new ArrayList<>();
    private List<CongestionWindow<String>> windows;
    private long[] acknowledgedBytes;
    private long[] lastArrivalNanos;
    private Urgency urgency = Urgency.NORMAL;
    private double linkMbps;
    private double rttMillis;
    private double jitterMillis;
    /** The senders stop for this long in every 100 ms. */
    private double pauseMillis;

    private long nowNanos;
    private long linkFreeNanos;

    @ParameterizedTest(name = "{0} Mbit/s, {1} ms + {2} ms, {3} senders")
    @CsvSource({
        "5, 10, 0, 1, 50",
        "20, 12, 0, 3, 40",
        "100, 12, 0, 24, 50",
        "100, 100, 0, 3, 80",
        "100, 40, 10, 3, 40",
        "1000, 40, 1, 6, 40"
    })
    void fillsTheLinkButNotItsQueue(double mbps, double rtt, double jitter, int senderCount, double maxDelayMillis) {
        startLink(mbps, rtt, jitter, senderCount);
        runSeconds(5);

        assertThat(runSeconds(40)).as("utilization").isGreaterThan(0.9);

        assertThat(computeP99DelayMillis()).isLessThan(maxDelayMillis);
        long fairBytes = Arrays.stream(acknowledgedBytes).sum() / senderCount;
        assertThat(acknowledgedBytes[0]).isBetween(fairBytes / 2, 2 * fairBytes);
    }

    @Test
    void queueDrainsAfterTheLinkHasSlowedDown() {
        startLink(200, 20, 0, 1);
        runSeconds(5);
        linkMbps = 10;
        runSeconds(5);

        assertThat(runSeconds(20)).isGreaterThan(0.9);
        assertThat(computeP99DelayMillis()).isLessThan(50);
    }

    @Test
    void longerRouteIsNotTakenForAQueue() {
        startLink(100, 10, 0, 1);
        runSeconds(5);
        rttMillis = 150;
        runSeconds(15);

        assertThat(runSeconds(20)).isGreaterThan(0.8);
    }

    @Test
    void windowRecoversQuicklyFromAPauseOfItsPeer() {
        startLink(1000, 40, 0, 1);
        runSeconds(9);

        // Two round trips' acknowledgements wait for the pause.
        for (int count = 0; count < 2; count++) {
            nowNanos += Timing.fromMillis(300);
            runSeconds(0.001);
        }

        assertThat(runSeconds(1)).isGreaterThan(0.6);
    }

    /** As on a host that loses a third of its time to its hypervisor, which no timestamp shows. */
    @Test
    void frequentPausesAreNotTakenForAQueue() {
        urgency = Urgency.BACKGROUND;
        startLink(1000, 30, 0, 1);
        pauseMillis = 30;
        runSeconds(5);

        assertThat(runSeconds(10)).isGreaterThan(0.2);
    }

    @Test
    void backgroundSenderKeepsAShorterQueue() {
        urgency = Urgency.BACKGROUND;
        startLink(1000, 20, 0, 3);
        runSeconds(5);

        assertThat(runSeconds(10)).isGreaterThan(0.9);
        assertThat(computeP99DelayMillis()).isLessThan(8);
    }

    @Test
    void silentPeerBlocksOnlyItself() {
        CongestionWindow<String> window = new CongestionWindow<>(FRAME_BYTES);
        while (window.canSend("silent", 0)) {
            window.recordSend("silent", FRAME_BYTES, 0, true);
        }
        assertThat(window.canSend(PEER, 0)).isFalse();

        assertThat(window.canSend(PEER, Timing.fromMillis(500))).isTrue();
        assertThat(window.canSend("silent", Timing.fromMillis(500))).isFalse();
        assertThat(window.canSend("silent", Timing.fromMillis(8000))).isTrue();
    }

    @Test
    void acknowledgementEndsTheFlightOfEarlierFrames() {
        CongestionWindow<String> window = new CongestionWindow<>(FRAME_BYTES);
        List.of(1L, 2L, 3L).forEach(sentNanos -> window.recordSend(PEER, FRAME_BYTES, sentNanos, true));

        window.recordAcknowledgement(PEER, 2, 10, 12);

        assertThat(List.of(1L, 2L, 3L).stream().filter(sentNanos -> window.isInFlight(PEER, sentNanos)))
                .containsExactly(3L);
    }

    private void startLink(double mbps, double rtt, double jitter, int senderCount) {
        linkMbps = mbps;
        rttMillis = rtt;
        jitterMillis = jitter;
        windows = IntStream.range(0, senderCount)
                .mapToObj(_ -> new CongestionWindow<String>(FRAME_BYTES))
                .toList();
        lastArrivalNanos = new long[senderCount];
        IntStream.range(0, senderCount).forEach(this::sendFrames);
    }

    /** Returns the share of the link's rate that was acknowledged. */
    private double runSeconds(double seconds) {
        queueDelays.clear();
        acknowledgedBytes = new long[windows.size()];
        long frameCount = 0;
        for (long endNanos = nowNanos + Timing.fromSeconds(seconds); nowNanos < endNanos; frameCount++) {
            Acknowledgement next = acknowledgements.remove();
            nowNanos = Math.max(nowNanos, next.arrivalNanos());
            nowNanos += Math.max(0, Timing.fromMillis(pauseMillis) - nowNanos % Timing.fromMillis(100));
            windows.get(next.senderIndex())
                    .recordAcknowledgement(PEER, next.sentNanos(), nowNanos - next.sentNanos(), nowNanos);
            acknowledgedBytes[next.senderIndex()] += FRAME_BYTES;
            sendFrames(next.senderIndex());
        }
        return frameCount * FRAME_BYTES * 8 / (linkMbps * 1e6 * seconds);
    }

    private void sendFrames(int senderIndex) {
        CongestionWindow<String> window = windows.get(senderIndex);
        while (window.canSend(PEER, nowNanos)) {
            window.recordSend(PEER, FRAME_BYTES, ++nowNanos, true, urgency);
            queueDelays.add(Math.max(0, linkFreeNanos - nowNanos));
            linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + (long) (FRAME_BYTES * 8000 / linkMbps);
            lastArrivalNanos[senderIndex] = Math.max(
                    lastArrivalNanos[senderIndex],
                    linkFreeNanos + Timing.fromMillis(rttMillis + jitterMillis * random.nextDouble()));
            acknowledgements.add(new Acknowledgement(lastArrivalNanos[senderIndex], senderIndex, nowNanos));
        }
    }

    private double computeP99DelayMillis() {
        queueDelays.sort(null);
        return Timing.toMillis(queueDelays.get(queueDelays.size() * 99 / 100));
    }
}
