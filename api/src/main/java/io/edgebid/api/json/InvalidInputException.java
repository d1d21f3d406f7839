package io.edgebid.api.json;

import java.nio.file.Path;

/** Input that the user must correct. The message is complete and can be shown as it is. */
public final class InvalidInputException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    public InvalidInputException(String message) {
        super(message);
    }

    public InvalidInputException(String message, Throwable cause) {
        super(message, cause);
    }

    public InvalidInputException(Path file, String problem) {
        super(file + ": " + problem);
    }
}
