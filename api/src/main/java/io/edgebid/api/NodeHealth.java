package io.edgebid.api;

/** What one node knows about itself: the body of {@code /livez} and {@code /readyz}. */
public record NodeHealth(boolean ready, boolean leader, boolean voter) {}
