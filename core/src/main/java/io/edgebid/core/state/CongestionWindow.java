package io.edgebid.core.state;

import io.edgebid.core.model.Timing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits the state bytes that one sender has in flight over its uplink, so that they fill the link but not its queue,
 * where bids and leases would wait behind them. The limit follows the measured round trips, and not the declared
 * bandwidth. In equilibrium the queue has the target delay plus one frame of each sender (journal/state-congestion.md).
 *
 * @param <P> identifies a peer. Frames to one peer arrive in order or are lost
 */
public final class CongestionWindow<P> {
    /** The queueing delay that state may cause, or a quarter of the round trip if that is more. */
    public static final long TARGET_DELAY = Timing.fromMillis(10);

    /** The window after an idle period, in frames. It leaves at once, so the narrowest link must queue it. */
    private static final int INITIAL_FRAME_COUNT = 3;

    /** After an idle period, the window quadruples in each round trip that meets no queue, if a task waits for it. */
    private static final int IDLE_LINK_GAIN = 3;

    /** Fills 10 Gbit/s over 13 ms, and is below what a connection buffers. */
    private static final int MAX_BYTES = 16 << 20;

    /** A congested window shrinks at each multiple of this, to measure the round trips with an empty queue. */
    private static final long PROBE_INTERVAL = Timing.fromMillis(4000);

    /**
     * What a sender aims to keep in the link's queue: a delay, plus frames of its own. Senders share the link in proportion to
     * those frames, and more of them make a share less sensitive to an error in the base round trip.
     */
    public enum Urgency {
        /** Copies of the state store whose task is working. They cost bids the least. */
        BACKGROUND(2, 1),
        /** A stored state whose task runs nowhere. */
        AWAITED(2, INITIAL_FRAME_COUNT),
        /** Small states and blobs. */
        NORMAL(1, 1);

        private final int delayDivisor;
        private final int frameCount;

        Urgency(int delayDivisor, int frameCount) {
            this.delayDivisor = delayDivisor;
            this.frameCount = frameCount;
        }
    }

    private record Flight(long sentNanos, int bytes, boolean windowLimited, Urgency urgency) {}

    private static final class Path {
        final Deque<Flight> flights = new ArrayDeque<>();
        long inFlightBytes;
        /** The latest acknowledgement, or the send that began this busy period. */
        long progressNanos;

        /** For how long the peer's machine stalls, by its latest reply. */
        long stallNanos;

        long baseRttNanos = Long.MAX_VALUE;
        long previousRttNanos = Long.MAX_VALUE;
        /** Since when each round trip has been above its target. */
        long delayedNanos = Long.MAX_VALUE;
        /** The shortest round trips since the latest probe, and between the two before it. */
        final long[] minimaNanos = {Long.MAX_VALUE, Long.MAX_VALUE};
    }

    private final int frameBytes;
    private final Map<P, Path> paths = new HashMap<>();
    /** The paths with frames in flight. */
    private final Map<P, Path> busyPaths = new LinkedHashMap<>();

    private double windowBytes;
    /** Below this, the window at least doubles in each round trip. */
    private double slowStartLimitBytes;

    /** The largest window since the latest idle period. */
    private double peakBytes;

    private long activityNanos = Timing.NEVER;
    private long probeNanos = Timing.NEVER;
    /** One round trip after the probe began. The window stays small until a frame has met the drained queue. */
    private long drainedNanos = Timing.NEVER;

    private long nextProbeNanos = Timing.NEVER;
    private long stallNanos;
    private long stalledWindowBytes;
    private boolean congested;
    private long congestionNanos = Timing.NEVER;
    /** The latest estimate of the wait in the link's queue, and its time. */
    private long queueDelayNanos;

    private long queueNanos = Timing.NEVER;

    /** {@code frameBytes} is the usual size of a frame, and the smallest window. */
    public CongestionWindow(int frameBytes) {
        this.frameBytes = frameBytes;
    }

    /** Takes delays of up to {@code newStallNanos} for this machine's own, while the window is under {@code maxWindowBytes}. */
    public void tolerateStalls(long newStallNanos, long maxWindowBytes) {
        stallNanos = newStallNanos;
        stalledWindowBytes = maxWindowBytes;
    }

    /** The same for the delays of the frames to {@code peer}. */
    public void toleratePeerStalls(P peer, long peerStallNanos) {
        paths.computeIfAbsent(peer, _ -> new Path()).stallNanos = peerStallNanos;
    }

