package io.edgebid.cli.site;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.GuestListing;
import io.edgebid.api.TaskListing;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "status",
        description = {
            "Shows a city, a site or a task.",
            "With --dir alone, shows every site, and exits with 1 if one does not answer."
        },
        footer = {
            "%nExamples:",
            "  edgebid status --dir runs/city",
            "  edgebid status --dir runs/city --site site-000 --tasks",
            "  edgebid status gate-7 --url http://127.0.0.1:7400 --token-file api-token"
        })
public final class StatusCommand extends QueryCommand {
    @Parameters(paramLabel = "TASK", arity = "0..1", description = "Show this task.")
    private @Nullable String taskId;

    @Option(names = "--tasks", description = "List the tasks that were submitted to the site.")
    private boolean listsTasks;

    @Option(names = "--guests", description = "List the tasks that the site hosts for other origins.")
    private boolean listsGuests;

    @Option(names = "--holds", description = "List the site's live capacity holds.")
    private boolean listsHolds;

    @Option(names = "--machines", description = "List the site's machines, with their free capacity and quarantines.")
    private boolean listsMachines;

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        long subjectCount = Stream.of(taskId != null, listsTasks, listsGuests, listsHolds, listsMachines)
                .filter(given -> given)
                .count();
        if (subjectCount > 1) {
            throw new IllegalArgumentException("give at most one of TASK, --tasks, --guests, --holds and --machines");
        }
        if (siteOptions.findCity() != null && subjectCount == 0) {
            return CityStatus.querySites(transport, siteOptions.listSites(), SiteClient::getSite)
                    .printResult(outputOptions);
        }
        SiteClient client = connectToSite(transport);
        if (taskId != null) {
            printResult(client.getTask(taskId).join(), ResultFormatter::formatTask);
        } else if (listsTasks) {
            TaskListing listing = client.getTaskListing().join();
            printResult(listing, _ -> ResultFormatter.formatTasks(listing.tasks()));
            if (listing.incomplete() != null) {
                printDiagnostic(
                        "warning: the listing is incomplete, since the site or its acting origin does not answer");
            }
        } else if (listsGuests) {
            printResult(new GuestListing(client.listGuests().join(), null), ResultFormatter::formatGuests);
        } else if (listsHolds) {
            printResult(client.listHolds().join(), ResultFormatter::formatHolds);
        } else if (listsMachines) {
            printResult(client.listMachines().join(), ResultFormatter::formatMachines);
        } else {
            printResult(client.getSite().join(), ResultFormatter::formatSite);
        }
        return ExitCodes.SUCCESS;
    }
}
