package io.edgebid.node.replication;

import io.edgebid.core.leader.SchedulingDelay;
import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.EventLoop;
import io.microraft.RaftConfig;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import io.microraft.impl.task.RaftStateSummaryPublishTask;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Gives one MicroRaft node its executor, clock and timeouts. Its time is scaled, since it counts in whole seconds. */
final class RaftScheduler implements RaftNodeExecutor, InstantSource {
    static final long LEADER_TIMEOUT_NANOS = 300_000_000;
    static final long HEARTBEAT_PERIOD_NANOS = Timing.TICK_INTERVAL;
    private static final long ELECTION_TIMEOUT_NANOS = 100_000_000;
    private static final int TIME_SCALE = 10;
    /** A longer gap between tasks means that this process was stalled, which says nothing about its peers. */
    private static final long MAX_CLOCK_STEP_NANOS = HEARTBEAT_PERIOD_NANOS + 10_000_000;

    private static final long MIN_FAST_TIMEOUT_NANOS = 3 * FastHeartbeats.PERIOD_NANOS;
    /** The fast timeout outlasts a stall this many times as long as the longest recent one. */
    private static final int STALL_FACTOR = 2;

    private static final double STALL_HALF_LIFE_NANOS = 5e9;

    private final EventLoop loop;
    private final RandomGenerator random;
    private final Runnable flushTask;
    private final BooleanSupplier isLeader;
    private final SchedulingDelay schedulingDelay = new SchedulingDelay();
    private long lastReadNanos;
    /** MicroRaft treats time 0 as a leader heartbeat, and would refuse to vote until it timed out. */
    private long runningNanos = LEADER_TIMEOUT_NANOS;

    /** The longest sync or lateness of a timer, which decays. Garbage collections and waits for a processor show in it. */
    private double stallNanos;

    private long stallUpdateNanos;
    /** The highest timeout factor that a leader has had lately. Its successor gets the same load, and starts cold. */
    private double leaderFactor = 1;

    private long leaderFactorNanos = Timing.NEVER;
    private long preVoteRoundTripNanos;
    private @Nullable Runnable preVoteTimeout;
    private boolean heartbeatRunning;
    private boolean closed;

    /** {@code flushTask} runs in place of each {@link FlushTask}. */
    RaftScheduler(EventLoop loop, RandomGenerator random, Runnable flushTask, BooleanSupplier isLeader) {
        this.isLeader = isLeader;
        this.flushTask = flushTask;
        this.loop = loop;
        this.random = random;
        this.lastReadNanos = loop.nanoTime();
    }

    static RaftConfig.RaftConfigBuilder configureTimeouts() {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(
                        Duration.ofNanos(HEARTBEAT_PERIOD_NANOS * TIME_SCALE).toSeconds())
                .setLeaderHeartbeatTimeoutSecs(
                        Duration.ofNanos(LEADER_TIMEOUT_NANOS * TIME_SCALE).toSeconds())
                .setLeaderElectionTimeoutMillis(
                        Duration.ofNanos(ELECTION_TIMEOUT_NANOS * TIME_SCALE).toMillis());
    }

    /** Returns the source of election jitter, widened so that scaling leaves it at 100 ms. */
    Random createElectionRandom() {
        return new Random(0) {
            @Override
            public int nextInt(int bound) {
                return random.nextInt(bound * TIME_SCALE);
            }
        };
    }

    /** Runs at once: MicroRaft calls this only from its API, which is only called from a task of the event loop. */
    @Override
    public void execute(Runnable task) {
        if (!closed) {
            advanceClock();
            heartbeatRunning = task instanceof HeartbeatTask;
            task.run();
            heartbeatRunning = false;
        }
    }

    @Override
    public void submit(Runnable task) {
        loop.execute(() -> execute(task instanceof FlushTask ? flushTask : task));
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (task instanceof RaftStateSummaryPublishTask) {
            return; // Nothing reads the periodic report.
        }
        if (task instanceof HeartbeatTask) {
            // Each node's ticks have their own phase, so followers seldom detect a failure together.
            // A leader's follows the requests of its tick, which then replace most heartbeats.
            long phaseNanos = isLeader.getAsBoolean() ? Timing.TIMER_RESOLUTION : 0;
            scheduleNanos(Timing.computeTickDelay(loop.nanoTime() - phaseNanos), task);
            return;
        }
        if (task instanceof PreVoteTimeoutTask) {
            preVoteTimeout = task;
        }
        long delayNanos = (long) (getTimeoutFactor() * unit.toNanos(delay) / TIME_SCALE);
        // A candidate that gives up before its votes can have arrived only starts the next term.
        scheduleNanos(
                task instanceof LeaderElectionTimeoutTask ? delayNanos + preVoteRoundTripNanos : delayNanos, task);
    }

