package io.edgebid.node.executor;

/** An execution cannot get something that it needs in order to start. */
final class StartException extends Exception {
    private static final long serialVersionUID = 1;

    StartException(String message) {
        super(message);
    }

    FailedStart toExecution() {
        return new FailedStart(String.valueOf(getMessage()));
    }
}
