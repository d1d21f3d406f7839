package io.edgebid.lab.replay;

import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.Problem;
import io.edgebid.api.ShedAnswer;
import io.edgebid.api.TaskStatus;

/** What the client returned for a {@link SiteRequest}. */
public sealed interface SiteReply {
    record Placement(PlacementAnswer answer) implements SiteReply {}

    record Shed(ShedAnswer answer) implements SiteReply {}

    record Cancellation(TaskStatus status) implements SiteReply {}

    /** An error, or a timeout with an unknown outcome. */
    record Failure(Problem problem) implements SiteReply {}
}
