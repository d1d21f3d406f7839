package io.edgebid.lab.report;

import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.FaultTimeline;
import io.edgebid.lab.check.Interval;
import io.edgebid.lab.check.Outage;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.TaskTimeline;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The time after one execution of a task that was to keep running.
 *
 * @param outage the fault behind it, if any
 * @param restartUs {@link Interval#NEVER} if the task did not run again
 */
record Downtime(TaskTimeline task, Cause cause, @Nullable Outage outage, long restartUs) {
    /** A crash is noticed in the record as a missing step, up to this long after the last one. */
    private static final long MAX_STEP_GAP_US = 1_000_000;

    enum Cause {
        MACHINE_LOSS,
        /** The host had no other machine for the task, which then waited for its origin to regain a quorum. */
        MACHINE_AND_ORIGIN_LOSS,
        HOST_SITE_LOSS,
        /** The origin, which places the task again, also lacked a quorum before the task's next start. */
        HOST_AND_ORIGIN_LOSS,
        /** The task ran at its origin, so no other site could place it again. */
        OWN_SITE_LOSS,
        ORIGIN_LOSS,
        /** The task was suspended for a handover when its origin lost its quorum or the link to the winner. */
        BLOCKED_HANDOVER,
        UNEXPLAINED
    }

    static List<Downtime> listDowntimes(RunIndex run) {
        List<Downtime> downtimes = new ArrayList<>();
        for (TaskTimeline task : run.getTasks()) {
            Submit submit = task.findSubmit();
            List<Execution> executions = task.executions();
            for (int index = 0; submit != null && index < executions.size(); index++) {
                Execution execution = executions.get(index);
                // Hosts shut down one after another, so a task may restart and stop again after the run.
                if (execution.startUs() > run.getEndUs()) {
                    break;
                }
                long restartUs = index + 1 < executions.size()
                        ? executions.get(index + 1).startUs()
                        : Interval.NEVER;
                if (execution.stopReason() == Reason.SUSPENDED) {
                    findBlockedHandover(
                                    run, task, submit.site(), new Interval(/* startUs= */ execution.endUs(), restartUs))
                            .ifPresent(downtimes::add);
                } else if (execution.stopReason() != Reason.COMPLETED
                        && execution.stopReason() != Reason.CANCELLED
                        && !run.isRunningAtEnd(execution)) {
                    downtimes.add(classifyStop(run.getFaults(), task, submit.site(), execution, restartUs));
                }
            }
        }
        return downtimes;
    }

    private static Optional<Downtime> findBlockedHandover(
            RunIndex run, TaskTimeline task, String origin, Interval suspension) {
        if (suspension.endUs() - suspension.startUs() <= MAX_STEP_GAP_US
                || (suspension.endUs() == Interval.NEVER && !task.isExpectedToRun())) {
            return Optional.empty();
        }
        return task.reservations().stream()
                .flatMap(reservation -> run.getFaults().listDisconnections(origin, reservation.site()).stream())
                .filter(outage -> outage.overlaps(suspension))
                .findFirst()
                .map(outage -> new Downtime(task, Cause.BLOCKED_HANDOVER, outage, suspension.endUs()));
    }

    private static Downtime classifyStop(
            FaultTimeline faults, TaskTimeline task, String origin, Execution execution, long restartUs) {
        String host = execution.site();
        Interval causes =
                new Interval(execution.endUs() - FaultTimeline.MAX_LEASE_US, execution.endUs() + MAX_STEP_GAP_US);
        return Stream.of(
                        Map.entry(
                                host.equals(origin) ? Cause.OWN_SITE_LOSS : Cause.HOST_SITE_LOSS,
                                faults.listQuorumOutages(host)),
                        Map.entry(Cause.MACHINE_LOSS, faults.listMachineOutages(host, execution.machine())),
                        Map.entry(Cause.HOST_SITE_LOSS, faults.listPartitions(host, origin)),
                        Map.entry(Cause.ORIGIN_LOSS, faults.listDisconnections(origin, host)))
                .flatMap(entry -> entry.getValue().stream()
                        .filter(outage -> outage.overlaps(causes))
                        .map(outage -> new Downtime(task, entry.getKey(), outage, restartUs)))
                .findFirst()
                .orElse(new Downtime(task, Cause.UNEXPLAINED, null, restartUs))
                .withOriginOutages(faults.listQuorumOutages(origin));
    }

    private Downtime withOriginOutages(List<Outage> originOutages) {
        if ((cause != Cause.HOST_SITE_LOSS && cause != Cause.MACHINE_LOSS) || outage == null) {
            return this;
        }
        Interval recovery = new Interval(outage.appliedUs(), restartUs);
        return originOutages.stream()
                        .anyMatch(originOutage -> originOutage.overlaps(recovery) && originOutage.endUs() <= restartUs)
                ? new Downtime(
                        task,
                        cause == Cause.MACHINE_LOSS ? Cause.MACHINE_AND_ORIGIN_LOSS : Cause.HOST_AND_ORIGIN_LOSS,
                        outage,
                        restartUs)
                : this;
    }

    static long countCause(List<Downtime> downtimes, Cause cause) {
        return downtimes.stream().filter(downtime -> downtime.cause() == cause).count();
    }

    /** Returns the time from the fault to the next start, if there are both. */
    DoubleStream streamRecoveryMs() {
        return outage == null || restartUs == Interval.NEVER
                ? DoubleStream.empty()
                : DoubleStream.of((restartUs - outage.appliedUs()) / 1e3);
    }

    /** Returns the time from the fault until the task was ready again, if there are both. */
    Optional<Breakdown.Sample> measureTimeToReady() {
        Submit submit = task.findSubmit();
        if (outage == null || submit == null) {
            return Optional.empty();
        }
        long faultUs = outage.appliedUs();
        return task.executions().stream()
                .filter(execution -> execution.startUs() >= restartUs && execution.wasReady())
                .findFirst()
                .map(execution -> new Breakdown.Sample(
                        cause.name().toLowerCase(Locale.ROOT),
                        submit.kind().name().toLowerCase(Locale.ROOT),
                        (execution.readyUs() - faultUs) / 1e3));
    }

    boolean lastsUntilRepair() {
        return outage != null && restartUs >= outage.endUs();
    }
}
