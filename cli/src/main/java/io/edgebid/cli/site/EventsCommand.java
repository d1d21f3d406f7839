package io.edgebid.cli.site;

import io.edgebid.api.EventFilter;
import io.edgebid.api.EventType;
import io.edgebid.api.ExitCodes;
import io.edgebid.api.TaskEvent;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.EventSubscription;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "events",
        description = {
            "Follows the events of a site's tasks and machines.",
            "Prints one line each until interrupted, and resumes on another node if one fails."
        },
        footer = {
            "%nExamples:",
            "  edgebid events --dir runs/city --site site-000",
            "  edgebid events --dir runs/city --site site-000 --task gate-7 --type started,ready --json",
            "  edgebid events --dir runs/city --site site-000 --after 0 --until-idle"
        })
public final class EventsCommand extends QueryCommand {
    @Option(
            names = "--after",
            paramLabel = "CURSOR",
            description = "Start behind this cursor; 0 for the oldest retained event. Default: now.")
    private @Nullable String cursor;

    @Option(names = "--task", paramLabel = "ID", description = "Only the events of this task.")
    private @Nullable String taskId;

    @Option(
            names = "--type",
            paramLabel = "TYPE",
            split = ",",
            description = "Only these types: placed, started, ready, not_ready, failed, resumed, pending, cancelling,"
                    + " cancelled, completed, refused, host_unreachable, host_reachable, checkpoint_dropped,"
                    + " quarantined, quarantine_ended.")
    private List<EventType> types = new ArrayList<>();

    @Option(names = "--until-idle", description = "Exit at the first heartbeat, when no event is waiting.")
    private boolean exitsWhenIdle;

    private final CompletableFuture<Void> finished = new CompletableFuture<>();

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        EventFilter filter = new EventFilter(taskId, types);
        try (EventSubscription subscription = connectToSite(transport).followEvents(cursor, filter, this::printEvent)) {
            CompletableFuture.anyOf(finished, subscription.getCompletion()).join();
        }
        return ExitCodes.SUCCESS;
    }

    private void printEvent(TaskEvent event) {
        boolean idle = event.type() == EventType.HEARTBEAT;
        if (!idle) {
            printResult(event, _ -> EventFormatter.formatSummary(event) + " cursor=" + event.cursor());
        }
        // The JVM ignores SIGPIPE, so a closed pipe shows only as this flag.
        if ((idle && exitsWhenIdle) || System.out.checkError()) {
            finished.complete(null);
        }
    }
}
