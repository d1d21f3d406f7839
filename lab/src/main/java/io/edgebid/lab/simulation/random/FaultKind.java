package io.edgebid.lab.simulation.random;

/** The faults that a run draws from. */
enum FaultKind {
    KILL(Scope.MACHINE),
    POWER_LOSS(Scope.MACHINE),
    SHUTDOWN(Scope.MACHINE),
    PAUSE(Scope.MACHINE),
    DISK_STALL(Scope.MACHINE),
    ISOLATION(Scope.MACHINE),
    /** Leaves a deposed leader in contact with its workers and with other sites. */
    REPLICATION_CUT(Scope.MACHINE),
    /** A leader that resumes does not learn of its successor at once. */
    PAUSE_WITH_REPLICATION_CUT(Scope.MACHINE),
    ENVELOPE_REPLAY(Scope.LINKS),
    SITE_PAIR_CUT(Scope.LINKS),
    SITE_CUT(Scope.LINKS),
    LINK_CUT(Scope.LINKS),
    CITY_SPLIT(Scope.LINKS),
    LINK_CHANGE(Scope.LINKS),
    /** A deposed leader resumes, and only its own worker and one other site can hear it or be heard by it. */
    PAUSE_WITH_NODE_SPLIT(Scope.SITE),
    /** A partition inside a site. Both sides reach the other sites. */
    SITE_SPLIT(Scope.SITE),
    VOTER_PAIR_POWER_LOSS(Scope.SITE),
    SITE_POWER_LOSS(Scope.SITE),
    SITE_PAUSE(Scope.SITE),
    SLOW_DISK(Scope.MACHINE),
    SLOW_PROCESSOR(Scope.MACHINE),
    RACK_POWER_LOSS(Scope.SITE),
    /** A worker keeps its leases only by extensions, and further faults strike as those are sent. */
    RENEWAL_CUT(Scope.MACHINE);

    /** What may fail in a run. Each scope includes the earlier ones. */
    enum Scope {
        /** One machine of each site, repeatedly. */
        MACHINE,
        /** The links between sites. */
        LINKS,
        /** Any number of machines, and the network within a site. Only this scope can cost a site its quorum. */
        SITE
    }

    final Scope scope;

    FaultKind(Scope scope) {
        this.scope = scope;
    }

    boolean isCrash() {
        return this == KILL || this == POWER_LOSS || this == SITE_POWER_LOSS || this == RACK_POWER_LOSS;
    }

    boolean isSlowdown() {
        return this == SLOW_DISK || this == SLOW_PROCESSOR;
    }

    /** Returns whether only a run with {@link RandomHardware} draws it. */
    boolean needsHardware() {
        return isSlowdown() || this == RACK_POWER_LOSS;
    }
}
