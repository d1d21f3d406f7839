package io.edgebid.node.runtime;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.WorkerReport;
import io.edgebid.node.runtime.ProcessorMeter.Sample;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses a successor for a leader that waits for a processor. For each follower, it sums the time that this follower would
 * have saved, and hands over once that exceeds the cost of a transfer. So transfers never cost more than the waits that they
 * end (journal/slow-machines.md).
 */
final class SlowLeaderMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(SlowLeaderMonitor.class);

    /** Of an election, and a commit of the new leader. */
    private static final long IDLE_TRANSFER_COST = Timing.fromMillis(200);

    /** The successor of a busy leader repeats about this much of its work, and starts with cold code. */
    private static final long REPEATED_WORK_DURATION = Timing.fromMillis(1000);

    /** A successor's wait ratio must be lower by this factor, since it will rise with the load. */
    private static final int MIN_GAIN_FACTOR = 2;

    /** No machine is expected to do better under load. */
    private static final double MIN_WAIT_RATIO = 0.25;

    /** Higher ratios all mean that a machine cannot lead. They differ only by how little work it has. */
    private static final double MAX_WAIT_RATIO = 10;

    /** Waits for less of the time than this are not worth a transfer, however long they go on. */
    private static final double NEGLIGIBLE_SHARE = 0.02;

    /** For this long after a change of leader, the next costs more, since the waits may follow the leadership. */
    private static final long PROBATION_DURATION = Timing.fromMillis(30_000);

    private static final int PROBATION_COST_FACTOR = 4;

    private static final class Follower {
        long reportNanos;
        double waitRatio;
        double savedNanos;
    }

    private final Map<Integer, Follower> followersByNode = new TreeMap<>();
    private long changeNanos = Timing.NEVER;
    /** Of the time, as a moving average. */
    private double workShare;

    private boolean previousSampleWaited;

    void recordLeaderChange(long nowNanos) {
        followersByNode.clear();
        changeNanos = nowNanos;
    }

    void recordReport(int node, WorkerReport report, long nowNanos) {
        if (!report.hasProcessor() || report.getDiskSlow() || report.getEvacuating() || report.getShuttingDown()) {
            followersByNode.remove(node);
            return;
        }
        Follower follower = followersByNode.computeIfAbsent(node, _ -> new Follower());
        follower.reportNanos = nowNanos;
        follower.waitRatio = report.getProcessor().getWaitRatio();
    }

    /** Takes a sample of this leader, and returns the one of {@code voters} to which it should now hand over. */
    OptionalInt selectSuccessor(Sample sample, double ownWaitRatio, List<Integer> voters, long nowNanos) {
        workShare = (workShare + (double) sample.workNanos() / sample.elapsedNanos()) / 2;
        double costNanos = (IDLE_TRANSFER_COST + workShare * REPEATED_WORK_DURATION)
                * (nowNanos - changeNanos < PROBATION_DURATION ? PROBATION_COST_FACTOR : 1);
        // An isolated pause, such as a collection, would follow the leadership.
        long waitNanos = previousSampleWaited ? sample.waitNanos() : 0;
        previousSampleWaited = sample.waitNanos() > NEGLIGIBLE_SHARE * sample.elapsedNanos();
        boolean due = false;
        int bestNode = -1;
        double bestRatio = MAX_WAIT_RATIO;
        for (int node : voters) {
            Follower follower = followersByNode.get(node);
            if (follower == null) {
                continue;
            }
            double savedNanos = waitNanos
                    - computeMaxWaitRatio(follower.waitRatio) * sample.workNanos()
                    - NEGLIGIBLE_SHARE * Math.min(sample.elapsedNanos(), Timing.WORKER_HEARTBEAT_INTERVAL);
            follower.savedNanos = Math.clamp(follower.savedNanos + savedNanos, 0.0, costNanos);
            if (computeMaxWaitRatio(follower.waitRatio) < Math.min(ownWaitRatio, MAX_WAIT_RATIO)
                    && nowNanos - follower.reportNanos < Timing.WORKER_HEARTBEAT_INTERVAL + Timing.REPLY_TIMEOUT) {
                due |= follower.savedNanos >= costNanos;
                if (follower.waitRatio < bestRatio) {
                    bestNode = node;
                    bestRatio = follower.waitRatio;
                }
            }
        }
        if (!due) {
            return OptionalInt.empty();
        }
        LOGGER.warn(
                "this leader is short of processor time: it waited for a processor for {} of the last {} ms, so it hands over to node {}",
                (long) Timing.toMillis(sample.waitNanos()),
                (long) Timing.toMillis(sample.elapsedNanos()),
                bestNode);
        recordLeaderChange(nowNanos);
        return OptionalInt.of(bestNode);
    }

    /**
     * Returns whether a follower must report at once. Its leader acts sooner than the next heartbeat would show that a common
     * cause slows both.
     */
    static boolean isReportOutdated(double reportedRatio, double currentRatio) {
        return reportedRatio < MAX_WAIT_RATIO && currentRatio > computeMaxWaitRatio(reportedRatio);
    }

    /** Returns the highest wait ratio that a follower is expected to have as the leader. */
    private static double computeMaxWaitRatio(double waitRatio) {
        return MIN_GAIN_FACTOR * Math.max(waitRatio, MIN_WAIT_RATIO);
    }
}
