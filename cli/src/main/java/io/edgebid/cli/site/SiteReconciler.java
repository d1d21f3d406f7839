package io.edgebid.cli.site;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgebid.api.ApiException;
import io.edgebid.api.ApiLimits;
import io.edgebid.api.DiffAnswer;
import io.edgebid.api.DiffRequest;
import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.ProblemType;
import io.edgebid.api.PromoteRequest;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskListing;
import io.edgebid.api.TaskState;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.TaskSubmission;
import io.edgebid.api.json.Json;
import io.edgebid.cli.site.FleetChange.Action;
import io.edgebid.cli.site.PlannedChange.Condition;
import io.edgebid.client.SiteClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds and makes the changes that one origin's declared tasks call for. Its methods block.
 *
 * @param etagsByTaskId from the plan or this command's last answer, so that no change overwrites another client's
 */
record SiteReconciler(
        String site,
        SiteClient client,
        Map<String, TaskSubmission> declared,
        SiteCaller caller,
        Map<String, String> etagsByTaskId)
        implements RolloutTarget {
    /** For more tasks, a listing of the site costs less than a request for each. */
    private static final int MAX_SINGLE_QUERY_COUNT = 32;

    private static final Set<String> TRANSIENT_REASONS =
            Set.of("task_busy", "overloaded", "deadline_exceeded", "site_unreachable");

    SiteReconciler(String site, SiteClient client, Map<String, TaskSubmission> declared, SiteCaller caller) {
        this(site, client, declared, caller, new ConcurrentHashMap<>());
    }

    /** Lists the cancellations of undeclared tasks of {@code prunedKinds}, and then the other changes. */
    List<PlannedChange> planChanges(Set<TaskKind> prunedKinds) {
        // Connects first, so that the handshake does not use up a request's 2 s.
        var _ = client.hasFailoverWitnesses()
                ? client.getHealth().exceptionally(_ -> null).join()
                : caller.callSite(_ -> client.getHealth(), _ -> true);
        List<DiffAnswer.Diff> diffs = new ArrayList<>();
        for (List<TaskSubmission> batch : splitIntoBatches()) {
            diffs.addAll(
                    caller.callSite(_ -> client.diffTasks(batch), _ -> true).tasks());
        }
        Map<String, TaskStatus> current = new LinkedHashMap<>();
        if (!prunedKinds.isEmpty()
                || diffs.stream().anyMatch(diff -> !diff.fields().isEmpty())) {
            caller.callSite(_ -> client.listTasks(), _ -> true).forEach(task -> current.put(task.id(), task));
        }
        List<PlannedChange> changes = new ArrayList<>();
        for (TaskStatus task : current.values()) {
            if ((task.state() == TaskState.RUNNING || task.state() == TaskState.PENDING)
                    && prunedKinds.contains(task.kind())
                    && !declared.containsKey(task.id())) {
                recordEtag(task.id(), task.etag());
                changes.add(new PlannedChange(
                        new FleetChange(site, task.id(), Action.CANCEL, List.of(), null),
                        task.model(),
                        Condition.NORMAL));
            }
        }
        for (DiffAnswer.Diff diff : diffs) {
            if (!diff.exists() || !diff.fields().isEmpty() || Boolean.TRUE.equals(diff.revertible())) {
                recordEtag(diff.id(), diff.etag());
                TaskStatus status = current.get(diff.id());
                FleetChange change = new FleetChange(
                        site,
                        diff.id(),
                        diff.exists() ? Action.UPDATE : Action.CREATE,
                        describeFields(diff, status),
                        null);
                changes.add(new PlannedChange(change, getDeclared(diff.id()).model(), classifyTask(diff, status)));
            }
        }
        return changes;
    }

    private static Condition classifyTask(DiffAnswer.Diff diff, @Nullable TaskStatus status) {
        if (diff.exists() && diff.fields().isEmpty()) {
            return Condition.UNPROMOTED;
        }
        // A task that crashes soon after each start is ready at times.
        return status != null && status.failureCount() > (status.ready() ? 1 : 0)
                ? Condition.FAILING
                : Condition.NORMAL;
    }

    /**
     * Returns the change with its failure, if it has one.
     *
     * @param onCancelling gets a cancel whose task has not freed its capacity yet
     */
    FleetChange makeChange(FleetChange change, Consumer<FleetChange> onCancelling) {
        if (change.action() != Action.CANCEL) {
            return updateTask(change, /* revertible= */ false);
        }
        try {
            TaskStatus status =
                    caller.callSite(key -> getConditionalClient(change).cancelTask(change.task(), key), _ -> true);
            if (status.state() == TaskState.CANCELLING) {
                onCancelling.accept(change);
            }
            return change;
        } catch (CompletionException e) {
            return change.withFailure(Objects.requireNonNull(e.getCause()).getMessage());
        }
    }

    @Override
    public FleetChange updateTask(FleetChange change, boolean revertible) {
        TaskSubmission task = getDeclared(change.task());
        SiteClient conditional = getConditionalClient(change);
        return requestPlacement(
                change, key -> revertible ? conditional.putRevertibleTask(task, key) : conditional.putTask(task, key));
    }

    @Override
    public FleetChange revertTask(FleetChange change) {
        return requestPlacement(change, key -> getConditionalClient(change).revertTask(change.task(), key));
    }

    @Override
    public void promoteTasks(List<String> taskIds) {
        for (int start = 0; start < taskIds.size(); start += PromoteRequest.MAX_TASK_COUNT) {
            List<String> part = taskIds.subList(start, Math.min(taskIds.size(), start + PromoteRequest.MAX_TASK_COUNT));
            var _ = caller.callSite(_ -> client.promoteTasks(part), _ -> true);
        }
    }

    @Override
    public Map<String, TaskStatus> getStatuses(List<String> taskIds) {
        TaskListing listing = taskIds.size() > MAX_SINGLE_QUERY_COUNT
                ? caller.callSite(_ -> client.getTaskListing(), _ -> true)
                : null;
        // A task that an incomplete listing lacks may still exist.
        List<TaskStatus> statuses = listing != null
                        && (listing.incomplete() == null
                                || listing.tasks().stream()
                                        .map(TaskStatus::id)
                                        .collect(Collectors.toSet())
                                        .containsAll(taskIds))
                ? listing.tasks()
                : Concurrently.mapAll(taskIds, this::findTask).stream()
                        .flatMap(Optional::stream)
                        .toList();
        return statuses.stream().collect(Collectors.toMap(TaskStatus::id, status -> status));
    }

    @Override
    public List<TaskEvent> getHistory(String taskId) {
        return caller.callSite(_ -> client.getTaskHistory(taskId), _ -> true).events();
    }

    private Optional<TaskStatus> findTask(String taskId) {
        try {
            return Optional.of(caller.callSite(_ -> client.getTask(taskId), _ -> true));
        } catch (CompletionException e) {
            if (e.getCause() instanceof ApiException cause
                    && cause.getProblem().type().equals(ProblemType.TASK_NOT_FOUND.getUri())) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private FleetChange requestPlacement(
            FleetChange change, Function<String, CompletableFuture<PlacementAnswer>> request) {
        try {
            PlacementAnswer answer = caller.callSite(request, SiteReconciler::isFinal);
            recordEtag(change.task(), answer.etag());
            return switch (answer.outcome()) {
                case PLACED -> change;
                case REFUSED -> change.withFailure("refused: " + answer.reason());
                case UNKNOWN -> change.withFailure("unknown: " + answer.detail());
            };
        } catch (CompletionException e) {
            return change.withFailure(Objects.requireNonNull(e.getCause()).getMessage());
        }
    }

    private void recordEtag(String taskId, @Nullable String etag) {
        if (etag != null) {
            etagsByTaskId.put(taskId, etag);
        }
    }

    private SiteClient getConditionalClient(FleetChange change) {
        return client.withEtag(etagsByTaskId.get(change.task()));
    }

    /** Returns false if the site does not tell. */
    boolean isCancelling(String taskId) {
        try {
            return caller.callSite(_ -> client.getTask(taskId), _ -> true).state() == TaskState.CANCELLING;
        } catch (CompletionException _) {
            return false;
        }
    }

    private static boolean isFinal(PlacementAnswer answer) {
        return answer.outcome() == Outcome.PLACED
                || (answer.outcome() == Outcome.REFUSED && !TRANSIENT_REASONS.contains(answer.reason()));
    }

    private List<String> describeFields(DiffAnswer.Diff diff, @Nullable TaskStatus current) {
        if (current == null || diff.fields().isEmpty()) {
            return diff.fields();
        }
        JsonNode before = Json.mergeObjects(Map.of(), current);
        JsonNode after = Json.mergeObjects(Map.of(), getDeclared(diff.id()));
        // A status has no parameters, which may hold a password.
        return diff.fields().stream()
                .map(field -> before.has(field)
                        ? field + " " + before.get(field) + " -> " + (after.has(field) ? after.get(field) : "default")
                        : field)
                .toList();
    }

    private TaskSubmission getDeclared(String taskId) {
        return Objects.requireNonNull(declared.get(taskId));
    }

    private List<List<TaskSubmission>> splitIntoBatches() {
        int maxBytes = ApiLimits.MAX_BODY_BYTES - Json.toBytes(new DiffRequest(List.of())).length;
        List<List<TaskSubmission>> batches = new ArrayList<>();
        int sizeBytes = maxBytes;
        for (TaskSubmission task : declared.values()) {
            int taskBytes = Json.toBytes(task).length + 1;
            if (sizeBytes + taskBytes > maxBytes) {
                batches.add(new ArrayList<>());
                sizeBytes = 0;
            }
            batches.getLast().add(task);
            sizeBytes += taskBytes;
        }
        return batches;
    }
}
