package io.edgebid.cli.lab;

import io.edgebid.api.ExitCodes;
import io.edgebid.cli.site.QueryCommand;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.lab.planning.CityExport;
import io.edgebid.lab.planning.SiteSnapshot;
import io.edgebid.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description =
                "Captures a live city as a scenario: capacities, policies, running tasks and measured round trips.",
        footer = {
            "%nExamples:",
            "  edgebid scenario export --dir runs/city --output scenarios/now",
            "  edgebid simulate scenarios/now --burst 3000 --output runs/plan"
        })
final class ExportScenarioCommand extends QueryCommand {
    @Option(
            names = "--output",
            paramLabel = "DIR",
            required = true,
            description = "Directory for the scenario's files.")
    Path outputDirectory;

    private record Summary(int siteCount, int preloadedTaskCount, int pendingTaskCount) {}

    @Override
    protected int runCommand(ClientTransport transport) throws IOException {
        // All sites are read at once, so that few tasks move in between.
        List<CompletableFuture<SiteSnapshot>> snapshots = siteOptions.listSites().stream()
                .map(site -> SiteSnapshot.fetchSnapshot(new SiteClient(transport, site)))
                .toList();
        Scenario scenario = CityExport.createScenario(
                snapshots.stream().map(CompletableFuture::join).toList());
        scenario.write(outputDirectory, /* compressed= */ false);
        printResult(
                new Summary(
                        snapshots.size(),
                        scenario.preload().size(),
                        scenario.timedEvents().size()),
                summary -> "Wrote %s: %d sites, %d preloaded tasks, %d tasks still to be placed"
                        .formatted(
                                outputDirectory,
                                summary.siteCount(),
                                summary.preloadedTaskCount(),
                                summary.pendingTaskCount()));
        return ExitCodes.SUCCESS;
    }
}
