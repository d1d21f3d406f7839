package io.edgebid.cli.site;

import io.edgebid.api.DrainStatus;
import io.edgebid.api.ExitCodes;
import io.edgebid.client.ClientTransport;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "undrain",
        description = "Ends the drain of a site or one of its machines, which then admits tasks again.",
        footer = {"%nExample:", "  edgebid undrain --machine 3 --dir runs/city --site site-000"})
public final class UndrainCommand extends IdempotentCommand {
    @Option(names = "--machine", paramLabel = "INDEX", description = "End this machine's drain instead of the site's.")
    private @Nullable Integer machine;

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        DrainStatus status = connectToSite(transport)
                .setDraining(machine, false, idempotencyKey)
                .join();
        printResult(status, DrainCommand::formatProgress);
        if (status.draining()) {
            printDiagnostic("the whole site is draining; end that with undrain and no --machine");
        }
        return ExitCodes.SUCCESS;
    }
}
