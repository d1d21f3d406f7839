package io.edgebid.core.model;

/** The reasons for a task's lack of results that decide something. Their texts are part of the protocol. */
public final class NotReadyReasons {
    /** Its host is stopping it, for a move between sites or machines. */
    public static final String MOVING = "it is stopping in order to move";

    /** Its origin has not heard of it since an outage of its own, during which the execution may have ended. */
    public static final String UNOBSERVED = "its origin has had no leader";

    private NotReadyReasons() {}
}
