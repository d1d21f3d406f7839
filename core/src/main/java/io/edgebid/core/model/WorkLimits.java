package io.edgebid.core.model;

/** Bounds each step of a leader's work, since Raft's heartbeats and the lease renewals wait behind it. */
public final class WorkLimits {
    /** How long one kind of work may keep the event loop from the others. Several fit in the shortest leader timeout. */
    public static final long TIME_SLICE = Timing.fromMillis(10);

    /** The client requests of one batch: a few milliseconds of work. */
    public static final int MAX_REQUESTS_PER_BATCH = 128;

    /**
     * For each kind of work on many tasks. All of a large site's at once would block the leader for longer than its
     * timeout, and then each successor too (journal/stalls.md).
     */
    public static final int MAX_TASKS_PER_TICK = 1000;

    /** The data that is encoded or compressed in one step: a log entry, a part of an answer, or a block of rows. */
    public static final int CHUNK_BYTES = 64 << 10;

    /** The requests that wait at a leader, or at a forwarder in each class. Two of the largest sheds fit. */
    public static final int MAX_BACKLOG_COUNT = 20_000;

    /** Enough negotiations to saturate a leader, so admitting or tracking more would gain nothing. */
    public static final int MAX_OPEN_REQUEST_COUNT = 1024;

    /** A host begins with this many moves that can wait. An origin starts none while it has as many others open. */
    public static final int MIN_BACKGROUND_MOVE_COUNT = 32;

    private WorkLimits() {}
}
