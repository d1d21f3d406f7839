package io.edgebid.node.executor.resource;

/** An execution cannot get something that it needs in order to start. */
public final class StartException extends Exception {
    private static final long serialVersionUID = 1;

    public StartException(String message) {
        super(message);
    }

    public FailedStart toExecution() {
        return new FailedStart(String.valueOf(getMessage()));
    }
}
