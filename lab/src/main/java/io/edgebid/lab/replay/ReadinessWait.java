package io.edgebid.lab.replay;

import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskState;
import io.edgebid.api.TaskStatus;
import java.util.Collection;
import java.util.List;

/** Polls origins until none of their tasks loads or prepares. A task that a fault holds back is not waited for. */
final class ReadinessWait {
    private static final long POLL_INTERVAL_US = 1_000_000;

    private final ReplayTarget target;
    private final long deadlineUs;
    private final Runnable onFinished;
    private int remainingSiteCount;

    ReadinessWait(ReplayTarget target, long timeoutUs, Runnable onFinished) {
        this.target = target;
        this.deadlineUs = target.getTimeUs() + timeoutUs;
        this.onFinished = onFinished;
    }

    void start(Collection<String> origins) {
        remainingSiteCount = origins.size();
        if (origins.isEmpty()) {
            onFinished.run();
        }
        origins.forEach(this::pollSite);
    }

    private void pollSite(String site) {
        if (target.getTimeUs() >= deadlineUs) {
            finishSite();
        } else {
            target.listTasks(site, tasks -> handleTasks(site, tasks));
        }
    }

    private void handleTasks(String site, List<TaskStatus> tasks) {
        if (tasks.stream().anyMatch(ReadinessWait::isBecomingReady)) {
            target.scheduleAt(Math.min(deadlineUs, target.getTimeUs() + POLL_INTERVAL_US), () -> pollSite(site));
        } else {
            finishSite();
        }
    }

    private void finishSite() {
        if (--remainingSiteCount == 0) {
            onFinished.run();
        }
    }

    private static boolean isBecomingReady(TaskStatus task) {
        return (task.state() == TaskState.RUNNING || task.state() == TaskState.PENDING)
                && task.site() != null
                && task.hostUnreachableSince() == null
                && task.notReadyReason() == null
                && (!task.ready() || PlacementAnswer.DELAY_PREPARING.equals(task.delay()));
    }
}
