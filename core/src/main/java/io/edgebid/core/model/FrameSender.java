package io.edgebid.core.model;

import io.edgebid.core.proto.Frame;

/** Sends a frame without blocking. The frame may be lost, duplicated, delayed or reordered. */
@FunctionalInterface
public interface FrameSender {
    void send(NodeId destination, Frame frame);
}
