package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.MessageTrace.formatMessage;
import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.DrainView;
import io.edgebid.core.proto.ResourceView;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.check.CompletionDelivery;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.Interval;
import io.edgebid.lab.check.Reservation;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.TaskTimeline;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.scenario.WorkloadEvent.Cancel;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.replication.GroupSize;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * After every fault is repaired, requires that each site is whole again, and that its API agrees exactly with what the
 * workers run and with what clients were told.
 */
final class ConvergenceCheck {
    /** The sites are read one after another, so a task that completes in between makes one reading inconsistent. */
    private static final int MAX_READING_COUNT = 6;

    private static final long READING_INTERVAL_NANOS = Timing.fromMillis(430);

    private final SimulatedCity city;
    private final SiteReader reader;
    private final Map<String, List<TaskView>> tasksByOrigin = new HashMap<>();
    private final List<String> failures = new ArrayList<>();
    private final Map<String, TaskView> viewsByTaskId = new HashMap<>();
    private final Map<String, Resources> expectedUsageBySite = new HashMap<>();

    private ConvergenceCheck(SimulatedCity city) {
        this.city = city;
        this.reader = new SiteReader(city);
    }

    static List<String> findFailures(SimulatedCity city, List<HistoryLine> history) {
        for (int readingCount = 1; ; readingCount++) {
            ConvergenceCheck check = new ConvergenceCheck(city);
            city.getDirectory().getSites().forEach(site -> check.readTasks(site.id()));
            city.getDirectory().getSites().forEach(site -> check.checkSite(site.id()));
            RunIndex run = new RunIndex(city.createRecord(history));
            run.getTasks().forEach(task -> check.checkTask(task, run));
            if (check.failures.isEmpty() || readingCount == MAX_READING_COUNT) {
                return check.failures;
            }
            city.getEvents().advanceTime(READING_INTERVAL_NANOS);
        }
    }

    private void readTasks(String origin) {
        List<TaskView> tasks = reader.listTasks(origin);
        tasksByOrigin.put(origin, tasks);
        for (TaskView view : tasks) {
            if (!isSteady(view, origin)) {
                failures.add("task_status: origin %s still reports {%s}".formatted(origin, formatMessage(view)));
            }
            viewsByTaskId.put(view.getSpec().getId(), view);
            if (view.getState() == TaskState.TASK_STATE_RUNNING) {
                expectedUsageBySite.merge(view.getSite(), Resources.of(view.getSpec()), Resources::plus);
                int forwardingMbps =
                        view.getSite().equals(origin) ? 0 : view.getSpec().getForwardingMbps();
                expectedUsageBySite.merge(origin, new Resources(0, 0, forwardingMbps), Resources::plus);
            }
        }
    }

    /** The checker has seen to it that no site has room for a move that is still delayed. */
    private static boolean isSteady(TaskView task, String origin) {
        boolean running = task.getState() == TaskState.TASK_STATE_RUNNING;
        boolean mayBeDelayed = switch (task.getDelayedMove()) {
            case MOVE_CAUSE_OFFLOAD -> running;
            case MOVE_CAUSE_RECALL -> running && !task.getSite().equals(origin);
            default -> false;
        };
        return task.getReady() == running
                && (!running || task.getNotReadyReason().isEmpty())
                && task.getUnreachableSinceUnixMillis() == 0
                && (!task.hasDelayedMove() || mayBeDelayed || task.getState() == TaskState.TASK_STATE_PENDING);
    }

    private void checkCounts(String site, SiteView view) {
        List<TaskView> live = tasksByOrigin.getOrDefault(site, List.of()).stream()
                .filter(SiteReader::isLive)
                .toList();
        List<Integer> listed = Stream.<Predicate<TaskView>>of(
                        task -> task.getState() == TaskState.TASK_STATE_PENDING,
                        task -> task.getFailureCount() > 0 && !task.getReady(),
                        task -> task.getUnreachableSinceUnixMillis() != 0,
                        task -> task.hasDelayedMove() && !task.getPreparing())
                .map(condition -> (int) live.stream().filter(condition).count())
                .toList();
        if (!listed.equals(List.of(
                view.getPendingTaskCount(),
                view.getFailingTaskCount(),
                view.getUnreachableTaskCount(),
                view.getDelayedMoveCount()))) {
            failures.add(
                    "task_counts: site %s reports {%s}, but lists %s pending, failing, unreachable and delayed tasks"
                            .formatted(site, formatMessage(view), listed));
        }
    }

