package io.edgebid.core.model;

/** The ledger format of each release. A feature is used only with a ledger, worker or site that has its format. */
public final class Formats {
    /** The format of a ledger until its leader raises it. Every release with this wire protocol can apply it. */
    public static final int RELEASE_0_2 = 2;

    /** Added blobs, prepared winners, and claims on one machine. */
    public static final int RELEASE_0_3 = 3;

    /** Added cutovers, the model cache, committees and origin leases. */
    public static final int RELEASE_0_4 = 4;

    private Formats() {}
}
