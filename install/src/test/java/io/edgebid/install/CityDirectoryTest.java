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
        assertPrivateTo(TokenFile.computeDigest(token), "machines/b.0/tokens.json");
        for (Inventory.Member member : state.inventory().listMembers()) {
            assertPrivateTo(
                    state.getCredential(member).privateKey(),
                    "secrets.json",
                    "machines/" + member.getName() + "/private-key.pem");
        }
    }

    @Test
    void removalKeepsOtherIndexesAndRevokesTheCertificatePermanently() throws IOException {
        applyInventory(TEXT.replaceAll(".*a1.test.*\n", ""));
        assertThat(readDirectory().toDirectory().getSite("a").listNodes()).containsExactly(0, 2, 3);
        assertThat(city.root().resolve("machines/a.1")).doesNotExist();

        applyInventory(TEXT);
        assertThat(readDirectory().parsePeers().get(new NodeId("a", 1)).minCertificateGeneration())
                .isEqualTo(1);
    }

    @Test
    void refusedChangesChangeNoFile() throws IOException {
        assertThatThrownBy(() -> applyInventory(TEXT.replace("id: b", "id: c")))
                .hasMessageContaining("no longer has site b");
        city.applyInventory(Inventory.read(directory.resolve("city.yaml")), Set.of(), true);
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

    private void applyInventory(String text, String... replaced) throws IOException {
        city.applyInventory(
                Inventory.read(Files.writeString(directory.resolve("city.yaml"), text)), Set.of(replaced), false);
    }

    private DirectoryFile readDirectory() {
        return DirectoryFile.read(city.root().resolve("machines/a.0/directory.json"));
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
