package io.edgebid.core.ledger;

/** Identifies one announcement at its bidder. */
public record AttemptKey(String origin, long attemptId) {}
