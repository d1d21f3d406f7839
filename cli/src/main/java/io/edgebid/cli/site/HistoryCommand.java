package io.edgebid.cli.site;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.TaskHistory;
import io.edgebid.client.ClientTransport;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "history",
        description = "Shows a task's moves, with the rounds, bids and declines of each.",
        footer = {"%nExample:", "  edgebid history gate-7 --dir runs/city --site site-000"})
public final class HistoryCommand extends QueryCommand {
    @Parameters(paramLabel = "TASK", description = "The task's id.")
    private String taskId = "";

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        TaskHistory history = connectToSite(transport).getTaskHistory(taskId).join();
        if (history.truncated()) {
            printDiagnostic("older events of this task have been discarded");
        }
        printResult(history, _ -> EventFormatter.formatDetails(history.events()));
        return ExitCodes.SUCCESS;
    }
}
