package io.edgebid.node.runtime;

import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.ledger.TaskCounts;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskState;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a leader measures in its committed ledger for the metrics.
 *
 * @param maxSlotRatio the committed and held slots over the declared ones, on the machine where that is highest
 * @param assignedTaskCount the tasks that have a placement, including ended ones that may still be stopping
 * @param pendingTaskCount without the tasks whose request is open, of which a busy site always has some
 * @param oldestHoldAgeSeconds infinite for a hold of unknown age, as after a restart
 */
public record SiteStatistics(
        SiteView view,

        double maxSlotRatio,
        double maxMemoryRatio,
        double uplinkRatio,
        int assignedTaskCount,
        int placedTaskCount,
        int pendingTaskCount,
        int holdCount,
        double oldestHoldAgeSeconds,
        long changeCount,
        long historyId) {
    /** Sums each machine's rows again, so that an error in the totals that admission uses would be visible. Only {@code site} has the capacity after a reload. */
    static SiteStatistics measureLedger(SiteView view, Site site, Ledger ledger, long nowNanos) {
        List<Machine> machines = site.machines();
        ReservationTable reservations = ledger.getReservations();
        Map<Integer, List<Reservation>> holdsByMachine =
                reservations.listHolds().stream().collect(Collectors.groupingBy(Reservation::getMachine));

        double maxSlotRatio = 0;
        double maxMemoryRatio = 0;
        for (int index = 0; index < machines.size(); index++) {
            Resources reserved = sumRows(Stream.concat(
                            holdsByMachine.getOrDefault(index, List.of()).stream(),
                            reservations.listHostedOnMachine(index).stream()
                                    .filter(row -> row.getState() != ReservationState.RESERVATION_STATE_COMPLETED
                                            && row.getState() != ReservationState.RESERVATION_STATE_RETURNED))
                    .toList());
            Machine machine = machines.get(index);
            maxSlotRatio =
                    Math.max(maxSlotRatio, computeRatio(reserved.acceleratorSlots(), machine.acceleratorSlots()));
            maxMemoryRatio = Math.max(maxMemoryRatio, computeRatio(reserved.memoryMib(), machine.memoryMib()));
        }
        int assignedTaskCount = 0;
        int placedTaskCount = 0;
        int pendingTaskCount = 0;
        for (TaskRecord task : ledger.getTasks().viewAll()) {
            assignedTaskCount += task.hasPlacement() ? 1 : 0;
            if (!TaskTable.hasEnded(task) && !task.hasRequest()) {
                boolean pending = TaskCounts.getVisibleState(task) == TaskState.TASK_STATE_PENDING;
                placedTaskCount += pending ? 0 : 1;
                pendingTaskCount += pending ? 1 : 0;
            }
        }
        Capacity capacity = ledger.getCapacity();
        return new SiteStatistics(
                view,
                maxSlotRatio,
                maxMemoryRatio,
                computeRatio(capacity.getReserved().uplinkMbps(), site.uplinkMbps()),
                assignedTaskCount,
                placedTaskCount,
                pendingTaskCount,
                reservations.getHoldCount(),
                measureOldestHoldAge(reservations, nowNanos),
                ledger.getChangeCount(),
                ledger.getHistoryId() + ledger.getRollbackTerm());
    }

    /** Counts the weights of each model server once. */
    private static Resources sumRows(List<Reservation> rows) {
        record Server(String model, List<String> deviceIds, int weightsMib) {}

        long weightsMib = rows.stream()
                .filter(Reservation::hasWeightsMib)
                .map(row -> new Server(row.getSpec().getModel(), row.getDeviceIdsList(), row.getWeightsMib()))
                .distinct()
                .mapToLong(Server::weightsMib)
                .sum();
        return rows.stream().map(row -> Resources.of(row)).reduce(new Resources(0, weightsMib, 0), Resources::plus);
    }

    private static double measureOldestHoldAge(ReservationTable reservations, long nowNanos) {
        Reservation hold = reservations.findOldestHold();
        if (hold == null) {
            return 0;
        }
        long creationNanos = reservations.getExpiryNanos(hold) - Timing.HOLD_TIMEOUT;
        return creationNanos == Timing.NEVER ? Double.POSITIVE_INFINITY : (nowNanos - creationNanos) / 1e9;
    }

    private static double computeRatio(long reserved, long capacity) {
        return reserved == 0 ? 0 : (double) reserved / capacity;
    }
}
