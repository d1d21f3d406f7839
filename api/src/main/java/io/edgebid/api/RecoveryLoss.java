package io.edgebid.api;

/** What a forced recovery costs a site. Accepting one also accepts those before it. */
public enum RecoveryLoss {
    /** It continues from a current voter's log, which can lack only what the missing voters committed as they failed. */
    NONE,
    /** It continues from an older log: tasks submitted since then are lost, and tasks that have ended since run again. */
    ROLLBACK,
    /** It continues with no log. */
    ALL_TASKS
}