    void scheduleNanos(long delayNanos, Runnable task) {
        long dueNanos = loop.nanoTime() + delayNanos;
        loop.schedule(delayNanos, () -> {
            recordLateness(dueNanos, loop.nanoTime());
            // Each of these repeats itself, so they would accumulate while pre-votes are contested.
            if (!(task instanceof PreVoteTimeoutTask) || task.equals(preVoteTimeout)) {
                execute(task);
            }
        });
    }

    /** Takes the round trip of the latest pre-vote, which an election's votes will have too. */
    void setPreVoteRoundTrip(long roundTripNanos) {
        preVoteRoundTripNanos = Math.min(roundTripNanos, LEADER_TIMEOUT_NANOS);
    }

    private void recordLateness(long dueNanos, long nowNanos) {
        schedulingDelay.addSample(dueNanos, nowNanos);
        recordStall(nowNanos - dueNanos);
    }

    /** Notes that the event loop was blocked for {@code durationNanos}, or that a sync could hold this node's messages so long. */
    void recordStall(long durationNanos) {
        long nowNanos = loop.nanoTime();
        stallNanos = Math.max(
                (double) Math.min(durationNanos, LEADER_TIMEOUT_NANOS),
                stallNanos * StrictMath.pow(2, (double) (stallUpdateNanos - nowNanos) / STALL_HALF_LIFE_NANOS));
        stallUpdateNanos = nowNanos;
    }

    /** Returns how long this node may be silent between fast heartbeats without having failed. */
    long getFastTimeoutNanos() {
        return isSaturated() ? LEADER_TIMEOUT_NANOS : MIN_FAST_TIMEOUT_NANOS + (long) (STALL_FACTOR * stallNanos);
    }

    /** Returns how much longer this node's own delays make its timeouts, for its followers to do the same. */
    int getOwnExtensionPercent() {
        return (int) (100 * (schedulingDelay.getTimeoutFactor() - 1));
    }

    void recordLeaderExtension(int percent) {
        double factor = Math.min(1 + percent / 100.0, SchedulingDelay.MAX_TIMEOUT_FACTOR);
        if (factor >= getLeaderFactor()) {
            leaderFactor = factor;
            leaderFactorNanos = loop.nanoTime();
        }
    }

    private double getLeaderFactor() {
        return leaderFactor > 1 && loop.nanoTime() - leaderFactorNanos < Timing.MAX_BURST_DURATION ? leaderFactor : 1;
    }

    /** Returns whether this node, or a leader in the last seconds, is short of processor time. */
    boolean isSaturated() {
        return getTimeoutFactor() > 1;
    }

    private double getTimeoutFactor() {
        return Math.max(schedulingDelay.getTimeoutFactor(), getLeaderFactor());
    }

    /** Makes a follower's last message from its leader older than the leader timeout, so that it grants votes. */
    void expireLeaderTimeout() {
        runningNanos += LEADER_TIMEOUT_NANOS;
    }

    private void advanceClock() {
        long nowNanos = loop.nanoTime();
        // On a saturated host a silent leader is probably only slow, and an election would add load.
        runningNanos += (long) (Math.min(nowNanos - lastReadNanos, MAX_CLOCK_STEP_NANOS) / getTimeoutFactor());
        lastReadNanos = nowNanos;
    }

    /** Returns by how much this node's own recent stalls may delay its answer to another node. */
    long getStallAllowanceNanos() {
        // The timer that measures a stall can run after the messages that arrived during it.
        recordStall(loop.nanoTime() - lastReadNanos - MAX_CLOCK_STEP_NANOS);
        return stallNanos < MIN_FAST_TIMEOUT_NANOS ? 0 : (long) (STALL_FACTOR * stallNanos);
    }

    @Override
    public long millis() {
        return runningNanos / (1_000_000 / TIME_SCALE);
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    /** Returns how long this process has run since {@link #millis} returned {@code timestampMillis}. */
    long getElapsedNanos(long timestampMillis) {
        return TimeUnit.MILLISECONDS.toNanos(millis() - timestampMillis) / TIME_SCALE;
    }

    boolean isHeartbeatRunning() {
        return heartbeatRunning;
    }

    boolean isClosed() {
        return closed;
    }

    /** Drops all pending and future tasks. */
    void close() {
        closed = true;
    }
}
