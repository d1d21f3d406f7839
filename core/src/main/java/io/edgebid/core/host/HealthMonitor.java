package io.edgebid.core.host;

import io.edgebid.core.health.FailureHistories;
import io.edgebid.core.health.ModelFailures;
import io.edgebid.core.health.Quarantines;
import io.edgebid.core.health.Uptime;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.FailureLocation;
import io.edgebid.core.proto.HealthMessage;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import io.edgebid.core.proto.SiteMessage;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies what executions do to their tasks' failure histories and to the quarantines. */
record HealthMonitor(LeaderContext context, ExecutionTable executions, Quarantines quarantines, ModelFailures models) {
    /** Returns the task's history after its execution has ended with {@code status}. */
    FailureHistory recordFailure(Reservation reservation, ExecutionStatus status) {
        ExecutionProgress progress = executions.findProgress(reservation);
        long elapsedMs = status.getCheckpoint().getElapsedMs();
        long firstElapsedMs = progress == null || executions.isInherited(reservation) ? 0 : progress.firstElapsedMs();
        if (reservation.getFailures().getFailureCount() > 0) {
            models.recordFailure(reservation.getSpec().getModel(), reservation.getMachine());
        }
        return FailureHistories.recordFailure(
                reservation.getFailures(),
                new FailureHistories.Failure(
                        getPosition(reservation, status),
                        status.getExecutionId(),
                        FencingToken.of(reservation.getEpoch(), reservation.getStartCount()),
                        elapsedMs,
                        elapsedMs - firstElapsedMs,
                        status.getFailure()));
    }

    /** Returns the task's history after this progress. Once the task works, tells the sites that are to blame. */
    FailureHistory recordProgress(Reservation reservation, ExecutionProgress progress) {
        ExecutionStatus status = progress.status();
        Uptime uptime = progress.getUptime();
        quarantines.recordUptime(reservation.getMachine(), status.getExecutionId(), status.getSlotsList(), uptime);
        FailureHistory history = reservation.getFailures();
        if (history.getLocationsCount() > 0
                && uptime.provesHealth(history.getLongestRunMs())
                && !FailureHistories.listOpenLocations(history).isEmpty()) {
            FailureHistories.Position position = getPosition(reservation, status);
            FailureHistories.listCulprits(history, position).forEach(culprit -> sendAccusation(reservation, culprit));
            history = FailureHistories.recordSuccess(history, position);
        }
        return FailureHistories.expire(history, status.getCheckpoint().getElapsedMs());
    }

    /** A short task may complete before it has been ready for long. */
    void recordCompletion(Reservation reservation, ExecutionStatus status) {
        ExecutionProgress previous = executions.findProgress(reservation);
        ExecutionProgress progress = previous == null ? null : previous.advance(status);
        if (progress != null) {
            recordProgress(reservation, progress);
        }
    }

    /** Quarantines the part of the location that no execution has since got ready on. */
    void handleAccusation(HealthMessage accusation) {
        FailureLocation accused = accusation.getLocation();
        if (models.isWidespread(accusation.getModel()) && !hasWorkedSince(accusation, _ -> true)) {
            return;
        }
        List<ExecutionStatus> witnesses = streamProgress(accused.getMachine())
                .filter(ExecutionProgress::isReady)
                .map(ExecutionProgress::status)
                .toList();
        List<Integer> slots = accused.getSlotsList().stream()
                .filter(slot -> witnesses.stream()
                        .noneMatch(status -> status.getSlotsList().contains(slot)))
                .toList();
        boolean wholeMachine = accused.getWholeMachine()
                && !hasWorkedSince(accusation, machine -> machine == accused.getMachine())
                && witnesses.stream().allMatch(status -> status.getExecutionId() < accused.getExecutionId());
        quarantines.impose(accusation.toBuilder()
                .setLocation(accused.toBuilder()
                        .setWholeMachine(wholeMachine)
                        .clearSlots()
                        .addAllSlots(slots))
                .build());
    }

    /** Returns the slot indexes that the reservation's execution should get only if no other is free. */
    List<Integer> chooseAvoidedSlots(Reservation reservation) {
        List<Integer> quarantined = quarantines.chooseAvoidedSlots(
                reservation,
                () -> streamProgress(reservation.getMachine())
                        .flatMap(progress -> progress.status().getSlotsList().stream())
                        .collect(Collectors.toSet()));
        FailureLocation failed =
                FailureHistories.findLocation(reservation.getFailures(), context.getSiteId(), reservation.getMachine());
        return failed == null
                ? quarantined
                : Stream.concat(quarantined.stream(), failed.getSlotsList().stream())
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
    private void sendAccusation(Reservation reservation, FailureLocation culprit) {
        if (context.getDirectory().containsSite(culprit.getSite())) {
            context.send(
                    culprit.getSite(),
                    SiteMessage.newBuilder()
                            .setHealth(HealthMessage.newBuilder()
                                    .setLocation(culprit)
                                    .setModel(reservation.getSpec().getModel())
                                    .setLongestRunMs(reservation.getFailures().getLongestRunMs())
                                    .setReason("task %s of site %s failed here and then worked elsewhere: %s"
                                            .formatted(
                                                    reservation.getSpec().getId(),
                                                    reservation.getOrigin(),
                                                    reservation.getFailures().getLastFailure()))));
        }
    }

    /** Returns whether an execution of the same model that started before the failed one is still ready on an included machine. */
    private boolean hasWorkedSince(HealthMessage accusation, IntPredicate isIncluded) {
        return context.getLedger()
                .getReservations()
                .streamHosted(isIncluded)
                .filter(reservation ->
                        reservation.getExecutionId() < accusation.getLocation().getExecutionId()
                                && reservation.getSpec().getModel().equals(accusation.getModel()))
                .flatMap(reservation -> Stream.ofNullable(executions.findProgress(reservation)))
                .anyMatch(ExecutionProgress::isReady);
    }

    private Stream<ExecutionProgress> streamProgress(int machine) {
        return context.getLedger().getReservations().listHostedOnMachine(machine).stream()
                .flatMap(reservation -> Stream.ofNullable(executions.findProgress(reservation)));
    }

    private FailureHistories.Position getPosition(ReservationOrBuilder reservation, ExecutionStatus status) {
        return new FailureHistories.Position(context.getSiteId(), reservation.getMachine(), status.getSlotsList());
    }
}
