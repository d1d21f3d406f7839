package io.edgebid.node.runtime;

import io.edgebid.api.NodeHealth.Reason;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows about itself without asking another.
 *
 * @param notReadyReason null once it holds a worker lease from a leader that can negotiate, and its start no longer leaves the site a voter short
 */
public record NodeStatus(@Nullable Reason notReadyReason, boolean leader, boolean voter) {
    public boolean ready() {
        return notReadyReason == null;
    }
}
