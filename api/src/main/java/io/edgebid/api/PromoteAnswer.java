package io.edgebid.api;

/**
 * The answer of {@code POST /v1/promote}.
 *
 * @param promotedCount the named tasks whose replaced version the origin still had
 */
public record PromoteAnswer(int promotedCount) {}
