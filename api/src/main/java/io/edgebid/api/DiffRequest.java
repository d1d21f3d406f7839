package io.edgebid.api;

import java.util.List;

/** The body of {@code POST /v1/diff}. */
public record DiffRequest(List<TaskSubmission> tasks) {
    public DiffRequest {
        tasks = List.copyOf(tasks);
    }
}
