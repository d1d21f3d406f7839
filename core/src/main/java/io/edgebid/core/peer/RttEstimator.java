package io.edgebid.core.peer;

import io.edgebid.core.model.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/**
 * Estimates a link's mean round trip from samples that also contain queueing delay.
 *
 * <p>A window of probe samples describes the link. A sample far above it may be a busy process or a slower link, so it
 * is set aside, and only an unbroken series of them replaces the window.
 */
public final class RttEstimator {
    /** In samples. Enough to bound a link's mean round trip, and replaced within seconds. */
    static final int WINDOW_SIZE = 16;

    /** A window that is still wide after this many samples shows real jitter, not start-up noise. */
    private static final int SETTLED_SAMPLE_COUNT = 40;

    /** Bounds the samples that can verify a bid. */
    private static final int MAX_RECENT_COUNT = 32;
    /** Samples of a steady link differ by this much through scheduling alone. */
    public static final long NOISE = Timing.fromMillis(2);

    /** A sample this many times as far above the minimum as a typical one is not ordinary jitter. */
    static final int SPREAD_FACTOR = 4;

    /** A link counts as slower only once all but this much of its probes are, so a burst moves no task. */
    private static final double LOWER_QUARTILE_FRACTION = 0.25;

    private record Sample(long startNanos, long rttNanos) {}

    private final Deque<Long> window = new ArrayDeque<>();
    private final List<Long> outliers = new ArrayList<>();
    /** Suffix minima of the samples: each is lower than all that follow it. */
    private final Deque<Sample> recent = new ArrayDeque<>();

    /** The latest probe samples, outliers too, without their uncertain part. */
    private final Deque<Long> probeSamples = new ArrayDeque<>();

    /** Replaces every sample, unless it is negative. */
    private long pinnedNanos = -1;

    private int sampleCount;
    private long windowSampleNanos = Timing.NEVER;
    private long minimum;
    private long median;
    private long lowerBound;
    private long probeMedian;
    private long recoveryNanos = Timing.NEVER;
    private long upperBound = Long.MAX_VALUE;

    /** Makes this the estimate of a link that another site has measured, or of one within a process. */
    public void pinRtt(long rttNanos) {
        pinnedNanos = rttNanos;
        for (int index = 0; index < WINDOW_SIZE; index++) {
            addToWindow(rttNanos);
            addProbeSample(rttNanos);
        }
    }

    public boolean isMeasured() {
        return window.size() == WINDOW_SIZE;
    }

    public long getMedianNanos() {
        return median;
    }

    /** Returns the median without the margin for clock drift, which is large in the replies that a peer sends after a pause. */
    long getMedianWithoutDriftNanos() {
        return Math.min(median, probeMedian);
    }

    /** Returns the median to 0.01 ms. */
    public double getMedianMillis() {
        return Timing.toRoundedMillis(median);
    }

    /**
     * Returns a round trip that the link itself exceeds most of the time, and still does. A sample can still contain queueing delay, which only
     * adds to it, so this and not the median shows that a link has become too slow.
     */
    public long getLowerBoundNanos() {
        return Math.min(median, lowerBound);
    }

    /** Returns when the link last turned out to be over twice as fast as its window, or a series of outliers, said. */
    public long getRecoveryNanos() {
        return recoveryNanos;
    }

    /** Returns a value that the mean is very unlikely to exceed; {@code Long.MAX_VALUE} until the link is measured. */
    public long getUpperBoundNanos() {
        return upperBound;
    }

    /**
     * Returns whether the mean is within {@code limitNanos} by the window, and also by a sample that began at or after
     * {@code sinceNanos}. The second test catches a link that changed too recently for the window to show it.
     */
    public boolean isVerifiedWithin(long limitNanos, long sinceNanos) {
        if (upperBound > limitNanos) {
            return false;
        }
        for (Sample sample : recent) {
            if (sample.startNanos() >= sinceNanos) {
                // After a change of the link, this sample is the only evidence, so its margin is the whole range of the
                // jitter.
                long marginNanos = (sample.rttNanos() > median + getToleranceNanos() ? upperBound : median) - minimum;
                return sample.rttNanos() + marginNanos <= limitNanos;
            }
        }
        return false;
    }

    /** Returns whether the link is within {@code limitNanos}, but by so little that jitter can fail {@link #isVerifiedWithin}. */
    public boolean isBorderline(long limitNanos) {
        return upperBound <= limitNanos && limitNanos - upperBound < 2 * (upperBound - median);
    }

    /** Returns whether more samples are unlikely to lower the upper bound by much. */
    boolean hasConverged() {
        // A sample at the bottom of a wide window suggests that the load that widened it has ended.
        return isMeasured()
                && (!isWide()
                        || (sampleCount >= SETTLED_SAMPLE_COUNT
                                && window.getLast() - minimum > (upperBound - minimum) / SPREAD_FACTOR));
    }

