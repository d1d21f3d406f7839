package io.edgebid.core.failover;

import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.TaskDiff;
import io.edgebid.core.proto.TaskPage;
import io.edgebid.core.proto.TaskView;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Merges the replies of a site's own table and of its failover table to a request about many tasks. */
final class BulkReplies {
    private BulkReplies() {}

    static boolean isBulkRequest(ClientRequest request) {
        return request.hasListTasks() || request.hasDiffTasks() || request.hasPromoteTasks();
    }

    static ClientReply mergeReplies(ClientRequest request, ClientReply own, ClientReply failover) {
        if (own.hasError() || failover.hasError()) {
            return own.hasError() ? own : failover;
        }
        ClientReply.Builder merged = own.toBuilder();
        if (request.hasListTasks()) {
            merged.setTasks(mergePages(
                    own.getTasks(), failover.getTasks(), request.getListTasks().getLimit()));
        } else if (request.hasPromoteTasks()) {
            merged.setPromotedCount(own.getPromotedCount() + failover.getPromotedCount());
        }
        for (int index = 0; index < failover.getDiffs().getTasksCount(); index++) {
            TaskDiff diff = failover.getDiffs().getTasks(index);
            if (diff.getExists()) {
                merged.getDiffsBuilder().setTasks(index, diff);
            }
        }
        return merged.build();
    }

    static ClientReply markIncomplete(ClientReply reply) {
        return reply.hasTasks()
                ? reply.toBuilder()
                        .setTasks(reply.getTasks().toBuilder().setIncomplete(true))
                        .build()
                : reply;
    }

    private static TaskPage mergePages(TaskPage own, TaskPage failover, int limit) {
        NavigableMap<String, TaskView> tasksById = new TreeMap<>();
        for (TaskPage page : List.of(failover, own)) {
            page.getTasksList().forEach(task -> tasksById.put(task.getSpec().getId(), task));
        }
        int totalCount = tasksById.size();
        for (TaskPage page : List.of(failover, own)) {
            if (page.getTruncated()) {
                // That table may have further tasks before the other's.
                tasksById
                        .tailMap(page.getTasksList().getLast().getSpec().getId(), false)
                        .clear();
            }
        }
        List<TaskView> tasks = FrameLimits.takePrefix(
                tasksById.values().stream()
                        .limit(limit > 0 ? limit : totalCount)
                        .iterator(),
                FrameLimits.MAX_LIST_BYTES);
        return TaskPage.newBuilder()
                .addAllTasks(tasks)
                .setTruncated(tasks.size() < totalCount || own.getTruncated() || failover.getTruncated())
                .build();
    }
}
