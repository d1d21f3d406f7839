package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.OnOriginUnreachable;
import io.edgebid.api.TaskKind;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent.Location;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Exports a city of real processes, and simulates more load on the export. */
@Tag("slow")
class PlanningCommandsTest {
    private static final Submit HOSTED_TASK = new Submit(
            null,
            "hosted",
            "a",
            TaskKind.CAMERA,
            "model",
            1,
            512,
            2,
            1_000,
            3_600,
            7,
            1,
            List.of("b"),
            new Location("b", 2),
            OnOriginUnreachable.RETURN);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void exportsALiveCityAndPredictsItsRefusals() throws Exception {
        List<CitySite> sites = Stream.of("a", "b")
                .map(id -> CitySite.of(id, id, 100, List.of(new MachineGroup(3, 1, 4096)))
                        .withPolicy(new SitePolicy(0.9, 0.5, 0.1, 7, 0.7, 20.0, 2.0)))
                .toList();
        Scenario original =
                Scenario.of(new City(null, sites, List.of(new CityLink("a", "b", 10, null))), List.of(HOSTED_TASK));
        original.write(directory.resolve("original"), false);
        CommandProcesses commands = new CommandProcesses(directory);
        commands.runCommand(0, "cluster up --city original/city.json --dir city");
        try (ClientTransport transport = new ClientTransport(1)) {
            new SiteClient(
                            transport,
                            ClusterManifest.read(directory.resolve("city")).getSiteAccess("a"))
                    .submitTask(HOSTED_TASK.toSubmission())
                    .join();
            commands.runCommand(0, "scenario export --dir city/read-only-client.json --output exported");
        } finally {
            commands.runCommand(0, "cluster down --dir city");
        }

        Scenario exported = Scenario.read(directory.resolve("exported"));
        assertThat(exported.city().sites()).isEqualTo(sites);
        assertThat(exported.city().links().getFirst().rttMs()).isGreaterThanOrEqualTo(10);
        assertThat(exported.preload()).isEqualTo(original.preload());
        assertThat(commands.runCommand(0, "simulate exported --burst 4 --output run"))
                .contains("3 of priority 7", "hosting limit 3");

        Files.writeString(directory.resolve("drain.jsonl"), "{\"at_ms\": 0, \"op\": \"drain\", \"site\": \"b\"}");
        assertThat(commands.runCommand(0, "simulate exported --overlay drain.jsonl --burst 4 --output run --overwrite"))
                .contains("4 of priority 7", "draining 4");
    }
}
