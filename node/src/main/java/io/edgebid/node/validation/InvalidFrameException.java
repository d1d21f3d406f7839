package io.edgebid.node.validation;

import io.edgebid.core.model.NodeId;

/** Reports a frame that a node repaired or dropped. */
public final class InvalidFrameException extends RuntimeException {
    InvalidFrameException(NodeId sender, String problem) {
        super(
                "cannot interpret all of a frame from " + sender + ", which may run a newer release: " + problem,
                null,
                false,
                false);
    }
}
