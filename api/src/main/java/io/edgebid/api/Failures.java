package io.edgebid.api;

import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/** Restates an exception as one line for an operator. */
public final class Failures {
    private Failures() {}

    /** Prints the line that {@code describer} returns for the cause of {@code exception}, and returns the exit code. */
    public static int reportFailure(Exception exception, Function<Throwable, String> describer, PrintWriter output) {
        if (System.getenv("EDGEBID_DEBUG") != null) {
            exception.printStackTrace(output);
        }
        Throwable cause = unwrapCause(exception);
        printError(output, describer.apply(cause));
        return ExitCodes.classifyFailure(cause);
    }

    public static void printError(PrintWriter output, String message) {
        output.println("edgebid: " + message);
    }

    private static Throwable unwrapCause(Throwable failure) {
        boolean wrapper = failure instanceof CompletionException
                || failure instanceof ExecutionException
                || failure instanceof UncheckedIOException;
        return wrapper && failure.getCause() != null ? unwrapCause(failure.getCause()) : failure;
    }

    public static String describeFailure(Throwable failure) {
        return switch (failure) {
            case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
            case AccessDeniedException denied ->
                denied.getFile() + ": permission denied for user " + System.getProperty("user.name");
            // Its message is only the path; the class name has the cause.
            case FileSystemException other when other.getReason() == null -> other.toString();
            default -> failure.getMessage() == null ? failure.toString() : failure.getMessage();
        };
    }
}