    /** A drain may still wait only for a task that is pending. */
    private void checkDrain(String site) {
        DrainView drain = reader.callSite(site, ClientRequest.newBuilder().setDrain(DrainRequest.getDefaultInstance()))
                .getDrain();
        if (drain.getLoadingTaskCount()
                > viewsByTaskId.values().stream()
                        .filter(task -> task.getState() == TaskState.TASK_STATE_PENDING)
                        .count()) {
            failures.add("drain_view: site %s reports {%s}".formatted(site, formatMessage(drain)));
        }
    }

    private void checkSite(String site) {
        SiteView view = reader.getSite(site);
        checkCounts(site, view);
        checkDrain(site);
        List<SimulatedNode> nodes = city.listNodes(site);
        List<Integer> voters = nodes.stream()
                .filter(node -> node.getStatus().voter())
                .map(node -> node.getId().index())
                .toList();
        if (voters.size() != GroupSize.forNodeCount(nodes.size()).getVoterCount()
                || !voters.equals(view.getVotersList())
                || !nodes.stream().allMatch(node -> node.getStatus().ready())) {
            failures.add("site_recovery: site %s reports {%s}, and its nodes %s"
                    .formatted(
                            site,
                            formatMessage(view),
                            nodes.stream().map(SimulatedNode::getStatus).toList()));
        }
        for (SimulatedNode node : nodes) {
            if (node.getProcessModel().getPreparationCount() > 0) {
                failures.add("preparation_leak: node %s still has a preparation".formatted(node.getId()));
            }
        }
        Resources expected = expectedUsageBySite.getOrDefault(site, Resources.ZERO);
        ResourceView committed = view.getCommitted();
        if (!expected.equals(
                new Resources(committed.getAcceleratorSlots(), committed.getMemoryMib(), committed.getUplinkMbps()))) {
            failures.add("capacity_view: site %s reports {%s}, but its running tasks need %s"
                    .formatted(site, formatMessage(view), expected));
        }
    }

    private void checkTask(TaskTimeline task, RunIndex run) {
        TaskView view = viewsByTaskId.get(task.id());
        List<Execution> running = task.executions().stream()
                .filter(execution -> execution.stopReason() == null && run.isRunningAtEnd(execution))
                .toList();
        if (!matchesExecutions(view, running) || !matchesHistory(view, task, run)) {
            failures.add("task_view: the origin reports %s as {%s}, and its executions are %s"
                    .formatted(task.id(), view == null ? "" : formatMessage(view), task.executions()));
        }
    }

    private static boolean matchesExecutions(@Nullable TaskView view, List<Execution> running) {
        if (view == null || view.getState() != TaskState.TASK_STATE_RUNNING) {
            return running.isEmpty() && (view == null || view.getSite().isEmpty());
        }
        return running.size() == 1
                && running.getFirst().site().equals(view.getSite())
                && running.getFirst().machine() == view.getMachine()
                && running.getFirst().fencingToken() == view.getFencingToken();
    }

