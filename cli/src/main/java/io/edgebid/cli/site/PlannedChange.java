package io.edgebid.cli.site;

/** A change, and what decides its order in a {@link Rollout}. */
record PlannedChange(FleetChange change, String model, Condition condition) {
    /** The state of the task before the command. */
    enum Condition {
        NORMAL,
        /** Its current version fails, so another failure says nothing about the new one. */
        FAILING,
        /** An interrupted rollout has given it the declared version, and has not promoted that. */
        UNPROMOTED
    }
}
