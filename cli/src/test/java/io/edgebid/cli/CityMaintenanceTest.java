package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.runInProcess;
import static io.edgebid.cli.CommandProcesses.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.install.CityDirectory;
import io.edgebid.install.CityState;
import io.edgebid.install.CityState.MachineState;
import io.edgebid.install.FileTrees;
import io.edgebid.install.Inventory.Member;
import io.edgebid.install.RotatingSecret;
import io.edgebid.node.config.NodeConfig;
import io.edgebid.node.config.TokenFile.Role;
import io.edgebid.node.tls.CertificateAuthority;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's mistakes that would empty or stop a site, and their repair. */
class CityMaintenanceTest {
    private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(3 * 365);

    @TempDir
    Path directory;

    @AutoClose
    private RunningCity city;

    @Test
    void refusesEachRemovalWhileTheOtherMachinesHaveNoQuorum() throws IOException {
        city = new RunningCity(directory, 5, "127.0.0.1");
        editInventory(".*index: 1,.*\n", "");
        assertThat(city.runInit(2, "")).contains("this change could cost site a its quorum");
        city.runInit(0, "--force");
        CityState expected = city.readState();
        editInventory(".*index: 2,.*\n", "");

        assertThat(city.runInit(2, "")).contains("the previous change of site a is not live");

        assertThat(city.readState()).isEqualTo(expected);
        city.runInit(0, "--force");
    }

    @Test
    @Tag("slow")
    void nodeKeepsItsDataThroughAnotherPathCityAndAuthority() throws Exception {
        city = new RunningCity(directory, 1, "127.0.0.1");
        Process node = startFirstNode();
        editInventory("simulate_tasks", "user: other\nsimulate_tasks");
        city.runInit(0, "--force");
        waitUntil(
                "the changed unit is loaded",
                () -> city.runCityCommand(1, "status --site a").contains("restart_required"));
        node.destroyForcibly().waitFor();

        String config = Files.readString(city.getConfigFile(0));
        Files.writeString(city.getConfigFile(0), config.replace("/data/a.0", "/edited/a.0"));
        assertThat(city.expectRefusedStart(0)).contains("this node's data is in " + directory.resolve("data/a.0"));

        // As after an upgrade, the node has not recorded its data directory.
        Files.delete(city.getConfigFile(0).resolveSibling("a.0.data-directory"));
        editInventory("/data\n", "/moved\n");
        assertThat(city.runInit(2, "")).contains("data_directory has changed");
        city.runInit(0, "--force");
        assertThat(city.expectRefusedStart(0)).contains("this node's data is in " + directory.resolve("data/a.0"));
        Files.move(directory.resolve("data"), directory.resolve("moved"));
        for (String stage : new String[] {"prepare", "activate", "finish"}) {
            city.runCityCommand(0, "rotate authority --force " + stage);
        }
        node = startFirstNode();

        // The operator has lost the city's directory, and generates another.
        Path log = Files.createLink(
                directory.resolve("node.log"), city.getConfigFile(0).resolveSibling("command.log"));
        FileTrees.deleteTree(city.files.root());
        assertThat(city.runInit(2, "")).contains("holds the data of an earlier city");
        city.runInit(0, "--force");
        waitUntil("the new files are refused", () -> Files.readString(log).contains("belongs to another city"));
        node.destroyForcibly().waitFor();
        assertThat(city.expectRefusedStart(0)).contains("belongs to another city");
    }

    @Test
    void renewsExpiredCertificatesAndAnExpiredAuthority() throws Exception {
        city = new RunningCity(directory, 1, "127.0.0.1");
        issueCertificates(createIssuer(Instant.now().minusSeconds(60)));
        assertThat(city.runCityCommand(1, "status"))
                .containsPattern("a.0 .* expired ")
                .contains("rotate certificates activate");
        assertThat(city.expectRefusedStart(0)).contains("the certificate expired", "edgebid city rotate");
        city.runCityCommand(0, "rotate certificates activate");
        assertThat(city.readState().findEarliestExpiry()).isInTheFuture();

        issueCertificates(CertificateAuthority.generate(InstantSource.fixed(Instant.EPOCH)));
        assertThat(city.runCityCommand(2, "rotate certificates activate")).contains("rotate authority prepare");
        city.runCityCommand(0, "rotate authority prepare");
        city.runCityCommand(0, "rotate authority activate");
        assertThat(city.readState().findEarliestExpiry()).isInTheFuture();
    }

    @Test
    @Tag("slow")
    void runningNodeIsNotReadyFromItsExpiryUntilTheRenewal() throws Exception {
        city = new RunningCity(directory, 1, "127.0.0.1");
        startFirstNode();

        issueCertificates(createIssuer(Instant.now().plusSeconds(8)));
        waitUntil(
                "the certificate has expired",
                () -> readFirstNode("/readyz").body().contains("certificate_expired"));

        assertThat(readFirstNode("/readyz").statusCode()).isEqualTo(503);
        city.runCityCommand(0, "rotate certificates activate");
        city.runCityCommand(0, "status --site a --wait 60");
    }

    @Test
    @Tag("slow")
    void nodeThatNoClientCanVerifyAnyMoreIsRenewedWithoutARestart() throws Exception {
        city = new RunningCity(directory, 1, "0.0.0.0");
        startFirstNode();

        issueCertificates(createIssuer(Instant.now().plusSeconds(8)));
        waitUntil(
                "the certificate has expired",
                () -> city.readState().findEarliestExpiry().plusSeconds(1).isBefore(Instant.now()));

        assertThat(city.runCityCommand(1, "status --site a")).containsPattern("a.0 .* expired ");
        assertThat(runInProcess(
                        1,
                        "status",
                        "--dir",
                        city.files.getClientDirectory(Role.READ_ONLY).toString(),
                        "--site",
                        "a"))
                .contains("expired");
        city.runCityCommand(0, "rotate certificates activate");
        city.runCityCommand(0, "status --site a --wait 60");
    }

    private Process startFirstNode() throws IOException {
        Process node = city.startNode(0);
        city.runCityCommand(0, "status --site a --wait 120");
        return node;
    }

    private HttpResponse<String> readFirstNode(String path) throws IOException, InterruptedException {
        URI url = URI.create("http://" + NodeConfig.read(city.getConfigFile(0)).apiListenAddress() + path);
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return client.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());
        }
    }

    /** Returns the city's authority with a clock that makes its certificates expire at {@code expiry}. */
    private CertificateAuthority createIssuer(Instant expiry) {
        return new CertificateAuthority(
                city.readState().authority().active(), InstantSource.fixed(expiry.minus(CERTIFICATE_VALIDITY)));
    }

    private void issueCertificates(CertificateAuthority authority) throws IOException {
        CityState state = city.readState();
        Map<String, MachineState> machines = new HashMap<>();
        for (Member member : state.inventory().listMembers()) {
            machines.put(
                    member.getName(),
                    new MachineState(
                            0,
                            0,
                            authority.issueCertificate(
                                    member.getId(), member.machine().host(), 0)));
        }
        new CityDirectory(city.files.root())
                .replaceState(
                        state,
                        new CityState(
                                state.version(),
                                state.inventory(),
                                new RotatingSecret<>(authority.getCredential(), null, null),
                                state.tokens(),
                                machines,
                                null));
    }

    private void editInventory(String pattern, String replacement) throws IOException {
        Files.writeString(
                city.getInventoryFile(),
                Files.readString(city.getInventoryFile()).replaceFirst(pattern, replacement));
    }
}