    private boolean matchesHistory(@Nullable TaskView view, TaskTimeline task, RunIndex run) {
        if (view == null) {
            boolean mayHaveExpired = !task.isExpectedToRun()
                    && task.executions().stream()
                            .allMatch(execution -> city.getEvents().getNowNanos() - 1000 * execution.endUs()
                                    > Timing.subtractDrift(Timing.RETENTION));
            return mayHaveExpired || !hasOutcome(task, RequestOutcome.PLACED);
        }
        boolean cancelled = hasOutcome(task, RequestOutcome.CANCELLED) || hasOutcome(task, RequestOutcome.CANCELLING);
        boolean completed = hasOutcome(task, RequestOutcome.COMPLETED);
        return switch (view.getState()) {
            case TASK_STATE_COMPLETED ->
                (!cancelled || mayHaveRerunWhenCancelled(task, run) || wasCompletionDelayedWhenCancelled(task, run))
                        && task.hasCompleted();
            case TASK_STATE_CANCELLED ->
                !completed
                        && task.requests().stream()
                                .anyMatch(line -> line.event() instanceof Cancel
                                        && !line.answer().isRefused());
            case TASK_STATE_CANCELLING -> false;
            case TASK_STATE_RUNNING, TASK_STATE_PENDING, UNRECOGNIZED -> !cancelled && !completed;
        };
    }

    /** A completed task shows as cancelling while a fault keeps its completion, or the end of its exit, from its origin. */
    static boolean wasCompletionDelayedWhenCancelled(TaskTimeline task, RunIndex run) {
        if (hasOutcome(task, RequestOutcome.CANCELLED) || task.executions().isEmpty()) {
            return false;
        }
        Execution last = task.executions().getLast();
        return task.requests().stream()
                .filter(line -> line.answer().outcome() == RequestOutcome.CANCELLING)
                .allMatch(cancel -> {
                    long answeredUs = requireNonNull(cancel.answer().answeredUs());
                    return last.completedUs() < answeredUs
                            && new CompletionDelivery(run)
                                    .mayBeDelayed(
                                            last,
                                            ((Cancel) cancel.event()).site(),
                                            new Interval(cancel.scheduledUs(), answeredUs));
                });
    }

    /** A task that has completed shows as cancelling, also to a cancel, while a needless rerun of it is being released. */
    private static boolean mayHaveRerunWhenCancelled(TaskTimeline task, RunIndex run) {
        return task.requests().stream()
                .filter(line -> line.event() instanceof Cancel && line.answer().isDefinite())
                .filter(cancel -> cancel.answer().outcome() != RequestOutcome.COMPLETED)
                .allMatch(cancel -> cancel.answer().outcome() != RequestOutcome.CANCELLED
                        && task.executions().stream()
                                .anyMatch(earlier -> earlier.getCompletedExitUs()
                                                < requireNonNull(cancel.answer().answeredUs())
                                        && (isRerunUnknown(cancel, earlier, run)
                                                || task.reservations().stream()
                                                        .anyMatch(rerun -> rerun.getEndUs() > cancel.scheduledUs()
                                                                && isForRerun(rerun, earlier)))));
    }

    /** A host may restart a task whose worker was unreachable when it completed. An origin that is cut off cannot ask it. */
    private static boolean isRerunUnknown(HistoryLine cancel, Execution completed, RunIndex run) {
        String origin = ((Cancel) cancel.event()).site();
        Interval completion = new Interval(completed.getCompletedExitUs(), completed.getCompletedExitUs());
        Interval wait = new Interval(
                cancel.scheduledUs(), requireNonNull(cancel.answer().answeredUs()));
        return !origin.equals(completed.site())
                && completed.site().equals(cancel.answer().host())
                && run.getFaults().listMachineOutages(completed.site(), completed.machine()).stream()
                        .anyMatch(outage -> outage.overlaps(completion))
                && run.getFaults().listDisconnections(origin, completed.site()).stream()
                        .anyMatch(outage -> outage.overlaps(wait));
    }

    /** The commitment under which the task completed is not, and neither is its forwarding uplink. */
    private static boolean isForRerun(Reservation reservation, Execution completed) {
        return !reservation.isForwarding()
                && (!reservation.isOnMachineOf(completed) || reservation.getStartUs() > completed.startUs());
    }

    private static boolean hasOutcome(TaskTimeline task, RequestOutcome outcome) {
        return task.requests().stream().anyMatch(line -> line.answer().outcome() == outcome);
    }
}
