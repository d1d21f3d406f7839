package io.edgebid.install;

import static io.edgebid.install.InventoryTest.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.core.model.NodeId;
import io.edgebid.install.RotatingSecret.Stage;
import io.edgebid.node.config.DirectoryFile;
import io.edgebid.node.config.TokenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CityDirectoryTest {
    @TempDir
    Path directory;

    private CityDirectory city;

    @BeforeEach
    void createCity() throws IOException {
        city = new CityDirectory(directory.resolve("city"));
        applyInventory(TEXT);
    }

    @Test
    void repeatedRunRestoresFilesAndKeepsSecrets() throws IOException {
        Map<String, String> expected = readFiles();
        FileTrees.deleteTree(city.root().resolve("machines/a.1"));

        applyInventory(TEXT);

        assertThat(readFiles()).isEqualTo(expected);
    }

    @Test
    void eachSecretIsOnlyInPrivateFilesOfItsHolders() throws IOException {
        CityState state = city.readState();
        String token = state.getTokens("b").active().operator();

        assertPrivateTo(state.authority().active().privateKey(), "secrets.json");
        assertPrivateTo(token, "secrets.json", "clients/operator/tokens/b");
        assertPrivateTo(state.getTokens("b").active().gateway(), "secrets.json", "clients/gateway/tokens/b");
        assertPrivateTo(TokenFile.computeDigest(token), "machines/b.0/tokens.json");
        for (Inventory.Member member : state.inventory().listMembers()) {
            assertPrivateTo(
                    state.getCredential(member).privateKey(),
                    "secrets.json",
                    "machines/" + member.getName() + "/private-key.pem");
        }
    }

    @Test
    void tokensOfAnEarlierReleaseGetTheGatewayRoleOnlyFromARotation() throws IOException {
        Path secrets = city.root().resolve("secrets.json");
        Files.writeString(secrets, Files.readString(secrets).replaceAll(",\\s*\"gateway\" ?: ?\"\\w+\"", ""));
        applyInventory(TEXT);
        Path tokenFile = city.root().resolve("machines/b.0/tokens.json");
        assertThat(tokenFile).content().doesNotContain("gateway");

        CityState state = city.readState();
        var _ = city.replaceState(state, state.rotateTokens(Stage.PREPARE, "b"::equals));

        assertThat(tokenFile).content().contains("gateway");
    }

    @Test
    void removalKeepsOtherIndexesAndRevokesTheCertificatePermanently() throws IOException {
        forceInventory(TEXT.replaceAll(".*a1.test.*\n", ""));
        assertThat(readDirectory().toDirectory().getSite("a").listNodes()).containsExactly(0, 2, 3);
        assertThat(city.root().resolve("machines/a.1")).doesNotExist();

        applyInventory(TEXT);
        assertThat(readDirectory().parsePeers().get(new NodeId("a", 1)).minCertificateGeneration())
                .isEqualTo(1);
    }

    @Test
    void pendingFilesNameEachChangedMachineUntilTheyAreDeleted() throws IOException {
        assertThat(city.getPendingDirectory().resolve("a.1")).hasContent("a1.test /etc/edgebid edgebid");
        FileTrees.deleteTree(city.getPendingDirectory());
        String text = TEXT.replace("a1.test,", "a1.test, config_directory: /srv/a,");

        assertThat(applyInventory(text).changed()).containsExactly("a.1");
        assertThat(applyInventory(text).changed()).isEmpty();

        assertThat(city.getPendingDirectory().toFile().list()).containsExactly("a.1");
        assertThat(city.getPendingDirectory().resolve("a.1")).hasContent("a1.test /srv/a edgebid");
    }

    @Test
    void addedMachineChangesOnlyItsSiteAndKnowsEveryEarlierOne() throws IOException {
        assertThat(applyInventory(addMachine(TEXT, "b", 1)).changed()).containsExactly("b.0", "b.1");
        String text = addMachine(addMachine(TEXT, "b", 1), "a", 4);
        assertThat(applyInventory(text).changed()).containsExactly("a.0", "a.1", "a.2", "a.3", "a.4");
        assertThat(applyInventory(text).changed()).isEmpty();

        assertThat(readDirectory().parsePeers()).containsKeys(new NodeId("a", 4), new NodeId("b", 1));
        CityState state = city.readState();
        assertThat(city.replaceState(state, state.rotateTokens(Stage.PREPARE, "b"::equals)))
                .containsExactly("b.0", "b.1");
        assertThat(city.applyInventory(state.inventory(), Set.of(), Set.of(CityDirectory.Option.UPDATE_ALL_SITES))
                        .changed())
                .containsExactly("b.0", "b.1");
    }

    @Test
    void everySiteLearnsOfTheRemovalOfAnAddedMachineAndOfTheReuseOfItsIndex() throws IOException {
        applyInventory(addMachine(TEXT, "a", 4));

        assertThat(forceInventory(TEXT).changed()).contains("b.0");
        assertThat(readDirectory("b.0").toDirectory().getSite("a").isAppendedIndex(4))
                .isFalse();

        assertThat(applyInventory(addMachine(TEXT, "a", 4)).changed()).contains("b.0");
        assertThat(readDirectory("b.0").parsePeers().get(new NodeId("a", 4)).minCertificateGeneration())
                .isEqualTo(1);
    }

    @Test
    void everySiteLearnsThatAnAddedMachinesCertificateIsRevoked() throws IOException {
        applyInventory(addMachine(TEXT, "a", 4));

        forceInventory(addMachine(TEXT, "a", 4), "a.4");

        assertThat(readDirectory("b.0").parsePeers().get(new NodeId("a", 4)).minCertificateGeneration())
                .isEqualTo(1);
    }

    @Test
    void machineAddedAfterARotationChangesOnlyItsSite() throws IOException {
        for (Stage stage : List.of(Stage.ACTIVATE, Stage.FINISH)) {
            city.replaceState(city.readState(), city.readState().rotateCertificates(stage, _ -> true));
        }

        assertThat(applyInventory(addMachine(TEXT, "b", 1)).changed()).containsExactly("b.0", "b.1");
        assertThat(city.readState().listPendingStages()).isEmpty();
    }

    @Test
    void nextCommandGeneratesTheFilesOfAnInterruptedStage() throws IOException {
        CityState rotated = interruptRotation();

        city.recoverState();

        assertThat(city.root().resolve("machines/b.0/certificate.pem"))
                .hasContent(
                        rotated.getCredential(rotated.inventory().listMembers().getLast())
                                .certificate());
    }

    @Test
    void machineWhoseFilesChangedJustBeforeAnInterruptionIsPending() throws IOException {
        interruptRotation();

        applyInventory(TEXT);

        assertThat(city.getPendingDirectory().resolve("a.1")).isRegularFile();
    }

    /** Stops after the files of a.1, which a directory keeps from being listed as pending. */
    private CityState interruptRotation() throws IOException {
        FileTrees.deleteTree(city.getPendingDirectory());
        Path obstacle = city.getPendingDirectory().resolve("a.1.new");
        Files.createDirectories(obstacle.resolve("entry"));
        CityState rotated = city.readState().rotateCertificates(Stage.ACTIVATE, _ -> true);
        assertThatThrownBy(() -> city.replaceState(city.readState(), rotated)).isInstanceOf(IOException.class);
        FileTrees.deleteTree(obstacle);
        return rotated;
    }

    @Test
    void refusedChangesChangeNoFile() throws IOException {
        assertThatThrownBy(() -> applyInventory(TEXT.replace("id: b", "id: c")))
                .hasMessageContaining("no longer has site b");
        city.applyInventory(
                Inventory.read(directory.resolve("city.yaml")), Set.of(), Set.of(CityDirectory.Option.FORCE));
        Map<String, String> expected = readFiles();

        assertThatThrownBy(() -> applyInventory(TEXT.replace(".test", ".example")))
                .hasMessageContaining("quorum");
        String removedSite = TEXT.substring(TEXT.indexOf("  - id: b")).replace("192.0.2.1", "192.0.2.2");
        String renamed = TEXT.replace("id: b", "id: c").replace("simulate_tasks: true\n", "");
        assertThatThrownBy(() -> applyInventory(renamed + removedSite)).hasMessageContaining("site b was removed");
        assertThatThrownBy(() -> applyInventory(TEXT, "a.9")).hasMessageContaining("existing machines");
        assertThat(readFiles()).isEqualTo(expected);

        Files.delete(city.root().resolve("secrets.json"));
        assertThatThrownBy(() -> applyInventory(TEXT)).hasMessageContaining("restore that file");
    }

    @Test
    void refusesToChangeTheDataDirectory() throws IOException {
        applyInventory(TEXT + "data_directory: /var/lib/edgebid/\n");

        assertThatThrownBy(() -> applyInventory(TEXT + "data_directory: /srv/edgebid\n"))
                .hasMessageContaining("data_directory has changed from /var/lib/edgebid to /srv/edgebid");
    }

    @Test
    void refusesNewMachinesThatCouldFoundAnEmptySite() throws IOException {
        city = new CityDirectory(directory.resolve("other"));
        String text = TEXT.replace("{index: 0, host: 192", "{index: 9, host: 192");
        applyInventory(text);
        String machine = "{index: %1$d, host: b%1$d.test, accelerator_slots: 4, memory_mib: 64}, ";
        String twoMore = text.replace("machines: [", "machines: [" + machine.formatted(1) + machine.formatted(2));

        assertThatThrownBy(() -> applyInventory(twoMore.replace("machines: [", "machines: [" + machine.formatted(0))))
                .hasMessageContaining("[b.0, b.1, b.2] are all new");
        applyInventory(twoMore);
    }

    @Test
    void refusesANewCityOnExistingDataDirectories() throws IOException {
        Path data = Files.createDirectories(directory.resolve("data/a.1"));
        Files.writeString(data.resolve("node-id"), "a/1\n");
        city = new CityDirectory(directory.resolve("other"));

        assertThatThrownBy(() -> applyInventory(TEXT + "data_directory: " + data.getParent()))
                .hasMessageContaining(data + " holds the data of an earlier city");
        assertThat(city.root().resolve("secrets.json")).doesNotExist();
    }

    @Test
    void opensAStoredInventoryThatDoesNotDeclareItsSimulation() throws IOException {
        Path file = city.root().resolve("secrets.json");
        CityState expected = city.readState();
        Files.writeString(file, Files.readString(file).replaceAll(".*simulate_tasks.*\n", ""));
        assertThat(city.readState()).isNotEqualTo(expected);

        applyInventory(TEXT);

        assertThat(city.readState()).isEqualTo(expected);
    }

    @Test
    void stagesAreOrderedAndRepeatable() {
        CityState initial = city.readState();
        CityState prepared = initial.rotateTokens(Stage.PREPARE, "a"::equals);
        CityState activated = prepared.rotateTokens(Stage.ACTIVATE, "a"::equals);

        assertThat(prepared.rotateTokens(Stage.PREPARE, "a"::equals)).isEqualTo(prepared);
        assertThat(activated.rotateTokens(Stage.ACTIVATE, "a"::equals)).isEqualTo(activated);
        assertThat(activated.getTokens("b")).isEqualTo(initial.getTokens("b"));
        assertThat(activated.listPendingStages()).containsExactly("tokens finish --site a");
        assertThatThrownBy(() -> initial.rotateAuthority(Stage.ACTIVATE)).hasMessageContaining("prepare must come");
        assertThatThrownBy(() -> prepared.rotateTokens(Stage.FINISH, "a"::equals))
                .hasMessageContaining("activate must come");
    }

    @Test
    void siteAddedAfterPrepareJoinsTheTokenRotation() throws IOException {
        city.replaceState(city.readState(), city.readState().rotateTokens(Stage.PREPARE, _ -> true));

        addSite();

        CityState activated = city.readState().rotateTokens(Stage.ACTIVATE, _ -> true);
        assertThat(activated.listPendingStages()).containsExactly("tokens finish");
    }

    @Test
    void tokenActivationIsRepeatableAfterASiteWasAdded() throws IOException {
        for (Stage stage : List.of(Stage.PREPARE, Stage.ACTIVATE)) {
            city.replaceState(city.readState(), city.readState().rotateTokens(stage, _ -> true));
        }

        addSite();

        assertThat(city.readState().rotateTokens(Stage.ACTIVATE, _ -> true)).isEqualTo(city.readState());
        assertThat(city.readState().listPendingStages()).containsExactly("tokens finish");
    }

    @Test
    void refusedTokenStageNamesItsSite() throws IOException {
        city.replaceState(city.readState(), city.readState().rotateTokens(Stage.PREPARE, "a"::equals));

        addSite();

        assertThat(city.readState().listPendingStages()).containsExactly("tokens activate --site a");
        assertThatThrownBy(() -> city.readState().rotateTokens(Stage.ACTIVATE, _ -> true))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("site b", "prepare must come", "--site");
    }

    private void addSite() throws IOException {
        applyInventory(TEXT.replace("sites:\n", """
                sites:
                  - id: c
                    uplink_mbps: 100
                    machines: [{index: 0, host: c0.test, accelerator_slots: 4, memory_mib: 64}]
                """));
    }

    private void assertPrivateTo(String secret, String... expectedFiles) throws IOException {
        // A key's first lines are the same in all keys, and JSON escapes its line breaks.
        List<String> lines = secret.lines().toList();
        String sample = lines.get(Math.min(2, lines.size() - 1));
        assertThat(readFiles().entrySet())
                .filteredOn(file -> file.getValue().contains(sample))
                .map(Map.Entry::getKey)
                .containsExactlyInAnyOrder(expectedFiles);
        for (String file : expectedFiles) {
            assertThat(PosixFilePermissions.toString(
                            Files.getPosixFilePermissions(city.root().resolve(file))))
                    .isEqualTo("rw-------");
        }
    }

    private InventoryChange applyInventory(String text, String... replaced) throws IOException {
        return city.applyInventory(
                Inventory.read(Files.writeString(directory.resolve("city.yaml"), text)), Set.of(replaced), Set.of());
    }

    /** A revocation needs it, since no machine runs. */
    private InventoryChange forceInventory(String text, String... replaced) throws IOException {
        return city.applyInventory(
                Inventory.read(Files.writeString(directory.resolve("city.yaml"), text)),
                Set.of(replaced),
                Set.of(CityDirectory.Option.FORCE));
    }

    private DirectoryFile readDirectory() {
        return readDirectory("a.0");
    }

    private DirectoryFile readDirectory(String machine) {
        return DirectoryFile.read(city.root().resolve("machines", machine, "directory.json"));
    }

    private static String addMachine(String text, String site, int index) {
        String entry = "{index: %d, host: %s%1$d.test, accelerator_slots: 4, memory_mib: 64}".formatted(index, site);
        return site.equals("a")
                ? text.replace("machines:\n", "machines:\n      - " + entry + "\n")
                : text.replace("machines: [", "machines: [" + entry + ", ");
    }

    private Map<String, String> readFiles() throws IOException {
        Map<String, String> contents = new TreeMap<>();
        for (Path file : FileTrees.listTree(city.root())) {
            if (Files.isRegularFile(file)) {
                contents.put(city.root().relativize(file).toString(), Files.readString(file));
            }
        }
        return contents;
    }
}
