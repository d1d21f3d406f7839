package io.edgebid.cli.site;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that moves running tasks. */
abstract class MoveCommand extends IdempotentCommand {
    @Option(
            names = "--max-preparation-s",
            paramLabel = "SECONDS",
            description = "Stops the task after this long even if its new site is not prepared. 0 to 600. "
                    + "Default: 9, or 600 for a recall.")
    protected @Nullable Double maxPreparationS;
}
