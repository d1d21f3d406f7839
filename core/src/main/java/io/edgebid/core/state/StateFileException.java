package io.edgebid.core.state;

/** A {@link StateFile} cannot be read or written. */
public final class StateFileException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StateFileException(String message) {
        super(message);
    }
}
