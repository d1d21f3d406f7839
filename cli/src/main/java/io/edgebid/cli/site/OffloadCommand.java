package io.edgebid.cli.site;

import io.edgebid.client.ClientTransport;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "offload",
        description = "Moves a task off the site where it runs. If refused, it keeps running there.",
        footer = {"%nExample:", "  edgebid offload gate-7 --dir runs/city --site site-000"})
public final class OffloadCommand extends MoveCommand {
    @Parameters(paramLabel = "TASK", description = "Task id.")
    private String taskId;

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        return reportAnswer(connectToSite(transport)
                .offloadTask(taskId, maxPreparationS, idempotencyKey)
                .join());
    }
}
