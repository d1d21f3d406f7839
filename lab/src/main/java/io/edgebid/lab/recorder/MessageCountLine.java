package io.edgebid.lab.recorder;

/**
 * The envelopes that a node sent to other sites since its previous line.
 *
 * @param timeUs when the last of them was sent
 * @param negotiationCount those with negotiation or handover messages
 * @param backgroundCount those with only probes, reports and lease traffic
 */
public record MessageCountLine(long timeUs, long negotiationCount, long backgroundCount) {}
