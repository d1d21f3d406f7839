package io.edgebid.cli;

/** The exit codes of every command. */
final class ExitCodes {
    static final int SUCCESS = 0;
    /** A broken promise or any other failure. */
    static final int FAILURE = 1;

    static final int INVALID_INPUT = 2;
    static final int REFUSED = 3;
    static final int UNKNOWN_OUTCOME = 4;

    private ExitCodes() {}
}
