package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.ClientConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Creates, changes and prunes a fleet through the command line, on real processes. */
@Tag("slow")
class ApplyCommandTest {
    private static final String DEFAULTS = """
            version: 1
            defaults: {site: a, kind: camera, model: m, accelerator_slots: 1, memory_mib: 1, uplink_mbps: 1, latency_limit_ms: 10000}
            tasks:
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private CommandProcesses commands;

    @AfterEach
    void stopNodes() throws Exception {
        commands.killNodeProcesses();
    }

    @Test
    void cityFollowsTheFile() throws Exception {
        commands = new CommandProcesses(directory);
        Files.writeString(directory.resolve("city.json"), """
                {"sites": [{"id": "a", "uplink_mbps": 100, "machines": [{"count": 3, "accelerator_slots": 4, "memory_mib": 100}]},
                           {"id": "b", "uplink_mbps": 100, "machines": [{"count": 3, "accelerator_slots": 4, "memory_mib": 100}]}],
                 "links": [{"from": "a", "to": "b", "rtt_ms": 2}]}
                """);
        commands.runCommand(0, "cluster up --city city.json --dir city");
        commands.runSiteCommand(
                0,
                "a",
                "submit chat --kind chat --model m --accelerator-slots 1 --memory-mib 1 --uplink-mbps 1 --latency-limit-ms 10000");
        String fleet = "- {id: gate}\n- {id: dock}\n- {id: gate, site: b}";

        assertThat(applyFleet(2, fleet + "\n- {id: dock}", "")).contains("tasks[3]", "used twice");
        assertThat(applyFleet(2, fleet + "\n- {id: pier, site: c}", "")).contains("tasks[3]", "site");
        assertThat(applyFleet(0, fleet, " --dry-run")).contains("+ a/gate", "Would be: 3 created");
        assertThat(applyFleet(0, fleet, " --site b")).contains("+ b/gate", "1 created");
        assertThat(applyFleet(0, fleet, "")).contains("2 created, 0 updated, 0 cancelled, 1 unchanged");

        assertInvalidFilesChangeNothing(fleet);

        String changed = "- {id: gate, accelerator_slots: 2, parameters: password}";
        assertThat(applyFleet(0, changed, ""))
                .contains("~ a/gate: accelerator_slots 1 -> 2, parameters", "0 cancelled")
                .doesNotContain("password");
        assertThat(applyFleet(3, "- {id: gate, accelerator_slots: 5}", ""))
                .contains("refused: no_capacity", "1 failed");
        assertThat(applyFleet(0, changed, " --prune"))
                .contains("- a/dock", "0 created, 0 updated, 1 cancelled, 1 unchanged");

        // The update has raised the version, and the refusal has not.
        assertThat(commands.runSiteCommand(3, "a", "cancel gate --if-match 1-0"))
                .contains("does not match If-Match");
        assertThat(commands.runSiteCommand(0, "a", "cancel gate --if-match 1-1 --json"))
                .contains("\\\"1-1\\\"");
    }

    private void assertInvalidFilesChangeNothing(String fleet) throws Exception {
        ClientConfig.Site site = ClientConfig.read(directory.resolve("city")).getSite("a");
        String byUrl =
                "apply fleet.yaml --prune --url " + site.apiUrls().getFirst() + " --token-file " + site.tokenFile();
        assertThat(applyFleet(2, "- {id: gate}\n- {id: dock, site: A}", " --site a --prune"))
                .contains("line 5", "site must be");
        assertThat(commands.runCommand(2, byUrl)).contains("line 5", "site must be");
        for (String option : List.of("", " --dry-run")) {
            assertThat(applyFleet(
                            2, "- {id: pier}\n- {id: pier, site: b, allowed_districts: [x]}", " --prune" + option))
                    .contains("site b, task pier: allowed_districts");
        }
        assertThat(applyFleet(0, fleet, "")).contains("0 created, 0 updated, 0 cancelled, 3 unchanged");
        assertThat(commands.runCommand(0, byUrl)).contains("0 cancelled, 2 unchanged");
        assertThat(commands.runCommand(2, byUrl + " --site b")).contains("--url leads to site a");
        assertThat(commands.runCommand(0, byUrl + " --site a")).contains("0 cancelled, 2 unchanged");
    }

    private String applyFleet(int expectedExitCode, String tasks, String options) throws Exception {
        Files.writeString(directory.resolve("fleet.yaml"), DEFAULTS + tasks);
        return commands.runCommand(expectedExitCode, "apply fleet.yaml --dir city" + options);
    }
}
