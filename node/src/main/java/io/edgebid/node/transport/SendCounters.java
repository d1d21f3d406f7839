package io.edgebid.node.transport;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** What a node has written to its peers since it started, before encryption. Any thread may read it. */
public final class SendCounters {
    private final AtomicLong sendNanos = new AtomicLong();
    private final AtomicLong wanByteCount = new AtomicLong();
    private final AtomicLong lanByteCount = new AtomicLong();

    void recordWrite(List<byte[]> messages, boolean inSite, long durationNanos) {
        long byteCount = 0;
        for (byte[] message : messages) {
            byteCount += message.length;
        }
        (inSite ? lanByteCount : wanByteCount).addAndGet(byteCount);
        sendNanos.addAndGet(durationNanos);
    }

    /** Returns the time taken by encryption and by writes to sockets. */
    public long getSendNanos() {
        return sendNanos.get();
    }

    /** Returns the bytes for other sites. */
    public long getWanByteCount() {
        return wanByteCount.get();
    }

    public long getLanByteCount() {
        return lanByteCount.get();
    }
}
