package io.edgebid.lab.bench;

import io.edgebid.client.SiteClient;
import io.edgebid.core.model.NodeId;
import io.edgebid.lab.recorder.ClockReading;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * One host's nodes, and the bounds on how far its clock is ahead of the driver's.
 *
 * @param roundTripUs the shortest that a request from the driver took
 */
public record HostClock(String host, List<NodeId> nodes, long minOffsetUs, long maxOffsetUs, long roundTripUs) {
    private static final int SAMPLE_COUNT = 30;

    /** Each reading lies between its request and its response (Cristian's algorithm); the bounds are intersected. */
    static HostClock measureOffset(String host, List<NodeId> nodes, SiteClient client) {
        long minOffsetUs = Long.MIN_VALUE;
        long maxOffsetUs = Long.MAX_VALUE;
        long roundTripUs = Long.MAX_VALUE;
        for (int count = 0; count < SAMPLE_COUNT; count++) {
            long sentUs = readLocalTimeUs();
            long remoteUs = client.post("/v1/clock", new ClockReading(sentUs), ClockReading.class)
                    .join()
                    .timeUs();
            long receivedUs = readLocalTimeUs();
            roundTripUs = Math.min(roundTripUs, receivedUs - sentUs);
            minOffsetUs = Math.max(minOffsetUs, remoteUs - receivedUs);
            maxOffsetUs = Math.min(maxOffsetUs, remoteUs - sentUs);
        }
        // The bounds cross if a clock was adjusted meanwhile.
        return new HostClock(
                host, nodes, Math.min(minOffsetUs, maxOffsetUs), Math.max(minOffsetUs, maxOffsetUs), roundTripUs);
    }

    static long readLocalTimeUs() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    /** Returns bounds that hold from this measurement to {@code later}, provided that the drift is monotonic. */
    HostClock extendTo(HostClock later) {
        return new HostClock(
                host,
                nodes,
                Math.min(minOffsetUs, later.minOffsetUs),
                Math.max(maxOffsetUs, later.maxOffsetUs),
                Math.min(roundTripUs, later.roundTripUs));
    }

    long getOffsetUs() {
        return (minOffsetUs + maxOffsetUs) / 2;
    }

    /** Each corrected time is wrong by at most half of its host's range, so two differ by at most the widest range. */
    static long computeClockErrorUs(List<HostClock> hosts) {
        return hosts.stream()
                .mapToLong(host -> host.maxOffsetUs - host.minOffsetUs)
                .max()
                .orElse(0);
    }
}
