package io.edgebid.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.sun.net.httpserver.HttpServer;
import io.edgebid.api.NodeInfo;
import io.edgebid.api.json.Json;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.install.FileTrees;
import io.edgebid.lab.scenario.City;
import io.edgebid.node.replication.GroupSize;
import io.edgebid.node.transport.ConnectionStatus;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterSetupTest {
    private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4");

    private final ClusterLauncher launcher = new ClusterLauncher(
            (_, _) -> {
                throw new AssertionError("no node must start");
            },
            _ -> {});

    @TempDir
    Path directory;

    @Test
    void reservesDisjointPortsForConcurrentLaunches() throws IOException {
        List<NodeId> nodes = createSpec(20, 3).directory().listNodes();
        try (PortReservation first = new PortReservation();
                PortReservation second = new PortReservation()) {
            List<Integer> ports = Stream.of(first.reserveAddresses(nodes, 7), second.reserveAddresses(nodes, 7))
                    .flatMap(addresses -> addresses.values().stream())
                    .flatMap(address -> Stream.of(address.peerPort(), address.peerPort() + 1))
                    .toList();

            assertThat(ports).hasSize(240).doesNotHaveDuplicates().allMatch(port -> port < 32_768);
        }
    }

    @Test
    void putsVotersOnDifferentHostsAndKeepsSecretsPrivate() throws IOException {
        new HostLayout(HOSTS, null, 10_000, 10_009).writeDirectories(createSpec(4, 5), directory);

        ClusterManifest manifest = ClusterManifest.read(directory);
        assertThat(manifest.nodes())
                .extracting(ClusterManifest.Node::apiUrl)
                .hasSize(20)
                .doesNotHaveDuplicates();
        for (String site : manifest.listSites()) {
            assertThat(manifest.listApiUrls(site).subList(0, 3))
                    .extracting(URI::getHost)
                    .doesNotHaveDuplicates();
        }
        assertThat(FileTrees.listTree(directory.resolve("hosts", HOSTS.getFirst())))
                .filteredOn(file -> Stream.of("private-key.pem", "tokens.json", "cluster.json")
                        .anyMatch(file::endsWith))
                .hasSize(5 + 2)
                .allSatisfy(file -> assertThat(Files.getPosixFilePermissions(file))
                        .isEqualTo(PosixFilePermissions.fromString("rw-------")));
    }

    @Test
    void startFailsIfAnotherProcessAnswersOnTheNodesPort() throws IOException {
        NodeInfo otherNode =
                new NodeInfo("site-0", 0, ProcessHandle.current().pid(), true, true, true, "", null, false, "", null);
        HttpServer server = HttpServer.create(new InetSocketAddress(HOSTS.getFirst(), 0), 0, "/", exchange -> {
            byte[] body =
                    Json.toBytes(exchange.getRequestMethod().equals("GET") ? otherNode : new ConnectionStatus(0, 0));
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        try {
            int apiPort = server.getAddress().getPort();
            new HostLayout(HOSTS, null, apiPort - 1, apiPort).writeDirectories(createSpec(1, 3), directory);
            ClusterLauncher failingLauncher =
                    new ClusterLauncher((_, _) -> new NodeJvm(FailingNode.class.getName(), List.of()), _ -> {});

            assertThatIllegalStateException()
                    .isThrownBy(() -> failingLauncher.startStoppedNodes(directory.resolve("hosts", HOSTS.getFirst())))
                    .withMessageContaining("Address already in use");
        } finally {
            server.stop(0);
        }
    }

    /** Fails after the launcher's first poll, as a node does whose port is taken. */
    static final class FailingNode {
        private FailingNode() {}

        public static void main(String[] arguments) throws BindException, InterruptedException {
            Thread.sleep(700);
            throw new BindException("Address already in use");
        }
    }

    @Test
    void spreadsTheFirstLeadersOverThreeHosts() throws IOException {
        new HostLayout(HOSTS.subList(0, 3), null, 10_000, 11_000).writeDirectories(createSpec(9, 3), directory);

        ClusterManifest manifest = ClusterManifest.read(directory);
        for (String host : HOSTS.subList(0, 3)) {
            assertThat(manifest.listSites())
                    .filteredOn(site ->
                            manifest.listApiUrls(site).getFirst().getHost().equals(host))
                    .hasSize(3);
        }
    }

    @Test
    void givesEachFirstLeaderItsOwnHost() throws IOException {
        new HostLayout(HOSTS, null, 10_000, 11_000).writeDirectories(createSpec(HOSTS.size(), 6), directory);

        ClusterManifest manifest = ClusterManifest.read(directory);
        assertThat(manifest.listSites())
                .extracting(site -> manifest.listApiUrls(site).getFirst().getHost())
                .containsExactlyInAnyOrderElementsOf(HOSTS);
    }

    @Test
    void groupsEachSitesVotersAndSpreadsItsOtherMachines() throws IOException {
        ClusterSpec spec = createSpec(HOSTS.size(), 10);
        new HostLayout(HOSTS, null, 10_000, 10_027, HOSTS.subList(2, 4), 0).writeDirectories(spec, directory);

        ClusterManifest manifest = ClusterManifest.read(directory);
        assertThat(manifest.nodes()).extracting(ClusterManifest.Node::apiUrl).doesNotHaveDuplicates();
        for (int siteIndex = 0; siteIndex < HOSTS.size(); siteIndex++) {
            Site site = spec.directory().getSite("site-" + siteIndex);
            List<URI> urls = manifest.listApiUrls(site.id());
            assertThat(GroupSize.listFirstVoters(site))
                    .extracting(index -> urls.get(index).getHost())
                    .containsOnly(HOSTS.get(siteIndex));
            assertThat(urls).extracting(URI::getHost).containsOnly(HOSTS.get(siteIndex), HOSTS.get(2), HOSTS.get(3));
        }
    }

    @Test
    void rejectsAnInvalidHostLayout() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new HostLayout(HOSTS, null, 1, 9, List.of(), -1))
                .withMessageContaining("round trip must be at least 0 ms");
        assertThatIllegalArgumentException()
                .isThrownBy(
                        () -> new HostLayout(HOSTS, null, 10_000, 10_008).writeDirectories(createSpec(4, 5), directory))
                .withMessageContaining("needs 10 ports");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new HostLayout(HOSTS.subList(0, 2), null, 1, 9))
                .withMessageContaining("at least 3");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new HostLayout(List.of("a", "b", ".."), null, 1, 9))
                .withMessageContaining("DNS name");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void refusesACityThatExceedsMemory() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> launcher.startCity(createSpec(200, 1_000), directory))
                .withMessageContaining("200000 processes need");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void refusesAnUnrelatedDirectory() throws IOException {
        Path file = Files.createFile(directory.resolve("nodes"));

        assertThatIllegalArgumentException().isThrownBy(() -> launcher.startCity(createSpec(1, 3), directory));
        assertThat(FileTrees.listTree(directory)).containsExactly(directory, file);
    }

    private static ClusterSpec createSpec(int siteCount, int machineCount) {
        List<City.CitySite> sites = IntStream.range(0, siteCount)
                .mapToObj(index ->
                        City.CitySite.of("site-" + index, null, 1, List.of(new City.MachineGroup(machineCount, 1, 1))))
                .toList();
        City city = new City(null, sites, List.of());
        return new ClusterSpec(city, city.toDirectory(City.PROCESS_PER_MACHINE), null, null, false);
    }
}
