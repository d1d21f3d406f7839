package io.edgebid.node.state;

import io.edgebid.core.model.FrameSender;
import io.edgebid.node.platform.EventLoop;
import java.util.function.LongSupplier;

/**
 * What a node's state store runs on.
 *
 * @param loop the store's own, unless tasks take no time
 * @param network carries only {@code state_transfer}, and is used on {@code loop}
 * @param limitBytes the most that the states may take on the disk
 * @param secrets gives unpredictable numbers
 */
public record StatePlatform(
        EventLoop loop, FrameSender network, ChunkFormat format, long limitBytes, LongSupplier secrets) {}
