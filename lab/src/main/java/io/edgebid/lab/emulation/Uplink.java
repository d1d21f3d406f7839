package io.edgebid.lab.emulation;

import io.edgebid.core.proto.Frame;
import java.util.OptionalLong;

/** The one queue through which the nodes of a site send to other sites. */
public record Uplink(double bandwidthMbps, Backlog backlog) {
    /** The headers of a frame, a TLS record, TCP and IP. */
    private static final int OVERHEAD_BYTES = 12 + 22 + 32 + 20;

    private static final long MAX_BACKLOG_NANOS = 5_000_000_000L;

    /** Returns how long {@code frame} takes to leave the site, or nothing if the queue is full and drops it. */
    public OptionalLong enqueueFrame(Frame frame, long nowNanos) {
        if (backlog.appendWork(nowNanos, 0) - nowNanos > MAX_BACKLOG_NANOS) {
            return OptionalLong.empty();
        }
        long bitCount = (long) Byte.SIZE * (frame.getSerializedSize() + OVERHEAD_BYTES);
        return OptionalLong.of(backlog.appendWork(nowNanos, Math.round(bitCount * 1e3 / bandwidthMbps)) - nowNanos);
    }
}
