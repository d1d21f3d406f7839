package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Drains, undrains and recalls through the command line, on real processes. */
@Tag("slow")
class PolicyCommandsTest {
    private static final String TASK_OPTIONS =
            " --kind camera --model m --accelerator-slots 1 --memory-mib 1 --uplink-mbps 1"
                    + " --latency-limit-ms 10000 --duration-s 3600";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AfterEach
    void stopNodes() throws Exception {
        new CommandProcesses(directory).killNodeProcesses();
    }

    @Test
    void drainListsWhatCannotMoveAndRecallBringsTheRestBack() throws Exception {
        Files.writeString(directory.resolve("city.json"), """
                {"sites": [{"id": "a", "district": "north", "uplink_mbps": 100,
                            "machines": [{"count": 3, "accelerator_slots": 4, "memory_mib": 100}]},
                           {"id": "b", "district": "south", "uplink_mbps": 100,
                            "machines": [{"count": 3, "accelerator_slots": 4, "memory_mib": 100}]}],
                 "links": [{"from": "a", "to": "b", "rtt_ms": 2}]}
                """);
        CommandProcesses commands = new CommandProcesses(directory);
        commands.runCommand(0, "cluster up --city city.json --dir city");
        commands.runSiteCommand(0, "a", "submit movable" + TASK_OPTIONS);
        commands.runSiteCommand(0, "a", "submit bound --machine 0 --allowed-districts north" + TASK_OPTIONS);
        assertThat(commands.runSiteCommand(2, "a", "submit typo --allowed-districts nort" + TASK_OPTIONS))
                .contains("allowed_districts", "nort");
        assertThat(commands.runSiteCommand(2, "a", "drain --machine 3")).contains("machine must be from 0 to 2");

        commands.runSiteCommand(0, "a", "drain --machine 0");
        assertThat(commands.runSiteCommand(3, "a", "drain --timeout-s 5")).contains("tasks left: 1", "bound (origin a");
        assertThat(commands.runSiteCommand(3, "a", "recall movable")).contains("draining");
        assertThat(commands.runSiteCommand(0, "a", "status")).contains("DRAINING", "site,0");

        assertThat(commands.runSiteCommand(0, "a", "undrain")).contains("not draining");
        assertThat(commands.runSiteCommand(0, "a", "recall movable"))
                .contains("placed at a")
                .doesNotContain("machine 0");
    }
}
