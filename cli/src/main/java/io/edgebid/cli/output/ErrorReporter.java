package io.edgebid.cli.output;

import io.edgebid.api.ApiException;
import io.edgebid.api.ExitCodes;
import io.edgebid.api.Failures;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an exception into one line on standard error and an exit code. */
public final class ErrorReporter {
    private ErrorReporter() {}

    public static int reportUsageError(ParameterException exception) {
        CommandLine command = exception.getCommandLine();
        // Picocli has no subclass for a missing subcommand.
        if (exception.getClass() == ParameterException.class
                && !command.getSubcommands().isEmpty()) {
            command.usage(command.getErr());
            return ExitCodes.INVALID_INPUT;
        }
        String message = String.valueOf(exception.getMessage()).replaceFirst("^Error: ", "");
        Failures.printError(
                command.getErr(), message + " (see '" + command.getCommandSpec().qualifiedName() + " --help')");
        UnmatchedArgumentException.printSuggestions(exception, command.getErr());
        return ExitCodes.INVALID_INPUT;
    }

    public static int reportFailure(Exception exception, CommandLine command) {
        return Failures.reportFailure(exception, ErrorReporter::describeFailure, command.getErr());
    }

    private static String describeFailure(Throwable failure) {
        return switch (failure) {
            case ApiException remote ->
                TerminalText.escapeControlCharacters(remote.getProblem().detail());
            default -> Failures.describeFailure(failure);
        };
    }
}
