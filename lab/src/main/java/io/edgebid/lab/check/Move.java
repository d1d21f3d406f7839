package io.edgebid.lab.check;

import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.LedgerLine.Cause;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Two consecutive executions of a task at different sites.
 *
 * @param cause that of the target's commitment; null if the record has none
 */
public record Move(
        Execution source, Execution target, @Nullable Cause cause) {
    public static List<Move> listMoves(TaskTimeline task, long clockErrorUs) {
        List<Move> moves = new ArrayList<>();
        for (int index = 1; index < task.executions().size(); index++) {
            Execution source = task.executions().get(index - 1);
            Execution target = task.executions().get(index);
            if (!source.site().equals(target.site())) {
                moves.add(new Move(source, target, findCause(task, source, target, clockErrorUs)));
            }
        }
        return moves;
    }

    /** Returns why the task got the commitment under which {@code target} runs, or null if the record has none. */
    public static @Nullable Cause findCause(TaskTimeline task, Execution source, Execution target, long clockErrorUs) {
        Reservation admission = null;
        // The capacity of an abandoned relocation can lie between a reservation and the one that replaces it.
        Map<Reservation, Reservation> admissionsByReservation = new LinkedHashMap<>();
        boolean hasTargetCommitment = false;
        for (Reservation reservation : task.reservations()) {
            if (!reservation.isHold()
                    && !reservation.isForwarding()
                    && reservation.site().equals(target.site())
                    && reservation.getStartUs() <= target.startUs() + clockErrorUs
                    // Or it is the capacity of a relocation that is in progress, or that the host abandoned.
                    && (reservation.isOnMachineOf(target)
                            || (!hasTargetCommitment && reservation.getEndUs() <= target.startUs() + clockErrorUs))) {
                admission = admissionsByReservation.entrySet().stream()
                        .filter(earlier ->
                                Reservation.isReplacedBy(earlier.getKey().endLine(), reservation.line()))
                        .map(Map.Entry::getValue)
                        .reduce((_, later) -> later)
                        .orElse(reservation);
                admissionsByReservation.put(reservation, admission);
                hasTargetCommitment = reservation.getEndUs() > target.startUs() + clockErrorUs;
            }
        }
        if (admission == null) {
            return null;
        }
        // After a failed handover, the task resumes under the commitment that it had before.
        return admission.getStartUs() + clockErrorUs < source.startUs()
                ? Cause.RECOVERY
                : admission.line().cause();
    }

    /** Returns whether neither a client nor a promise waits for a move with this cause. */
    public static boolean isBackground(@Nullable Cause cause) {
        return cause == Cause.WATERMARK || cause == Cause.RETURN || cause == Cause.DRAIN;
    }

    /** Returns whether a site's policy chose the move, which makes it subject to the cooldown. */
    public boolean isAutomatic() {
        return cause == Cause.WATERMARK || cause == Cause.RETURN || cause == Cause.MAKE_ROOM;
    }

    /**
     * Returns whether {@code timeUs} is between the suspension of a planned move's source and the start of its target, and
     * these are at most {@link DurabilityCheck#MAX_RETRY_US} apart.
     */
    public boolean isHandoverAt(long timeUs) {
        return cause != null
                && cause != Cause.RECOVERY
                && source.stopReason() == Reason.SUSPENDED
                && source.stopUs() <= timeUs
                && timeUs < target.startUs()
                && target.startUs() - source.endUs() <= DurabilityCheck.MAX_RETRY_US;
    }
}