    /** Returns whether a frame may be sent to a peer that has none in flight. */
    public boolean isOpen(long nowNanos) {
        return getFreeBytes(null, nowNanos) >= frameBytes;
    }

    public boolean canSend(P peer, long nowNanos) {
        return getFreeBytes(peer, nowNanos) >= frameBytes;
    }

    long getInFlightBytes(P peer) {
        Path path = busyPaths.get(peer);
        return path == null ? 0 : path.inFlightBytes;
    }

    public long getWindowBytes(long nowNanos) {
        resetIfDue(nowNanos);
        return (long) windowBytes;
    }

    /** Returns whether the link has been full of late. Otherwise the window says little about its rate. */
    public boolean hasMetQueue(long nowNanos) {
        return nowNanos - congestionNanos < Timing.LINK_TIMEOUT;
    }

    /** Frames to a peer that has stopped acknowledging count only against that peer. */
    public long getFreeBytes(@Nullable P peer, long nowNanos) {
        resetIfDue(nowNanos);
        Path own = peer == null ? null : busyPaths.get(peer);
        long freeBytes = (long) windowBytes;
        for (Path path : busyPaths.values()) {
            if (path.equals(own) || !isOverdue(path, nowNanos)) {
                freeBytes -= path.inFlightBytes;
            }
        }
        return freeBytes;
    }

    /**
     * Counts a frame as in flight.
     *
     * @param sentNanos identifies the frame in its acknowledgement, and never decreases
     * @param rateNeeded false if the sender is on schedule at the current rate. Growth probes the link by overfilling it
     */
    public void recordSend(P peer, int bytes, long sentNanos, boolean rateNeeded) {
        recordSend(peer, bytes, sentNanos, rateNeeded, Urgency.NORMAL);
    }

    public void recordSend(P peer, int bytes, long sentNanos, boolean rateNeeded, Urgency urgency) {
        boolean windowLimited = rateNeeded && 2 * (getFreeBytes(peer, sentNanos) - bytes) <= windowBytes;
        Path path = paths.computeIfAbsent(peer, _ -> new Path());
        if (busyPaths.put(peer, path) == null) {
            path.progressNanos = sentNanos;
        }
        path.flights.add(new Flight(sentNanos, bytes, windowLimited, urgency));
        path.inFlightBytes += bytes;
        activityNanos = sentNanos;
    }

    /** Returns whether a frame sent at {@code sentNanos} may still arrive. */
    public boolean isInFlight(P peer, long sentNanos) {
        Path path = busyPaths.get(peer);
        return path != null && sentNanos >= path.flights.getFirst().sentNanos();
    }

    /**
     * The peer has received what was sent at {@code sentNanos}, which need not have been recorded. Each earlier frame
     * has therefore arrived or is lost.
     */
    public void recordAcknowledgement(P peer, long sentNanos, long rttNanos, long nowNanos) {
        Path path = paths.computeIfAbsent(peer, _ -> new Path());
        long limitedBytes = 0;
        long acknowledgedBytes = 0;
        Urgency urgency = Urgency.NORMAL;
        while (!path.flights.isEmpty() && path.flights.getFirst().sentNanos() <= sentNanos) {
            Flight flight = path.flights.removeFirst();
            acknowledgedBytes += flight.bytes();
            urgency = flight.urgency();
            limitedBytes += flight.windowLimited() ? flight.bytes() : 0;
            path.progressNanos = nowNanos;
            activityNanos = nowNanos;
        }
        path.inFlightBytes -= acknowledgedBytes;
        if (path.flights.isEmpty()) {
            busyPaths.remove(peer);
        }
        if (sentNanos < probeNanos) {
            return;
        }
        if (path.baseRttNanos == Long.MAX_VALUE && nowNanos - queueNanos < Timing.REPLY_TIMEOUT) {
            // The first frame to a peer has waited in the same queue as those to the others.
            path.baseRttNanos = Math.max(rttNanos - queueDelayNanos, rttNanos / 2 / 2);
        }
        // A path's first sample is its own base, so it cannot show a queue.
        boolean queueEmpty =
                path.baseRttNanos != Long.MAX_VALUE && rttNanos - path.baseRttNanos < Timing.TIMER_RESOLUTION / 2;
        path.baseRttNanos = Math.min(path.baseRttNanos, rttNanos);
        path.minimaNanos[0] = Math.min(path.minimaNanos[0], rttNanos);
        // A queue delays consecutive frames, and jitter mostly does not.
        long filteredRttNanos = Math.min(rttNanos, path.previousRttNanos);
        path.previousRttNanos = rttNanos;
        drainedNanos = Math.min(drainedNanos, nowNanos);
        if (acknowledgedBytes > 0 && sentNanos >= drainedNanos) {
            long toleranceNanos = stallNanos + path.stallNanos;
            // A stall that counted as a queue would give a new path too short a base, and so a queue that never drains.
            queueDelayNanos = Math.max(0, filteredRttNanos - path.baseRttNanos - toleranceNanos);
            queueNanos = nowNanos;
            long targetRttNanos =
                    path.baseRttNanos + Math.max(TARGET_DELAY, path.baseRttNanos >> 2) / urgency.delayDivisor;
            targetRttNanos += windowBytes < stalledWindowBytes ? toleranceNanos : 0;
            double gain = (double) targetRttNanos / Math.max(1, filteredRttNanos) - 1;
            path.delayedNanos = gain < 0 ? Math.min(path.delayedNanos, nowNanos) : Long.MAX_VALUE;
            // A pause of either machine delays the frames that were in flight. Only a queue delays the later ones too,
            // but a window that has been doubling since it was idle would overfill the link meanwhile.
            if (gain >= 0 || slowStartLimitBytes == MAX_BYTES || sentNanos >= path.delayedNanos) {
                congestionNanos = gain < 0 ? nowNanos : congestionNanos;
                adjustWindow(urgency, gain, acknowledgedBytes, limitedBytes, queueEmpty);
            }
        }
    }

