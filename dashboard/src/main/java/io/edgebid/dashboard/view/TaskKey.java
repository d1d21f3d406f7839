package io.edgebid.dashboard.view;

/** Identifies a task in the city. */
public record TaskKey(String origin, String id) {}
