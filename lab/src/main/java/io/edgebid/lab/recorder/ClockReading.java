package io.edgebid.lab.recorder;

/** The body and the answer of {@code POST /v1/clock}, with which a driver measures a remote record's clock offset. */
public record ClockReading(long timeUs) {}
