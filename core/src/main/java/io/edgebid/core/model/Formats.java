package io.edgebid.core.model;

/**
 * The ledger format of each release. A feature is used only with a ledger, worker or site that has its format.
 *
 * <p>Every running node and site has at least the format of release 0.5.0, and a leader raises an older ledger to that
 * before it writes anything else.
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
    /** The format of an empty ledger, and of one of release 0.1.0 or 0.2.0. A log replays from here. */
    public static final int RELEASE_0_2 = 2;

    /** The first in which a replay counts records, and keeps the lineage of groups and the events of refusals. */
    public static final int RELEASE_0_5 = 5;

    /** The current format. */
    public static final int RELEASE_0_6 = 6;

    private Formats() {}
}