    /** Over one round trip, the window is multiplied by 1 + {@code measuredGain}, and gains the urgency's frames. */
    private void adjustWindow(
            Urgency urgency, double measuredGain, long acknowledgedBytes, long limitedBytes, boolean queueEmpty) {
        double gain = measuredGain;
        if (gain < 0) {
            slowStartLimitBytes = 0;
            congested = true;
        } else if (windowBytes < slowStartLimitBytes) {
            // Each round trip may lie in a task's gap. Other growth that fast would overfill the queue in which bids
            // wait.
            boolean awaited = slowStartLimitBytes == MAX_BYTES && urgency != Urgency.BACKGROUND;
            gain = !queueEmpty ? Math.min(gain, 1) : awaited ? IDLE_LINK_GAIN : 1;
        } else if (queueEmpty && windowBytes < peakBytes / 2 / 2) {
            // What shrank the window has left no queue, so it was a pause of either process.
            gain = 1;
        } else {
            gain = Math.min(gain, 1);
        }
        double changeBytes = limitedBytes * (double) urgency.frameCount * frameBytes / windowBytes
                + (gain < 0 ? acknowledgedBytes : limitedBytes) * gain;
        windowBytes = Math.clamp(windowBytes + changeBytes, frameBytes, MAX_BYTES);
        peakBytes = Math.max(peakBytes, windowBytes);
    }

    private void resetIfDue(long nowNanos) {
        if (nowNanos - activityNanos > Timing.BURST_DURATION && busyPaths.isEmpty()) {
            windowBytes = INITIAL_FRAME_COUNT * frameBytes;
            slowStartLimitBytes = MAX_BYTES;
            peakBytes = 0;
        }
        if (nowNanos < nextProbeNanos) {
            return;
        }
        nextProbeNanos = nowNanos - Math.floorMod(nowNanos, PROBE_INTERVAL) + PROBE_INTERVAL;
        // The connection of a peer that has been silent for this long has dropped its frames.
        paths.values()
                .removeIf(path -> !path.flights.isEmpty() && nowNanos - path.progressNanos > Timing.OUTAGE_TIMEOUT);
        busyPaths.keySet().retainAll(paths.keySet());
        if (congested) {
            congested = false;
            probeNanos = nowNanos;
            queueNanos = Timing.NEVER;
            drainedNanos = Long.MAX_VALUE;
            slowStartLimitBytes = Math.max(slowStartLimitBytes, windowBytes);
            windowBytes = Math.max(windowBytes / 2 / 2, frameBytes);
            paths.keySet().retainAll(busyPaths.keySet());
            for (Path path : paths.values()) {
                // The other senders may keep the queue full during this probe, so the earlier minima still count.
                path.baseRttNanos = Math.min(path.minimaNanos[0], path.minimaNanos[1]);
                path.minimaNanos[1] = path.minimaNanos[0];
                path.minimaNanos[0] = Long.MAX_VALUE;
                path.previousRttNanos = Long.MAX_VALUE;
            }
        }
    }

    private static boolean isOverdue(Path path, long nowNanos) {
        return nowNanos - path.progressNanos > Timing.LEADER_CHANGE_TIMEOUT;
    }
}
