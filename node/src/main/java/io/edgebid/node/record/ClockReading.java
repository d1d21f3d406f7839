package io.edgebid.node.record;

/** The body and the answer of {@code POST /v1/clock}, with which a driver measures a remote record's clock offset. */
public record ClockReading(long timeUs) {}
