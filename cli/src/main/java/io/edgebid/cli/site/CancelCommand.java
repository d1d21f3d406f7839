package io.edgebid.cli.site;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.TaskState;
import io.edgebid.api.TaskStatus;
import io.edgebid.client.ClientTransport;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "cancel",
        description = {
            "Stops a task permanently and releases its capacity.",
            "Its state is cancelling, and it may still work, until its stop is certain."
        },
        footer = {"%nExample:", "  edgebid cancel gate-7 --dir runs/city --site site-000"})
public final class CancelCommand extends IdempotentCommand {
    @Mixin
    private TaskOptions taskOptions;

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        TaskStatus task = taskOptions
                .addCondition(connectToSite(transport))
                .cancelTask(taskOptions.id, idempotencyKey)
                .join();
        printResult(task, ResultFormatter::formatTask);
        if (task.state() == TaskState.CANCELLING) {
            printDiagnostic("the cancellation is recorded, but the task may still be working at " + task.site()
                    + "; check with the status command");
        }
        return ExitCodes.SUCCESS;
    }
}
