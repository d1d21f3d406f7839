package io.edgebid.gateway.chat;

import static java.util.Objects.requireNonNull;

import io.edgebid.api.TaskIds;
import io.edgebid.gateway.protocol.ApiError;
import io.edgebid.gateway.routing.TaskDirectory;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the task for a request. Any task of its model can answer it, so the choice only decides whose cache is used, and
 * losing this state loses nothing. Thread-safe.
 */
final class ConversationTasks {
    /**
     * A task that one request of this gateway uses at a time.
     *
     * @param conversation for which it was created
     * @param index tells apart concurrent requests that begin alike
     */
    record Task(String model, String conversation, int index) {
        String getId() {
            return TaskIds.GATEWAY_PREFIX + conversation + "-" + index;
        }
    }

    private record ClientModel(ChatClient client, String model) {}

    private final TaskDirectory directory;
    private final Map<String, BitSet> busyIndexesByConversation = new HashMap<>();
    /** Each idle task with the conversation that last used it, least recently used first. */
    private final Map<String, SequencedMap<Task, String>> idleTasksByModel = new HashMap<>();

    private final Map<ClientModel, SequencedSet<Task>> idleTasksByClient = new HashMap<>();
    /** A busy or idle task counts for the client that last used it. */
    private final Map<Task, ChatClient> clientsByTask = new HashMap<>();

    private final Map<ChatClient, Integer> taskCountsByClient = new HashMap<>();
    private final Map<String, Task> idleTasksByConversation = new HashMap<>();

    ConversationTasks(TaskDirectory directory) {
        this.directory = directory;
    }

    /** The task may not exist yet. Throws {@link ApiError.RequestException} if the client may have no other. */
    synchronized Task claimFirstTask(ChatRequest request) {
        ChatClient client = request.client();
        Task previous = idleTasksByConversation.get(request.conversation());
        if (previous != null) {
            return markBusy(previous, client);
        }
        if (taskCountsByClient.getOrDefault(client, 0) < client.maxTaskCount()) {
            return claimTask(request, 0);
        }
        SequencedSet<Task> idleTasks = idleTasksByClient.get(new ClientModel(client, request.model()));
        if (idleTasks == null) {
            throw new ApiError(
                            429,
                            "rate_limit_exceeded",
                            "this API key has its max_tasks of %d, and none of this model is idle; retry later"
                                    .formatted(client.maxTaskCount()))
                    .toException();
        }
        return markBusy(idleTasks.getFirst(), client);
    }

    /** Replaces a claimed task, so it checks no limit. {@code minIndex} skips those that another gateway uses. */
    synchronized Task claimTask(ChatRequest request, int minIndex) {
        BitSet busyIndexes = busyIndexesByConversation.getOrDefault(request.conversation(), new BitSet());
        return markBusy(
                new Task(request.model(), request.conversation(), busyIndexes.nextClearBit(minIndex)),
                request.client());
    }

    /** For a city that has no room for another task. Returns null if this gateway knows no idle one. */
    synchronized @Nullable Task claimIdleTask(ChatRequest request) {
        SequencedMap<Task, String> idleTasks = idleTasksByModel.get(request.model());
        return idleTasks == null ? null : markBusy(idleTasks.firstEntry().getKey(), request.client());
    }

    synchronized Map<String, Integer> countTasksByLabel() {
        return taskCountsByClient.entrySet().stream()
                .collect(Collectors.toMap(entry -> entry.getKey().formatLabel(), Map.Entry::getValue, Integer::sum));
    }

    /** {@code conversation} is null if the task has not answered. */
    synchronized void releaseTask(Task task, @Nullable String conversation) {
        busyIndexesByConversation.computeIfPresent(task.conversation(), (_, indexes) -> {
            indexes.clear(task.index());
            return indexes.isEmpty() ? null : indexes;
        });
        if (conversation == null) {
            removeClient(task);
        } else {
            idleTasksByClient
                    .computeIfAbsent(
                            new ClientModel(requireNonNull(clientsByTask.get(task)), task.model()),
                            _ -> new LinkedHashSet<>())
                    .add(task);
            idleTasksByModel
                    .computeIfAbsent(task.model(), _ -> new LinkedHashMap<>())
                    .put(task, conversation);
            idleTasksByConversation.put(conversation, task);
            TaskDirectory.Watcher watcher = new TaskDirectory.Watcher() {
                @Override
                public void onRouteChanged(String taskId, boolean cancelled) {
                    if (directory.findRoute(taskId) == null) {
                        directory.removeWatcher(taskId, this);
                        removeIdleTask(task);
                    }
                }
            };
            directory.setWatcher(task.getId(), watcher);
            watcher.onRouteChanged(task.getId(), false);
        }
    }

    private Task markBusy(Task task, ChatClient client) {
        removeIdleTask(task);
        clientsByTask.put(task, client);
        taskCountsByClient.merge(client, 1, Integer::sum);
        busyIndexesByConversation
                .computeIfAbsent(task.conversation(), _ -> new BitSet())
                .set(task.index());
        return task;
    }

    private synchronized void removeIdleTask(Task task) {
        idleTasksByModel.computeIfPresent(task.model(), (_, idleTasks) -> {
            String conversation = idleTasks.remove(task);
            if (conversation != null) {
                idleTasksByConversation.remove(conversation, task);
                removeClient(task);
            }
            return idleTasks.isEmpty() ? null : idleTasks;
        });
    }

    private void removeClient(Task task) {
        ChatClient client = requireNonNull(clientsByTask.remove(task));
        taskCountsByClient.merge(client, -1, Integer::sum);
        idleTasksByClient.computeIfPresent(new ClientModel(client, task.model()), (_, idleTasks) -> {
            idleTasks.remove(task);
            return idleTasks.isEmpty() ? null : idleTasks;
        });
    }
}
