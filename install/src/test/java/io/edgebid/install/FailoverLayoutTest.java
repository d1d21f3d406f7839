package io.edgebid.install;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.api.ClientConfig;
import io.edgebid.core.model.FailoverTable;
import io.edgebid.node.config.DirectoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverLayoutTest {
    private static final String TEXT = """
            version: 1
            simulate_tasks: true
            site_defaults:
              uplink_mbps: 100
              host: "{site}-{index}.test"
              machines: [{index: 0, count: 3, accelerator_slots: 4, memory_mib: 64}]
            sites:
              - {id: home, district: center, latitude: 50, longitude: 8, policy: {failover_witnesses: [a, b, c]}}
              - {id: far, district: north, latitude: 51, longitude: 8}
              - {id: a, district: north, latitude: 50.1, longitude: 8}
              - {id: b, district: east, latitude: 50, longitude: 8.3}
              - {id: c, district: south, latitude: 49.7, longitude: 8}
              - {id: d, district: center, latitude: 50, longitude: 8.01}
            """;
    private static final String WITHOUT_HOME = TEXT.replaceFirst(" *- \\{id: home.*\n", "");

    @TempDir
    Path directory;

    @Test
    void acceptsWitnessesInThreeOtherDistricts() throws IOException {
        assertThat(LayoutWarnings.listWarnings(readInventory(TEXT))).isEmpty();
    }

    @Test
    void refusesTwoWitnessesInOneDistrictAndProposesOthers() {
        assertThatThrownBy(() -> readInventory(TEXT.replace("[a, b, c]", "[a, far, c]")))
                .hasMessageContaining("three different districts")
                .hasMessageContaining("the nearest such sites are [a, b, c]");
    }

    @Test
    void warnsIfTheCityHasNoBetterChoice() throws IOException {
        assertThat(LayoutWarnings.listWarnings(readInventory(TEXT.replace("south", "east"))))
                .singleElement()
                .asString()
                .contains("stop everywhere if one district fails");
    }

    @Test
    void warnsOfAWitnessInTheOriginsDistrict() throws IOException {
        assertThat(LayoutWarnings.listWarnings(readInventory(TEXT.replace("[a, b, c]", "[a, b, d]"))))
                .singleElement()
                .asString()
                .contains("no spare witness");
    }

    @Test
    void replacesOnlyOneWitnessAtATime() throws IOException {
        applyInventory(TEXT);

        assertThatThrownBy(() -> applyInventory(TEXT.replace("[a, b, c]", "[far, b, d]")))
                .hasMessageContaining("replace one at a time");
        applyInventory(TEXT.replace("[a, b, c]", "[far, b, c]"));
    }

    @Test
    void removesAnOriginOnlyIfAnotherSiteInheritsItsTasks() throws IOException {
        applyInventory(TEXT);

        assertThatThrownBy(() -> applyInventory(WITHOUT_HOME))
                .hasMessageContaining("inherited_origins: {home: [a, b, c]}");
        applyInventory(addInheritance(WITHOUT_HOME));

        assertThat(DirectoryFile.read(directory.resolve("city").resolve(NodeFiles.DIRECTORY_FILE_NAME))
                        .toDirectory()
                        .getTables())
                .containsExactly(new FailoverTable("home", "d", List.of("a", "b", "c")));
        assertThat(ClientConfig.read(directory.resolve("city/clients/operator"))
                        .getSite("d")
                        .collectWitnessesByOrigin())
                .isEqualTo(Map.of("home", List.of("a", "b", "c")));
    }

    @Test
    void refusesToInheritFromASiteOfTheCity() {
        assertThatThrownBy(() -> readInventory(addInheritance(TEXT)))
                .hasMessageContaining("must name a site that has left the inventory");
    }

    private static String addInheritance(String text) {
        return text.replace("{id: d,", "{id: d, policy: {inherited_origins: {home: [a, b, c]}},");
    }

    private void applyInventory(String text) throws IOException {
        new CityDirectory(directory.resolve("city")).applyInventory(readInventory(text), Set.of(), Set.of());
    }

    private Inventory readInventory(String text) throws IOException {
        return Inventory.read(Files.writeString(directory.resolve("city.yaml"), text));
    }
}
