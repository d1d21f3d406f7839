package io.edgebid.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadDriverTest {
    @Test
    void writesHistoryWhenLinkFaultCannotBeApplied(@TempDir Path output) throws IOException {
        City city = new City(
                null, List.of(City.CitySite.of("a", null, 1, List.of(new City.MachineGroup(3, 1, 1)))), List.of());
        WorkloadEvent heal = new WorkloadEvent.Heal(0.0);
        Scenario scenario = Scenario.of(city, List.of(heal));
        try (Socket notListening = new Socket()) {
            notListening.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
            URI url = URI.create("http://127.0.0.1:" + notListening.getLocalPort());
            var manifest = new ClusterManifest(
                    "secret", List.of(new ClusterManifest.Node("a", List.of(0), url, null, null, null)), null);
            try (RemoteCluster cluster = new RemoteCluster(manifest)) {
                assertThatThrownBy(() -> LoadDriver.replayScenario(
                                scenario,
                                ReplayTiming.NO_WAITS,
                                manifest,
                                cluster,
                                _ -> {},
                                true,
                                run -> run.write(output)))
                        .hasMessageContaining(url.toString());
            }
        }
        assertThat(DriverRun.read(output).history())
                .extracting(HistoryLine::event)
                .containsExactly(heal);
    }
}
