package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskRecordOrBuilder;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sites that an answer has named, and that have just lost its move to a cut. Each may win it back for a short time, while
 * the task runs on at its source.
 */
final class LostWinners {
    private record Loss(String site, long timeNanos) {}

    private final LeaderContext context;
    private final HostInstructor hosts;
    private final Map<String, Loss> lossesByTaskId = new HashMap<>();

    LostWinners(LeaderContext context, HostInstructor hosts) {
        this.context = context;
        this.hosts = hosts;
    }

    /** Call it before the task's winner is dropped. */
    void recordAbort(TaskRecordOrBuilder task, AbortCause cause) {
        String taskId = task.getSpec().getId();
        lossesByTaskId.remove(taskId);
        // Only the winner that the answer named is preparing.
        if (task.getOwedMove().getPreparing()
                && (cause.equals(AbortCause.WINNER_UNREACHABLE) || cause.equals(AbortCause.CAPACITY_LOST))) {
            Loss loss = new Loss(task.getPreparation().getWinner().getSite(), context.getNowNanos());
            lossesByTaskId.put(taskId, loss);
            // A site that replies again frees the earlier attempt's capacity only with its next lease renewal.
            context.schedule(Timing.SITE_LEASE, () -> lossesByTaskId.remove(taskId, loss));
        }
    }

    /** Returns whether a move with this cause should wait for the site to reply. Only the owed one does. */
    boolean isWaiting(TaskRecord task, MoveCause cause) {
        String site = findSite(task, cause);
        return site != null && hosts.isSilent(site);
    }

    /** Returns the only site that a move with this cause should ask, or null. */
    @Nullable
    String findSite(TaskRecord task, MoveCause cause) {
        Loss loss = cause == task.getOwedMove().getCause() ? findLoss(task) : null;
        return loss == null ? null : loss.site();
    }

    private @Nullable Loss findLoss(TaskRecord task) {
        Loss loss = lossesByTaskId.get(task.getSpec().getId());
        if (loss == null
                || !task.hasOwedMove()
                || task.getOwedMove().getPreparing()
                || !task.getPlacement().getReady()) {
            return null;
        }
        boolean overdue = context.getAge(loss.timeNanos()) >= Timing.OUTAGE_TIMEOUT
                || context.getNowNanos() >= context.getLedger().getTasks().getCutoverNanos(task);
        return overdue && hosts.isSilent(loss.site()) ? null : loss;
    }
}
