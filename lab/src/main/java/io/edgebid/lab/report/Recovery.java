package io.edgebid.lab.report;

import java.util.List;

/**
 * How tasks came back after faults. Times run from the fault to the task's next start.
 *
 * @param machineAndOriginLossMs tasks of a lost machine that also waited for their origin's quorum; excluded from {@code
 *     machineLossMs}
 * @param hostSiteLossMs tasks of other origins at a site that lost its quorum or was cut off
 * @param hostAndOriginLossMs such tasks whose origin lost its quorum too; excluded from {@code hostSiteLossMs}
 * @param ownSiteLossMs tasks at their origin when it lost its quorum, which wait for its return
 * @param timeToReadyMs until the tasks of {@code machineLossMs} and {@code hostSiteLossMs} were ready, which includes a
 *     model's load and a prefill
 * @param stoppedByOriginLossCount stops at a live host while only the origin was lost; expected to be 0
 * @param stoppedWithoutFaultCount stops that no fault explains, such as a lease that lapsed under load
 */
public record Recovery(
        Percentiles machineLossMs,
        Percentiles machineAndOriginLossMs,
        Percentiles hostSiteLossMs,
        Percentiles hostAndOriginLossMs,
        Percentiles ownSiteLossMs,
        Breakdown timeToReadyMs,
        long stoppedByOriginLossCount,
        long stoppedWithoutFaultCount) {
    static Recovery of(List<Downtime> downtimes) {
        return new Recovery(
                measureRecovery(downtimes, Downtime.Cause.MACHINE_LOSS),
                measureRecovery(downtimes, Downtime.Cause.MACHINE_AND_ORIGIN_LOSS),
                measureRecovery(downtimes, Downtime.Cause.HOST_SITE_LOSS),
                measureRecovery(downtimes, Downtime.Cause.HOST_AND_ORIGIN_LOSS),
                measureRecovery(downtimes, Downtime.Cause.OWN_SITE_LOSS),
                Breakdown.of(downtimes.stream()
                        .filter(downtime -> downtime.cause() == Downtime.Cause.MACHINE_LOSS
                                || downtime.cause() == Downtime.Cause.HOST_SITE_LOSS)
                        .flatMap(downtime -> downtime.measureTimeToReady().stream())
                        .toList()),
                Downtime.countCause(downtimes, Downtime.Cause.ORIGIN_LOSS),
                Downtime.countCause(downtimes, Downtime.Cause.UNEXPLAINED));
    }

    private static Percentiles measureRecovery(List<Downtime> downtimes, Downtime.Cause cause) {
        return Percentiles.of(downtimes.stream()
                .filter(downtime -> downtime.cause() == cause)
                .flatMapToDouble(Downtime::streamRecoveryMs));
    }
}
