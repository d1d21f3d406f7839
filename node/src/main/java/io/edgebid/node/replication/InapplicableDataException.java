package io.edgebid.node.replication;

import org.jspecify.annotations.Nullable;

/** A log entry or snapshot is malformed, or needs a later release. The {@link Replica}'s state is then undefined. */
public final class InapplicableDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public InapplicableDataException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
