package io.edgebid.cli.site;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.Outcome;
import io.edgebid.api.ShedAnswer;
import io.edgebid.client.ClientTransport;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "shed",
        description = {
            "Moves a number of tasks, chosen by the site, to other sites.",
            "Exits with 3 if fewer were placed."
        },
        footer = {"%nExample:", "  edgebid shed 20 --dir runs/city --site site-000"})
public final class ShedCommand extends MoveCommand {
    @Parameters(paramLabel = "COUNT", description = "Number of tasks.")
    private int taskCount;

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        ShedAnswer answer = connectToSite(transport)
                .shedTasks(taskCount, maxPreparationS, idempotencyKey)
                .join();
        printResult(answer, _ -> ResultFormatter.formatShedAnswer(answer, taskCount));
        if (answer.countOutcomes(Outcome.UNKNOWN) > 0) {
            return ExitCodes.UNKNOWN_OUTCOME;
        }
        return answer.countOutcomes(Outcome.PLACED) == taskCount ? ExitCodes.SUCCESS : ExitCodes.REFUSED;
    }
}
