package io.edgebid.lab.check;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.scenario.WorkloadEvent.Cancel;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a record says about one task. Each list is ordered by start time.
 *
 * @param requests its submission, offloads, recalls and cancels
 */
public record TaskTimeline(
        String id, List<HistoryLine> requests, List<Execution> executions, List<Reservation> reservations) {
    public @Nullable Submit findSubmit() {
        for (HistoryLine request : requests) {
            if (request.event() instanceof Submit submit) {
                return submit;
            }
        }
        return null;
    }

    /** Returns the first execution at the host that {@code request} was answered with, from when it was sent. */
    public Optional<Execution> findExecutionAtHost(HistoryLine request, long clockErrorUs) {
        return executions.stream()
                .filter(execution -> execution.site().equals(request.answer().host())
                        && execution.startUs() + clockErrorUs >= request.scheduledUs())
                .findFirst();
    }

    /** Returns when the task was next ready in {@code first} or a later execution, or {@link Interval#NEVER}. */
    public long findReadyUs(Execution first) {
        return executions.stream()
                .filter(execution -> execution.startUs() >= first.startUs())
                .mapToLong(Execution::readyUs)
                .reduce(Interval.NEVER, Math::min);
    }

    /** Returns the execution that a placed {@code request} led to: at its host, unless a failure changed the site. */
    public Optional<Execution> findTarget(HistoryLine request, long clockErrorUs) {
        Optional<String> sourceSite = findSource(request).map(Execution::site);
        return findExecutionAtHost(request, clockErrorUs)
                .or(() -> executions.stream()
                        .filter(execution -> execution.startUs() + clockErrorUs >= request.scheduledUs()
                                && !sourceSite.equals(Optional.of(execution.site())))
                        .findFirst());
    }

    /** Returns the execution that a placed {@code request} moves the task away from. */
    Optional<Execution> findSource(HistoryLine request) {
        return executions.reversed().stream()
                .filter(execution -> !(request.event() instanceof Submit)
                        && execution.startUs() < requireNonNull(request.answer().answeredUs())
                        // The task may have moved on before a delayed answer arrived.
                        && execution.fencingToken()
                                < requireNonNullElse(request.answer().fencingToken(), Long.MAX_VALUE)
                        && !execution.site().equals(request.answer().host()))
                .findFirst();
    }

    /**
     * Returns when the source of a placed move had freed the task's capacity: {@link Interval#NEVER} if it never did, and
     * empty if it had none.
     */
    public OptionalLong findSourceReleaseUs(HistoryLine request) {
        Execution source = findSource(request).orElse(null);
        Reservation last = null;
        for (Reservation reservation : reservations) {
            if (source != null
                    && reservation.site().equals(source.site())
                    && !reservation.isHold()
                    && !reservation.isForwarding()
                    && reservation.getEndUs() > Math.max(request.scheduledUs(), source.startUs())
                    && (last == null
                            ? reservation.getStartUs() <= source.endUs()
                            : reservation.continues(last) && !wasHeld(reservation))) {
                last = last == null || reservation.getEndUs() > last.getEndUs() ? reservation : last;
            }
        }
        return last == null ? OptionalLong.empty() : OptionalLong.of(last.getEndUs());
    }

    /** A commitment that follows a hold is a new admission, such as a return. One that only has a new id follows none. */
    private boolean wasHeld(Reservation commitment) {
        return reservations.stream().anyMatch(hold -> commitment.line().equals(hold.endLine()));
    }

    /** Returns the last execution that started before {@code timeUs}. */
    public Optional<Execution> findExecutionBefore(long timeUs) {
        return executions.reversed().stream()
                .filter(execution -> execution.startUs() < timeUs)
                .findFirst();
    }

    /** Returns whether it was acknowledged as placed, and neither completed nor may have been cancelled. */
    public boolean isExpectedToRun() {
        return requests.stream().anyMatch(request -> request.answer().isPlaced())
                && requests.stream()
                        .noneMatch(request -> request.event() instanceof Cancel
                                && !request.answer().isRefused())
                && !hasCompleted();
    }

    public boolean hasCompleted() {
        return executions.stream().anyMatch(Execution::hasCompleted);
    }
}
