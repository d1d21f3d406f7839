package io.edgebid.cli.site;

import io.edgebid.client.ClientTransport;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "recall",
        description = "Moves a task back to its origin now. If refused, it keeps running where it is.",
        footer = {"%nExample:", "  edgebid recall gate-7 --dir runs/city --site site-000"})
public final class RecallCommand extends MoveCommand {
    @Mixin
    private TaskOptions taskOptions;

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        return reportAnswer(taskOptions
                .addCondition(connectToSite(transport))
                .recallTask(taskOptions.id, maxPreparationS, idempotencyKey)
                .join());
    }
}
