package io.edgebid.node.http;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** Limits what all of a node's API connections together keep in memory, so that clients cannot exhaust the heap. */
final class BufferBudget {
    static final int MAX_BYTES = 256 << 20;

    private final Map<Channel, Long> byteCountsByChannel = new HashMap<>();
    private long totalByteCount;

    /** Past the limit, closes the connection that keeps the most. */
    void countBytes(Channel channel, long difference) {
        if (difference == 0 || !channel.isOpen()) {
            return;
        }
        byteCountsByChannel.merge(channel, difference, Long::sum);
        totalByteCount += difference;
        if (totalByteCount > MAX_BYTES) {
            Channel largest = Collections.max(byteCountsByChannel.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            var _ = largest.close();
            removeChannel(largest);
        }
    }

    void removeChannel(Channel channel) {
        Long byteCount = byteCountsByChannel.remove(channel);
        totalByteCount -= byteCount == null ? 0 : byteCount;
    }
}
