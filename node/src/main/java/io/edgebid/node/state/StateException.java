package io.edgebid.node.state;

import io.edgebid.core.state.StateResult;
import java.util.Objects;

/** Ends one save, load or upload. The store remains usable. */
final class StateException extends Exception {
    private static final long serialVersionUID = 1;

    private final StateResult.Reason reason;

    StateException(StateResult.Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    StateResult.Reason getReason() {
        return reason;
    }

    StateResult.Failure toFailure() {
        return new StateResult.Failure(reason, Objects.requireNonNull(getMessage()));
    }
}
