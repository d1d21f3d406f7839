package io.edgebid.core.host;

import io.edgebid.core.health.FailureHistories;
import io.edgebid.core.health.Quarantines;
import io.edgebid.core.health.Uptime;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Machine;
import io.edgebid.core.proto.DeviceSlots;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.FailureLocation;
import io.edgebid.core.proto.HealthMessage;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.SiteMessage;
import java.util.List;
import java.util.stream.Stream;

/** Applies what executions do to their tasks' failure histories and to the quarantines. */
record TaskHealthTracker(LeaderContext context, ExecutionTable executions, Quarantines quarantines) {
    /** Returns the task's history after its execution has ended with {@code status}. */
    FailureHistory recordFailure(Reservation reservation, ExecutionStatus status) {
        ExecutionProgress progress = executions.findProgress(reservation);
        long elapsedMs = status.getCheckpoint().getElapsedMs();
        long firstElapsedMs = progress == null || executions.isInherited(reservation) ? 0 : progress.firstElapsedMs();
        boolean worked = progress != null
                && progress.getUptime().provesHealth(reservation.getFailures().getLongestRunMs());
        boolean automatic = reservation.getCause() == MoveCause.MOVE_CAUSE_RETURN
                || reservation.getCause() == MoveCause.MOVE_CAUSE_WATERMARK;
        boolean failedMove = automatic && reservation.getStartCount() == 1 && !worked;
        FailureLocation position = getPosition(reservation, status);
        FailureHistory history = FailureHistories.recordFailure(
                        reservation.getFailures(), position, elapsedMs, elapsedMs - firstElapsedMs, failedMove)
                .setFencingToken(FencingToken.of(reservation.getEpoch(), reservation.getStartCount()))
                .setLastFailure(status.getFailure())
                .setServerFailed(status.getServerFailed() && context.getLedger().hasFormat(Formats.RELEASE_0_6))
                .build();
        if (history.getFailureCount() == 1 && !history.getEvaluated()) {
            quarantines.recordFailure(
                    reservation.getMachine(), status.getExecutionId(), listSlots(reservation, status));
        }
        return history;
    }

    /** Returns the task's history after this progress. Once the task works, reports where its failures began. */
    FailureHistory recordProgress(Reservation reservation, ExecutionProgress progress) {
        ExecutionStatus status = progress.status();
        Uptime uptime = progress.getUptime();
        quarantines.recordUptime(
                reservation.getMachine(), status.getExecutionId(), listSlots(reservation, status), uptime);
        FailureHistory history = reservation.getFailures();
        if (history.getFailureCount() == 0 && history.getLocationsCount() == 0) {
            return history;
        }
        FailureLocation position = getPosition(reservation, status);
        FailureHistory next = FailureHistories.recordProgress(
                history, position, uptime, status.getCheckpoint().getElapsedMs());
        FailureLocation suspect = FailureHistories.findSuspect(history, position);
        if (suspect != null && next.getEvaluated() && !history.getEvaluated()) {
            sendReport(reservation, suspect);
        }
        return next;
    }

    /** A short task may complete before it has been ready for long. */
    void recordCompletion(Reservation reservation, ExecutionStatus status) {
        ExecutionProgress previous = executions.findProgress(reservation);
        ExecutionProgress progress = previous == null ? null : previous.advance(status);
        if (progress != null) {
            recordProgress(reservation, progress);
        }
    }

    /** Returns the slot indexes that the reservation's execution should get only if no other is free, in that order. */
    List<Integer> listAvoidedSlots(Reservation reservation) {
        List<Integer> quarantined = quarantines.listAvoidedSlots(reservation.getMachine());
        FailureLocation failed =
                FailureHistories.findLocation(reservation.getFailures(), context.getSiteId(), reservation.getMachine());
        return failed == null
                ? quarantined
                : Stream.concat(failed.getSlotsList().stream(), quarantined.stream())
                        .distinct()
                        .toList();
    }

    /** Moves the failure count of a reservation that release 0.1.0 wrote into its history. */
    static Reservation.Builder migrateFailures(Reservation reservation, String site) {
        Reservation.Builder migrated =
                reservation.toBuilder().clearFailureCount().clearLastFailure().clearFailureElapsedMs();
        int failedStartCount = reservation.getStartCount() - (reservation.getExecutionId() == 0 ? 0 : 1);
        return reservation.hasFailures()
                ? migrated
                : migrated.setFailures(FailureHistory.newBuilder()
                        .setFencingToken(FencingToken.of(reservation.getEpoch(), failedStartCount))
                        .setFailureCount(reservation.getFailureCount())
                        .setLastFailure(reservation.getLastFailure())
                        .setSite(site)
                        .setMachine(reservation.getMachine())
                        .setElapsedMs(reservation.getFailureElapsedMs()));
    }

    /** If it is lost, the next task that fails there sends another. */
    private void sendReport(Reservation reservation, FailureLocation location) {
        if (context.getDirectory().containsSite(location.getSite())) {
            String task = "task %s of site %s".formatted(reservation.getSpec().getId(), reservation.getOrigin());
            FailureHistory history = reservation.getFailures();
            context.send(
                    location.getSite(),
                    SiteMessage.newBuilder()
                            .setFailureReport(HealthMessage.newBuilder()
                                    .setLocation(location)
                                    .setTaskKey(task.hashCode())
                                    .setLongestRunMs(history.getLongestRunMs())
                                    .setReason(task + " failed here and then worked elsewhere: "
                                            + history.getLastFailure())));
        }
    }

    /** A device fails as a whole, so its first slot stands for it in every history and quarantine. */
    private List<Integer> listSlots(Reservation reservation, ExecutionStatus status) {
        if (reservation.getDeviceIdsCount() == 0 || status.getSlotsCount() == 0) {
            return status.getSlotsList();
        }
        Machine machine = context.getSite().machines().get(reservation.getMachine());
        return machine.describeDevices(reservation.getDeviceIdsList()).stream()
                .map(DeviceSlots::getFirstSlot)
                .toList();
    }

    private FailureLocation getPosition(Reservation reservation, ExecutionStatus status) {
        return FailureLocation.newBuilder()
                .setSite(context.getSiteId())
                .setMachine(reservation.getMachine())
                .addAllSlots(listSlots(reservation, status))
                .setExecutionId(status.getExecutionId())
                .build();
    }
}
