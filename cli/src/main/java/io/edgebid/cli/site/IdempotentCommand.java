package io.edgebid.cli.site;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.PlacementAnswer;
import java.io.IOException;
import java.util.UUID;
import picocli.CommandLine.Option;

/** The base of the commands that change tasks, and can be repeated safely under the same idempotency key. */
abstract class IdempotentCommand extends ClientCommand {
    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description = "A repeat with the same key gets the original answer. Default: a random key.")
    String idempotencyKey = UUID.randomUUID().toString();

    @Override
    public Integer call() throws IOException {
        int exitCode = super.call();
        if (exitCode == ExitCodes.UNKNOWN_OUTCOME) {
            printDiagnostic("to learn the outcome, repeat the command with --idempotency-key " + idempotencyKey);
        }
        return exitCode;
    }

    /** Prints {@code answer} and returns its exit code. */
    int reportAnswer(PlacementAnswer answer) {
        printResult(answer, ResultFormatter::formatAnswer);
        return switch (answer.outcome()) {
            case PLACED -> ExitCodes.SUCCESS;
            case REFUSED -> ExitCodes.REFUSED;
            case UNKNOWN -> ExitCodes.UNKNOWN_OUTCOME;
        };
    }
}
