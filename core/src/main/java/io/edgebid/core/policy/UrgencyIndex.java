package io.edgebid.core.policy;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/**
 * A site's hosted tasks, the least urgent first. A full origin makes room a hundred times a second, so a large site's plans
 * share one scan for each tick (journal/origin-loop.md).
 */
final class UrgencyIndex {
    private static final Comparator<Reservation> ORDER =
            Comparator.comparing(Reservation::getSpec, Demand.URGENCY_ORDER.reversed());

    private final LeaderContext context;
    private final Deque<Reservation> rows = new ArrayDeque<>();
    private long scanNanos = Timing.NEVER;

    UrgencyIndex(LeaderContext context) {
        this.context = context;
    }

    private static boolean yieldsTo(Reservation hosted, TaskSpec waiting) {
        return hosted.getSpec().getLatencyLimitMs() > waiting.getLatencyLimitMs()
                || hosted.getSpec().getPriority() < waiting.getPriority();
    }

    /** Returns the least urgent tasks that yield to {@code waiting}. One that fails {@code canMove} is left out until the next scan. */
    List<Reservation> listMovable(TaskSpec waiting, int maxCount, Predicate<Reservation> canMove) {
        ReservationTable reservations = context.getLedger().getReservations();
        if (context.getAge(scanNanos) >= Timing.TICK_INTERVAL
                || reservations.getRowCount() <= WorkLimits.MAX_REQUESTS_PER_BATCH) {
            scanNanos = context.getNowNanos();
            rows.clear();
            reservations.streamHosted(_ -> true).sorted(ORDER).forEachOrdered(rows::add);
        }
        List<Reservation> movable = new ArrayList<>();
        for (Iterator<Reservation> scanned = rows.iterator(); scanned.hasNext() && movable.size() < maxCount; ) {
            Reservation row = scanned.next();
            if (yieldsTo(row, waiting)) {
                Reservation current = reservations.findByHoldId(row.getHoldId());
                if (current != null && current.getState() == row.getState() && canMove.test(current)) {
                    movable.add(current);
                } else {
                    scanned.remove();
                }
            }
        }
        return movable;
    }
}
