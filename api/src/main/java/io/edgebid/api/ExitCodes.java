package io.edgebid.api;

import java.nio.file.NoSuchFileException;

/** The exit codes of every command. */
public final class ExitCodes {
    public static final int SUCCESS = 0;
    /** A broken promise or any other failure. */
    public static final int FAILURE = 1;

    public static final int INVALID_INPUT = 2;
    public static final int REFUSED = 3;
    public static final int UNKNOWN_OUTCOME = 4;

    private ExitCodes() {}

    public static int classifyFailure(Throwable failure) {
        return switch (failure) {
            case ApiException remote when remote.isOutcomeUnknown() -> UNKNOWN_OUTCOME;
            case ApiException remote
            when remote.getProblem().type().equals(ProblemType.PRECONDITION_FAILED.getUri()) -> REFUSED;
            case ApiException _, IllegalArgumentException _, NoSuchFileException _ -> INVALID_INPUT;
            default -> FAILURE;
        };
    }
}
