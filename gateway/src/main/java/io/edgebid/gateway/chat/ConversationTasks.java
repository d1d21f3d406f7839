package io.edgebid.gateway.chat;

import io.edgebid.api.TaskIds;
import io.edgebid.gateway.routing.TaskDirectory;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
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

    private final TaskDirectory directory;
    private final Map<String, BitSet> busyIndexesByConversation = new HashMap<>();
    /** Each idle task with the conversation that last used it, least recently used first. */
    private final Map<String, SequencedMap<Task, String>> idleTasksByModel = new HashMap<>();

    private final Map<String, Task> idleTasksByConversation = new HashMap<>();

    ConversationTasks(TaskDirectory directory) {
        this.directory = directory;
    }

    /** The task may not exist yet. {@code minIndex} skips those that another gateway uses. */
    synchronized Task claimTask(ChatRequest request, int minIndex) {
        Task previous = minIndex == 0 ? idleTasksByConversation.get(request.conversation()) : null;
        if (previous != null) {
            return markBusy(previous);
        }
        BitSet busyIndexes = busyIndexesByConversation.getOrDefault(request.conversation(), new BitSet());
        return markBusy(new Task(request.model(), request.conversation(), busyIndexes.nextClearBit(minIndex)));
    }

    /** For a city that has no room for another task. Returns null if this gateway knows no idle one. */
    synchronized @Nullable Task claimIdleTask(String model) {
        SequencedMap<Task, String> idleTasks = idleTasksByModel.get(model);
        return idleTasks == null ? null : markBusy(idleTasks.firstEntry().getKey());
    }

    /** {@code conversation} is null if the task has not answered. */
    synchronized void releaseTask(Task task, @Nullable String conversation) {
        busyIndexesByConversation.computeIfPresent(task.conversation(), (_, indexes) -> {
            indexes.clear(task.index());
            return indexes.isEmpty() ? null : indexes;
        });
        if (conversation != null) {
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

    private Task markBusy(Task task) {
        removeIdleTask(task);
        busyIndexesByConversation
                .computeIfAbsent(task.conversation(), _ -> new BitSet())
                .set(task.index());
        return task;
    }

    private synchronized void removeIdleTask(Task task) {
        idleTasksByModel.computeIfPresent(task.model(), (_, idleTasks) -> {
            idleTasksByConversation.remove(idleTasks.remove(task), task);
            return idleTasks.isEmpty() ? null : idleTasks;
        });
    }
}
