package io.edgebid.api;

/** A request failed with a {@link Problem}. */
public final class ApiException extends RuntimeException {
    private final transient Problem problem;

    public ApiException(Problem problem) {
        super(problem.detail(), null, false, false);
        this.problem = problem;
    }

    public Problem getProblem() {
        return problem;
    }

    /** Returns whether the request may have taken effect. */
    public boolean isOutcomeUnknown() {
        return problem.outcome() == Outcome.UNKNOWN;
    }
}
