package io.edgebid.core.lease;

import java.util.BitSet;
import java.util.Collection;

/**
 * The machines that wait for a processor far longer than the rest of their site. A task would start late there, and may lose
 * its lease. Where most machines are starved, none is worse than the alternatives (journal/slow-machines.md).
 */
public final class StarvedWorkers {
    private final BitSet machines = new BitSet();

    public boolean isEmpty() {
        return machines.isEmpty();
    }

    public boolean containsMachine(int machine) {
        return machines.get(machine);
    }

    void update(Collection<WorkerSession> sessions) {
        machines.clear();
        for (WorkerSession session : sessions) {
            if (session.processor.getStarved() && 2 * countFasterWorkers(session, sessions) > sessions.size()) {
                session.machines.forEach(machines::set);
            }
        }
    }

    /** Counts those that report no starvation, and less than half of the waits. */
    private static long countFasterWorkers(WorkerSession starved, Collection<WorkerSession> sessions) {
        return sessions.stream()
                .filter(other -> other.registered
                        && !other.processor.getStarved()
                        && 2 * other.processor.getWaitRatio() < starved.processor.getWaitRatio())
                .count();
    }
}
