package io.edgebid.lab.replay;

import io.edgebid.api.TaskSubmission;

/** An API request of the workload. */
public sealed interface SiteRequest {
    record Submit(TaskSubmission submission) implements SiteRequest {}

    record Offload(String taskId) implements SiteRequest {}

    record Shed(int taskCount) implements SiteRequest {}

    record Cancel(String taskId) implements SiteRequest {}
}
