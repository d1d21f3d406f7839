package io.edgebid.api;

/** What a successful {@code POST /v1/site/recover} did. */
public record RecoveryAnswer(String detail) {}
