package io.edgebid.core.move;

import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.TaskSpec;
import org.jspecify.annotations.Nullable;

/** Capacity at one site for one version of a task, and what its host has last reported of it. */
public record Allocation(
        Id id, int machine, double rttMs, MoveCause cause, TaskSpec spec, Phase phase, Contact contact) {

    public record Id(String site, long attemptId, long holdId) {
        // C1 does not inline a record's generated equals and hashCode (journal/single-origin.md).
        @Override
        public boolean equals(@Nullable Object object) {
            return object instanceof Id other
                    && holdId == other.holdId
                    && attemptId == other.attemptId
                    && site.equals(other.site);
        }

        @Override
        public int hashCode() {
            return Long.hashCode(holdId);
        }
    }

    /** In the order in which an allocation reaches them under one epoch. */
    public enum Phase {
        /** The capacity is only held, and expires. */
        AWARDED,
        COMMITTED,
        /** The host has acknowledged the epoch. */
        CONFIRMED,
        /** An execution has started under the epoch, and the next one has not. */
        RESTARTING,
        STARTED,
        READY
    }

    public enum Contact {
        CURRENT,
        /** The origin has had no leader, and no report since. */
        UNOBSERVED,
        UNREACHABLE
    }

    public String getSite() {
        return id.site();
    }

    public boolean hasReached(Phase minimum) {
        return phase.compareTo(minimum) >= 0;
    }

    Allocation withPhase(Phase newPhase) {
        return new Allocation(id, machine, rttMs, cause, spec, newPhase, contact);
    }

    Allocation withCause(MoveCause newCause) {
        return new Allocation(id, machine, rttMs, newCause, spec, phase, contact);
    }
}
