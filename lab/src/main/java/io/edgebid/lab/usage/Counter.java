package io.edgebid.lab.usage;

import java.util.Locale;

/** The keys of a line of {@code usage/SITE.NODE.START_US.jsonl}. Every value is cumulative, so only differences have a meaning. */
public enum Counter {
    TIME_US,
    LEADER_US,
    VOTER_US,
    /** The event loop was on a core. */
    LOOP_RUNNING_NS,
    /** The event loop was waiting for a core. */
    LOOP_RUNNABLE_NS,
    API_RUNNING_NS,
    /** Of all threads. */
    PROCESS_RUNNING_NS,
    GC_PAUSE_NS,
    COMPILER_NS,
    /** Encrypting messages to peers and writing them to their sockets, on the event loop. */
    SEND_NS,
    /** To other sites, before encryption. */
    WAN_SENT_BYTES,
    LAN_SENT_BYTES,
    /** At least one write or sync was in progress. */
    DISK_BUSY_NS,
    SYNC_NS,
    SYNC_COUNT,
    DISK_WRITTEN_BYTES,
    /** Of the cores that the node may use. Only one node of a host reads these three. */
    HOST_TOTAL_TICKS,
    HOST_BUSY_TICKS,
    /** Taken by the hypervisor. */
    HOST_STOLEN_TICKS;

    private final String key = name().toLowerCase(Locale.ROOT);

    String getKey() {
        return key;
    }
}