    /** Returns whether jitter or queueing delay makes the upper bound markedly higher than the best sample. */
    boolean isWide() {
        return upperBound - minimum > NOISE;
    }

    /** Returns the lowest recent sample, which needs no full window; {@code Long.MAX_VALUE} if there is none. */
    long getRecentMinimumNanos() {
        return recent.isEmpty() ? Long.MAX_VALUE : recent.getFirst().rttNanos();
    }

    int getOutlierCount() {
        return outliers.size();
    }

    void addSample(long startNanos, long rttNanos, boolean probe) {
        addSample(startNanos, rttNanos, 0, probe, false);
    }

    /**
     * Only probe samples enter the window: the others come in bursts, when queueing delay is highest.
     *
     * @param uncertainNanos the part of {@code rttNanos} that a fast clock at the peer, or waits for processors, may explain
     * @param queued whether this site's burst is delaying its samples. A settled window then takes one per {@link
     *     Timing#LINK_TIMEOUT}, whatever its value, or the burst would put the room for tight limits out of reach
     */
    void addSample(long startNanos, long rttNanos, long uncertainNanos, boolean probe, boolean queued) {
        if (pinnedNanos >= 0) {
            recent.clear();
            recent.add(new Sample(startNanos, pinnedNanos));
            return;
        }
        if (probe) {
            addProbeSample(rttNanos - uncertainNanos);
        }
        if (recent.isEmpty() || startNanos >= recent.getLast().startNanos()) {
            while (!recent.isEmpty() && recent.getLast().rttNanos() >= rttNanos) {
                recent.removeLast();
            }
            recent.addLast(new Sample(startNanos, rttNanos));
            if (recent.size() > MAX_RECENT_COUNT) {
                recent.removeFirst();
            }
        }
        long tolerance = getToleranceNanos();
        if (isMeasured() && rttNanos > median + tolerance) {
            if (probe) {
                addOutlier(rttNanos);
            }
            return;
        }
        if (rttNanos < (outliers.size() > 2 ? Collections.max(outliers) : median) / 2) {
            recoveryNanos = startNanos;
        }
        outliers.clear();
        if (isMeasured() && rttNanos < median - tolerance) {
            sampleCount = 0;
        }
        boolean skipped = queued && startNanos - windowSampleNanos < Timing.LINK_TIMEOUT && hasConverged();
        if (probe && !skipped) {
            windowSampleNanos = startNanos;
            addToWindow(rttNanos);
        }
    }

    List<Integer> exportWindowMicros() {
        return window.stream()
                .map(nanos -> Math.clamp(Timing.toMicros(nanos), 0, Integer.MAX_VALUE))
                .toList();
    }

    void importWindowMicros(List<Integer> samplesMicros) {
        for (int micros : samplesMicros) {
            addToWindow(Timing.fromMicros(micros));
            addProbeSample(Timing.fromMicros(micros));
        }
        if (isMeasured()) {
            sampleCount = SETTLED_SAMPLE_COUNT;
        }
    }

    private long getToleranceNanos() {
        return SPREAD_FACTOR * (median - minimum) + NOISE;
    }

    private void addProbeSample(long rttNanos) {
        if (probeSamples.size() == WINDOW_SIZE) {
            probeSamples.removeFirst();
        }
        // A delay that has ended fills the window for some more seconds.
        long latestNanos = probeSamples.isEmpty() ? rttNanos : Math.max(probeSamples.getLast(), rttNanos);
        probeSamples.addLast(rttNanos);
        long[] sorted = sortSamples(probeSamples);
        lowerBound = Math.min(latestNanos, sorted[(int) (LOWER_QUARTILE_FRACTION * (sorted.length - 1))]);
        probeMedian = sorted[sorted.length / 2];
    }

    private static long[] sortSamples(Deque<Long> samples) {
        long[] sorted = new long[samples.size()];
        int index = 0;
        for (long sample : samples) {
            sorted[index++] = sample;
        }
        Arrays.sort(sorted);
        return sorted;
    }

    private void addOutlier(long rttNanos) {
        outliers.add(rttNanos);
        if (outliers.size() == WINDOW_SIZE) {
            sampleCount = 0;
            outliers.forEach(this::addToWindow);
            outliers.clear();
        }
    }

    private void addToWindow(long rttNanos) {
        if (isMeasured()) {
            window.removeFirst();
        }
        window.addLast(rttNanos);
        sampleCount = Math.min(sampleCount + 1, SETTLED_SAMPLE_COUNT);
        long[] sorted = sortSamples(window);
        minimum = sorted[0];
        median = sorted[sorted.length / 2];
        if (isMeasured()) {
            // Each term is below the mean of uniform jitter with probability under 0.03%. The first is tight on a
            // jittery link, and the second ignores a few slow samples on a steady one.
            upperBound = Math.min(sorted[WINDOW_SIZE - 2], median + SPREAD_FACTOR * (median - minimum));
        }
    }
}
