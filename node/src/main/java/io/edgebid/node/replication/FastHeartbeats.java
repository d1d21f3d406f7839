package io.edgebid.node.replication;

import io.edgebid.core.model.Timing;
import io.edgebid.node.proto.FastHeartbeat;
import io.edgebid.node.proto.ReplicationMessage;

/**
 * Lets followers detect this leader's failure in tens of milliseconds, while it has load and has shown that it runs on
 * time under that load. An idle leader sends none and has no timer. See journal/fast-failover.md.
 */
final class FastHeartbeats {
    static final long PERIOD_NANOS = Timing.fromMillis(20);

    /** The start of a burst says nothing about the stalls that it will cause, so these are measured first. */
    private static final long MEASUREMENT_NANOS = Timing.fromMillis(500);

    private static final long LOAD_RETENTION_NANOS = Timing.fromMillis(1000);

    private final LocalNode local;
    private final RaftMember member;
    private long loadNanos;
    private long startNanos;
    private long advertisedTimeoutNanos;
    private long advertisementNanos;
    private boolean running;

    FastHeartbeats(LocalNode local, RaftMember member) {
        this.local = local;
        this.member = member;
    }

    void recordLoad() {
        loadNanos = local.getLoop().nanoTime();
        if (!running) {
            running = true;
            startNanos = loadNanos;
            member.getScheduler().scheduleNanos(PERIOD_NANOS, this::sendHeartbeats);
        }
    }

    boolean hasLoad() {
        return running;
    }

    private void sendHeartbeats() {
        long nowNanos = local.getLoop().nanoTime();
        running = member.getLeadershipTerm() != 0 && nowNanos - loadNanos < LOAD_RETENTION_NANOS;
        long timeoutNanos = member.getScheduler().getFastTimeoutNanos();
        if (!running
                || nowNanos - startNanos < MEASUREMENT_NANOS
                || timeoutNanos >= RaftScheduler.LEADER_TIMEOUT_NANOS) {
            timeoutNanos = 0;
        }
        if (timeoutNanos != 0 || advertisedTimeoutNanos != 0) {
            ReplicationMessage.Builder message = ReplicationMessage.newBuilder()
                    .setFastHeartbeat(FastHeartbeat.newBuilder().setTimeoutNanos(timeoutNanos));
            // An append also shows that this leader runs, but has no timeout.
            boolean timeoutDue = timeoutNanos == 0
                    || timeoutNanos > advertisedTimeoutNanos
                    || nowNanos - advertisementNanos >= RaftScheduler.HEARTBEAT_PERIOD_NANOS;
            if (timeoutDue) {
                advertisementNanos = nowNanos;
            }
            for (Endpoint voter : member.listOtherVoters()) {
                if (timeoutDue || !member.getPipeline().hasSentSince(voter, nowNanos - PERIOD_NANOS / 2)) {
                    local.sendMessage(voter, message);
                }
            }
        }
        advertisedTimeoutNanos = timeoutNanos;
        if (running) {
            member.getScheduler().scheduleNanos(PERIOD_NANOS, this::sendHeartbeats);
        }
    }
}
