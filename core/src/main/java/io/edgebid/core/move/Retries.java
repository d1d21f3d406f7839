package io.edgebid.core.move;

import io.edgebid.core.health.Uptime;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.move.Search.Restriction;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When and how a task tries again to move although no client waits for it. A failed preparation costs the task nothing,
 * so this is neither part of its failure history nor durable.
 *
 * @param optionIndex the element of {@link #listOptions} that is tried next. Only the first waits for {@code dueNanos}
 * @param failures the recent failed preparations, oldest first
 * @param lostWinner the winner that an answer named, if a cut has taken it
 */
public record Retries(
        int optionIndex,
        long dueNanos,
        List<DroppedWinner> failures,
        @Nullable DroppedWinner lostWinner) {
    static final Retries NONE = new Retries(0, Timing.NEVER, List.of(), null);

    /** As for a failed execution. */
    private static final long PENALTY_DURATION = Timing.fromMillis(Uptime.STABLE_DURATION_MS);

    /** An acknowledged offload then ends within its 10 s once the fault is over. */
    private static final long MAX_ACKNOWLEDGED_DELAY = Timing.fromMillis(2000);

    /** After the second failed move in a row. The first is retried at once. */
    private static final long FAILED_MOVE_DELAY = Timing.fromMillis(4000);

    /** Each further failure quadruples that delay, so a move is retried within 64 s of a repair. */
    private static final int MAX_QUADRUPLING_COUNT = 2;

    /** {@code delayNanos} is how long the next move of that version with that cause waits. */
    public record DroppedWinner(Allocation winner, long timeNanos, long delayNanos) {}

    record Option(Goal goal, Restriction restriction) {}

    /** Lists the moves that the task needs, in the order in which they are tried while each finds no site. */
    static List<Option> listOptions(Task task, boolean overLatencyLimit, String origin) {
        Allocation source = task.current();
        Goal pending = task.pendingMove() == null ? null : task.pendingMove().goal();
        if (source != null && !overLatencyLimit) {
            return pending == null || pending.isMetBy(source)
                    ? List.of()
                    : List.of(createOption(task, pending.cause(), origin));
        }
        Option stable = createOption(
                task, source == null ? MoveCause.MOVE_CAUSE_RECOVERY : MoveCause.MOVE_CAUSE_LATENCY, origin);
        if (!task.isUpdating()) {
            return List.of(stable);
        }
        TaskSpec next = task.getDeclaredSpec();
        if (source == null && !task.isFailedUpdate(next)) {
            return List.of(
                    new Option(new Goal(MoveCause.MOVE_CAUSE_RECOVERY, next, null, null), Restriction.NONE), stable);
        }
        List<Option> options = new ArrayList<>(List.of(stable));
        if (task.isFailedUpdate(next) && next.getAllowedDistrictsCount() > 0) {
            options.add(new Option(stable.goal(), Restriction.NONE));
        }
        if (source == null ? needsLess(next, task.getSpec()) : task.handover() == null) {
            options.add(createOption(task, MoveCause.MOVE_CAUSE_UPDATE, origin));
        }
        return options;
    }

    static Option createOption(Task task, MoveCause cause, String origin) {
        Allocation source = task.current();
        if (cause == MoveCause.MOVE_CAUSE_UPDATE && task.pendingMove() != null) {
            return new Option(
                    task.pendingMove().goal().fromSource(source),
                    source == null ? Restriction.YIELD_TO_STABLE : Restriction.NONE);
        }
        return new Option(
                Goal.ofMoveAway(cause, source == null ? null : source.getSite(), origin),
                Restriction.DISTRICTS_OF_UPDATE);
    }

    /** Returns whether {@code next} may fit where {@code stable} does not. */
    private static boolean needsLess(TaskSpec next, TaskSpec stable) {
        return !next.getModel().equals(stable.getModel())
                || !Resources.of(stable).fitsIn(Resources.of(next))
                || next.getLatencyLimitMs() > stable.getLatencyLimitMs()
                || next.getPriority() > stable.getPriority()
                || !next.getAllowedDistrictsList().equals(stable.getAllowedDistrictsList());
    }

    Retries withSchedule(int newOptionIndex, long newDueNanos) {
        return new Retries(newOptionIndex, newDueNanos, failures, lostWinner);
    }

    Retries withLostWinner(@Nullable Allocation winner, long nowNanos) {
        return new Retries(
                optionIndex, dueNanos, failures, winner == null ? null : new DroppedWinner(winner, nowNanos, 0));
    }

    /** The first failure is retried at once. Each further one doubles the delay, up to half of the penalty. */
    Retries withFailure(Task task, Allocation winner, long nowNanos) {
        DroppedWinner last = findLastFailure(winner.spec(), winner.cause(), nowNanos);
        // A failed update without an entry has outlasted its penalty. Retries without a delay would block every other
        // move.
        long delayNanos = last != null
                ? Math.clamp(2 * last.delayNanos(), Timing.MOVE_RETRY_INTERVAL, PENALTY_DURATION / 2)
                : task.isFailedUpdate(winner.spec()) ? PENALTY_DURATION / 2 : 0;
        if (winner.cause() == MoveCause.MOVE_CAUSE_UPDATE) {
            // No site waits for an update, and its source gets the time to ask for another move.
            delayNanos = Math.max(delayNanos, Timing.OUTAGE_TIMEOUT);
        }
        List<DroppedWinner> recent = Stream.concat(
                        streamFailures(nowNanos), Stream.of(new DroppedWinner(winner, nowNanos, delayNanos)))
                .toList();
        return new Retries(optionIndex, dueNanos, recent, lostWinner);
    }

    /** Lists the winners that have lately failed to prepare {@code spec}. */
    List<Allocation> listFailedWinners(TaskSpec spec, long nowNanos) {
        return failures.isEmpty()
                ? List.of()
                : streamFailures(nowNanos)
                        .map(DroppedWinner::winner)
                        .filter(winner -> winner.spec().equals(spec))
                        .toList();
    }

    /** Returns whether any machine of the winner's site has lately failed to prepare the winner's version. */
    boolean hasFailedAtSite(Allocation winner, long nowNanos) {
        return listFailedWinners(winner.spec(), nowNanos).stream()
                .anyMatch(failed -> failed.getSite().equals(winner.getSite()));
    }

    /**
     * Returns the only site that the pending move may ask, or null. A lost winner may win it back for a short time, while
     * the task works at its source.
     */
    @Nullable
    String findAnsweredSite(Task task, MoveCause cause, Facts facts, long nowNanos) {
        if (lostWinner == null
                || task.pendingMove() == null
                || task.pendingMove().goal().cause() != cause
                || task.pendingMove().onSchedule()
                || task.current() == null
                || task.current().phase() != Allocation.Phase.READY) {
            return null;
        }
        String site = lostWinner.winner().getSite();
        // A site that replies again frees the earlier attempt's capacity only with its next lease renewal.
        long endNanos = facts.isSilent(site)
                ? Math.min(lostWinner.timeNanos() + Timing.OUTAGE_TIMEOUT, task.cutoverNanos())
                : lostWinner.timeNanos() + Timing.SITE_LEASE;
        return nowNanos < endNanos ? site : null;
    }

    /** Returns whether a move must wait, since each try makes a site load the model, and each failed stop is a restart. */
    boolean isBackingOff(Task task, MoveCause cause, Facts facts, long nowNanos) {
        int quadruplingCount = Math.min(task.failedMoveCount() - 2, MAX_QUADRUPLING_COUNT);
        String answeredSite = findAnsweredSite(task, cause, facts, nowNanos);
        DroppedWinner failure = findLastFailure(
                cause == MoveCause.MOVE_CAUSE_UPDATE ? task.getDeclaredSpec() : task.getSpec(), cause, nowNanos);
        long maxDelayNanos =
                task.pendingMove() != null && task.findPendingSpec() == null ? MAX_ACKNOWLEDGED_DELAY : Long.MAX_VALUE;
        return (quadruplingCount >= 0
                        && nowNanos - facts.getMoveNanos() < (FAILED_MOVE_DELAY << (2 * quadruplingCount)))
                || (answeredSite != null && facts.isSilent(answeredSite))
                || (failure != null && nowNanos - failure.timeNanos() < Math.min(failure.delayNanos(), maxDelayNanos));
    }

    /** Each cause has its own backoff, so that a move that keeps failing does not block one to another destination. */
    private @Nullable DroppedWinner findLastFailure(TaskSpec spec, MoveCause cause, long nowNanos) {
        return streamFailures(nowNanos)
                .filter(failure -> failure.winner().cause() == cause
                        && failure.winner().spec().equals(spec))
                .reduce((_, later) -> later)
                .orElse(null);
    }

    private Stream<DroppedWinner> streamFailures(long nowNanos) {
        return failures.stream().filter(failure -> nowNanos - failure.timeNanos() < PENALTY_DURATION);
    }
}
