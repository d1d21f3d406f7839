package io.edgebid.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.ApiLimits;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.json.Json;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ListTasks;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;

/** Writes one {@link io.edgebid.api.TaskListing} in parts. */
final class TaskListingSource implements PagedResponses.Source {
    /** A few milliseconds of the event loop. */
    private static final int PAGE_SIZE = 500;

    private final String origin;
    private final int limit;
    private String afterId;
    private int taskCount;
    private boolean incomplete;
    private boolean ended;

    TaskListingSource(ApiRequest request) {
        origin = request.parseOrigin();
        Map<String, String> query = request.parseQuery(List.of("after", "limit"));
        request.rejectUnparsedInput();
        String limitText = query.get("limit");
        limit = limitText == null
                ? Integer.MAX_VALUE
                : ApiRequest.parseInteger("limit", limitText, 1, ApiLimits.MAX_PAGE_SIZE);
        afterId = query.getOrDefault("after", "");
    }

    @Override
    public ClientRequest createRequest() {
        return ClientRequest.newBuilder()
                .setOrigin(origin)
                .setListTasks(
                        ListTasks.newBuilder().setAfterId(afterId).setLimit(Math.min(PAGE_SIZE, limit - taskCount)))
                .build();
    }

    @Override
    public byte[] consumePage(ClientReply reply) {
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        if (taskCount == 0) {
            json.writeBytes("{\"tasks\":[".getBytes(UTF_8));
        }
        List<TaskStatus> tasks = reply.getTasks().getTasksList().stream()
                .map(ApiConversions::toTaskStatus)
                .toList();
        if (!tasks.isEmpty()) {
            if (taskCount > 0) {
                json.write(',');
            }
            byte[] array = Json.toBytes(tasks);
            json.write(array, 1, array.length - 2);
            taskCount += tasks.size();
            afterId = tasks.getLast().id();
        }
        boolean truncated = reply.getTasks().getTruncated();
        ended = !truncated || taskCount >= limit;
        incomplete |= reply.getTasks().getIncomplete();
        if (ended) {
            String nextAfter = truncated ? ",\"next_after\":" + Json.toText(afterId) : "";
            json.writeBytes(("]" + nextAfter + (incomplete ? ",\"incomplete\":true}" : "}")).getBytes(UTF_8));
        }
        return json.toByteArray();
    }

    @Override
    public boolean hasNextPage() {
        return !ended;
    }
}
