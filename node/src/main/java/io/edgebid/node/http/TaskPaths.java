package io.edgebid.node.http;

import io.edgebid.api.ApiLimits;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The two ways to address a task. The query is for a stored id that a proxy or a client would change in a path. */
final class TaskPaths {
    static final Map<String, Function<ApiRequest, String>> ID_PARSERS_BY_PATH =
            Map.of("/v1/tasks/{id}", ApiRequest::parseId, "/v1/task", TaskPaths::parseQueryId);

    private TaskPaths() {}

    private static String parseQueryId(ApiRequest request) {
        return ApiRequest.validateInput(() ->
                ApiLimits.checkName("id", request.parseQuery(List.of("id")).get("id")));
    }
}
