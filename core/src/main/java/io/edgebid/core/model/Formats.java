package io.edgebid.core.model;

/**
 * The ledger format of each release. A feature is used only with a ledger, worker or site that has its format.
 *
 * <p>A site states its format in every envelope. A release that adds a ledger record, or a field or enum value that an
 * older leader must not ignore, must keep to these rules:
 *
 * <ul>
 *   <li>It raises {@code Ledger.FORMAT_VERSION}, which every replication message carries as {@code max_ledger_format}.
 *   <li>Its leader writes the old format until the current incarnation of every voter and learner has advertised the
 *       new one.
 *   <li>The leader then commits a record of a new kind that raises the format, before any other use of it. Snapshots
 *       state the new format only from there on. An older node withdraws at that record or at such a snapshot, so it
 *       never acts on a row that it understands only in part.
 *   <li>From then on, the leader adds only learners that advertise the new format.
 * </ul>
 */
public final class Formats {
    /** The format of a ledger until its leader raises it. Every release with this wire protocol can apply it. */
    public static final int RELEASE_0_2 = 2;

    /** Added blobs, prepared winners, and claims on one machine. */
    public static final int RELEASE_0_3 = 3;

    /** Added cutovers, the model cache, committees and origin leases. */
    public static final int RELEASE_0_4 = 4;

    /** The current format. */
    public static final int RELEASE_0_5 = 5;

    private Formats() {}
}
