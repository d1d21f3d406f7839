package io.edgebid.cli.site;

import io.edgebid.client.ClientTransport;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "offload",
        description = "Moves a task off the site where it runs. If refused, it keeps running there.",
        footer = {"%nExample:", "  edgebid offload gate-7 --dir runs/city --site site-000"})
public final class OffloadCommand extends MoveCommand {
    @Mixin
    private TaskOptions taskOptions;

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        return reportAnswer(taskOptions
                .addCondition(connectToSite(transport))
                .offloadTask(taskOptions.id, maxPreparationS, idempotencyKey)
                .join());
    }
}
