package io.edgebid.install;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.install.Inventory.Member;
import io.edgebid.install.MachineSurvey.FileState;
import io.edgebid.install.MachineSurvey.MachineStatus;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineSurveyTest {
    @Test
    void waitsForAMachineThatFailsAfterItsFirstAnswer(@TempDir Path directory) throws IOException {
        List<Member> members = Inventory.read(Files.writeString(directory.resolve("city.yaml"), InventoryTest.TEXT))
                .listMembers();
        Queue<String> silentMachineByPass = new ArrayDeque<>(List.of("a.0", "a.3", "a.3", "a.3", "none", "none"));

        MachineSurvey.pollMachines(members, MachineStatus::hasLatestSecrets, Duration.ofHours(1), batch -> {
            String silentMachine = silentMachineByPass.remove();
            return batch.stream()
                    .map(Member::getName)
                    .map(name -> new MachineStatus(
                            name,
                            URI.create("https://a.test:1"),
                            name.equals(silentMachine) ? FileState.UNKNOWN : FileState.CURRENT,
                            "",
                            null,
                            null))
                    .toList();
        });

        assertThat(silentMachineByPass).isEmpty();
    }
}
