package io.edgebid.install;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.api.json.Json;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.node.config.DirectoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InventoryTest {
    static final String TEXT = """
            version: 1
            policy: {hosting_fraction: 0.5}
            sites:
              - id: a
                uplink_mbps: 100
                machines:
                  - index: 0
                    accelerator_slots: 8
                    host: a0.test
                    memory_mib: 64
                  - {index: 1, host: a1.test, accelerator_slots: 4, memory_mib: 64}
                  - {index: 2, host: a2.test, accelerator_slots: 4, memory_mib: 64}
                  - {index: 3, host: "2001:db8::3", accelerator_slots: 4, memory_mib: 64}
              - id: b
                uplink_mbps: 200
                policy: {low_watermark: 0.6}
                machines: [{index: 0, host: 192.0.2.1, accelerator_slots: 4, memory_mib: 64}]
            simulate_tasks: true
            """;

    static final String TYPED_TEXT = """
            version: 1
            simulate_tasks: true
            machine_types:
              small: {accelerator_slots: 4, memory_mib: 64}
              shared: {devices: [{id: "0", slots: 8}, {id: MIG-5c89, slots: 2}], memory_mib: 128}
            site_defaults:
              uplink_mbps: 100
              machine_type: small
              host: "{site}-{index}.test"
              machines: [{index: 0, count: 3}]
            sites:
              - id: a
              - {id: b, machine_type: shared, uplink_mbps: 200}
              - id: c
                host: "10.0.0.{index}"
                machines:
                  - {index: 10, count: 2, type: shared, memory_mib: 32}
                  - {index: 3, host: c3.test, type: shared, accelerator_slots: 1}
            """;

    @TempDir
    Path directory;

    @Test
    void readsTheSameCityHoweverItIsSaved() throws IOException {
        Inventory expected = readInventory("clean.yaml", TEXT);
        String edited = "\uFEFF"
                + TEXT.replace("\n", "\r\n\r\n").replace(": 8", ": 8.0").replace("a1.test", "A1.Test");

        assertThat(readInventory("edited.YML", edited)).isEqualTo(expected);
        assertThat(readInventory("city.json", Json.toText(expected))).isEqualTo(expected);
    }

    @Test
    void limitsOnOriginsMustNameSitesOfTheCity() throws IOException {
        String limited = TEXT.replace("low_watermark: 0.6", "served_origins: [a], origin_fractions: {\"*\": 0.2}");
        Inventory inventory = readInventory("limited.yaml", limited);

        assertThat(inventory.sites().get(1).resolvePolicy(inventory.policy()).resolveOriginFractions())
                .isEqualTo(Map.of("*", 0.0, "a", 0.2));
        assertThatThrownBy(() -> readInventory("origin.yaml", limited.replace("[a]", "[c]")))
                .hasMessageContaining("got \"c\"");
        assertThatThrownBy(() -> readInventory("fraction.yaml", limited.replace("\"*\"", "d")))
                .hasMessageContaining("got \"d\"");
    }

    @Test
    void mergesThePoliciesOfSiteAndCityWithTheDefaultWatermark() throws IOException {
        Inventory inventory = readInventory("city.yaml", TEXT);

        assertThat(inventory.sites().get(1).resolvePolicy(inventory.policy()))
                .extracting(SitePolicy::highWatermark, SitePolicy::lowWatermark, SitePolicy::hostingFraction)
                .containsExactly(0.9, 0.6, 0.5);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            version: 1   | version: 2          | 1  | version must be 1
            mbps: 100    | mbps: -1            | 5  | uplink_mbps must be from 0
            slots: 8     | slots: 010          | 8  | no leading zero
            slots: 8     | slots: 8.5          | 8  | whole number
            mib: 64      | mib: 8.000          | 10 | write 8 or 8000
            mib: 64      | mib: 8,000          | 10 | must be a whole number, got "8,000"
            mib: 64      | mib: 8.000.000      | 10 | must be a whole number
            mib: 64}     | mib: 8,000}         | 11 | 000: unknown key
            id: b        | id: 12              | 14 | so quote it: "12"
            id: b        | id: 007             | 14 | quote it if it is text
            id: b        | id: 1e3             | 14 | so quote it: "1e3"
            slots: 8     | slots: 8: 9         | 8  | invalid YAML
            a0.test      | *other              | 9  | aliases are not supported
            a0.test      | a0.test:7401        | 9  | with no port
            a0.test      | 0.0.0.0             | 9  | other machines can reach
            index: 1,    | index: 1, gpu: 1,   | 11 | unknown key
            index: 1,    | index: 1, index: 1, | 11 | Duplicate
            index: 2     | index: 1            | 12 | machine a/1 is already used
            a2.test      | a1.test             | 12 | port 7401 of a1.test is already used
            id: b        | id: A               | 14 | site id a is already used
            index: 1,    | index: 1, rack: "", | 11 | rack must have 1 to 64 characters
            index: 1,    | index: 1, rack: 7,  | 11 | so quote it: "7"
            id: b        | id: ../b            | 14 | id must be
            policy: {low_watermark: 0.6} | process_executor: {models: {m: {command: [x]}}} | 18 | must not be true, since machine b.0 has a process_executor
            simulate_tasks: true | 'process_executor: {models: {m: {command: ["{slot}"]}}}' | 18 | {slot}
            policy: {low_watermark: 0.6} | 'process_executor: {models: {m: {command: ["{hostname}"]}}}' | 16 | {hostname}
            simulate_tasks: true | ''                    | 7  | machine a.0 has no process_executor
            simulate_tasks: true | simulate_tasks: false | 7  | set simulate_tasks: true
            simulate_tasks: true | 'process_executor:'   | 7  | machine a.0 has no process_executor
            simulate_tasks: true | 'process_executor: {}' | 18 | the number of models must be from 1 to 256, got 0
            simulate_tasks: true | 'process_executor: {models: {m: {command: [x], heartbeat_timeout_s: }}}' | 18 | heartbeat_timeout_s: has no value
            simulate_tasks: true | 'process_executor: {models: {m: {command: [x], server: }}}' | 18 | server: has no value
            simulate_tasks: true | 'process_executor: {models: {m: {command: [x], server: {max_tasks: 0, weights_mib: 1}}}}' | 18 | max_tasks must be from 1 to 500
            simulate_tasks: true | 'process_executor: {models: {m: {command: [x], server: {max_tasks: 1}}}}' | 18 | weights_mib: required key is missing
            simulate_tasks: true | 'process_executor: {models: {m: {command: ["{slots}"], server: {max_tasks: 1, weights_mib: 1}}}}' | 18 | a server has no {slots}
            simulate_tasks: true | 'process_executor: {models: {"*": {command: [x], server: {max_tasks: 1, weights_mib: 1}}}}' | 18 | the model * cannot have a server
            low_watermark: 0.6 | 'served_origins: ' | 16 | served_origins: has no value
            mark: 0.6    | mark: 0.95          | 16 | low_watermark must be from 0 to 0.9
            """)
    void namesFileLineAndCause(String original, String replacement, int expectedLine, String expectedCause) {
        assertThatThrownBy(() -> readInventory("city.yaml", TEXT.replace(original, replacement)))
                .hasMessageContainingAll("city.yaml, line " + expectedLine + ": ", expectedCause);
    }

    @Test
    void racksReachTheDirectoryOfEachNode() throws IOException {
        Inventory inventory = readInventory(
                "city.yaml",
                TEXT.replace("index: 1,", "index: 1, rack: East,").replace("index: 3,", "index: 3, rack: \"east \","));
        Path city = directory.resolve("city");
        new CityDirectory(city).applyInventory(inventory, Set.of(), Set.of());

        Site site = DirectoryFile.read(city.resolve("machines/b.0/directory.json"))
                .toDirectory()
                .getSite("a");

        assertThat(site.listNodes())
                .map(site::getFailureDomain)
                .containsExactly("machine 0", "rack east", "machine 2", "rack east");
    }

    @Test
    void warnsOfASiteThatOneMachineOrRackCanStop() throws IOException {
        String twoRacks = TEXT.replace("- index: 0", "- index: 0\n        rack: x")
                .replace("index: 1,", "index: 1, rack: x,")
                .replace("index: 2,", "index: 2, rack: y,");

        assertThat(LayoutWarnings.listWarnings(readInventory("three.yaml", twoRacks)))
                .singleElement()
                .asString()
                .startsWith("site b has fewer than 3 machines");
        assertThat(LayoutWarnings.listWarnings(
                        readInventory("two.yaml", twoRacks.replace("index: 3,", "index: 3, rack: y,"))))
                .first()
                .asString()
                .startsWith("site a stops if one rack fails");
    }

    @Test
    void machinesInheritFromTheirTypeTheirSiteAndTheDefaults() throws IOException {
        Inventory inventory = readInventory("city.yaml", TYPED_TEXT.replace("type: small", "type: Small"));

        assertThat(inventory.listMembers())
                .map(member -> "%s %s %d %d %d %d"
                        .formatted(
                                member.getName(),
                                member.machine().host(),
                                member.site().uplinkMbps(),
                                member.machine().capacity().acceleratorSlots(),
                                member.machine().capacity().listDevices().size(),
                                member.machine().capacity().memoryMib()))
                .containsExactly(
                        "a.0 a-0.test 100 4 0 64",
                        "a.1 a-1.test 100 4 0 64",
                        "a.2 a-2.test 100 4 0 64",
                        "b.0 b-0.test 200 10 2 128",
                        "b.1 b-1.test 200 10 2 128",
                        "b.2 b-2.test 200 10 2 128",
                        "c.3 c3.test 100 1 0 128",
                        "c.10 10.0.0.10 100 10 2 32",
                        "c.11 10.0.0.11 100 10 2 32");
        assertThat(readInventory("stored.json", Json.toText(inventory))).isEqualTo(inventory);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            machine_type: small  | machine_type: smal   | 8  | must be one of the machine_types [small, shared], got "smal"
            machine_type: shared | machine_type: large  | 13 | got "large"
            2, type: shared      | 2, type: large       | 17 | got "large"
            machine_type: small  | ''                   | 10 | accelerator_slots: required key is missing
            , memory_mib: 64     | ''                   | 10 | memory_mib: required key is missing
            uplink_mbps: 100     | ''                   | 12 | uplink_mbps: required key is missing
            {site}-{index}       | {name}-{index}       | 9  | only the placeholders {site} and {index}
            {site}-{index}       | {index}              | 10 | port 7401 of 0.test is already used
            0.{index}            | 0.1                  | 17 | host must have {index}, since count is 2
            count: 3             | count: 0             | 10 | count must be from 1
            index: 10            | index: 999           | 17 | count must be from 1 to 1
            index: 3             | index: 11            | 18 | machine c/11 is already used
            id: "0"              | id: 0                | 5  | so quote it: "0"
            id: "0"              | id: "0,1"            | 5  | id must have 1 to 64
            id: "0"              | id: mig-5C89         | 5  | duplicate id MIG-5c89
            slots: 2             | slots: 0             | 5  | slots must be from 1 to 1024
            mib: 128             | mib: 128, accelerator_slots: 9 | 5 | accelerator_slots must be 10
            mib: 128             | 'mib: 128, process_executor: {models: {m: {command: ["{gpu}"]}}}' | 5 | {gpu}
            """)
    void namesTheLineOfAnErrorInTypesAndDefaults(
            String original, String replacement, int expectedLine, String expectedCause) {
        assertThatThrownBy(() -> readInventory("city.yaml", TYPED_TEXT.replace(original, replacement)))
                .hasMessageContainingAll("city.yaml, line " + expectedLine + ": ", expectedCause);
    }

    @Test
    void refusesTooManyMachinesBeforeItExpandsThem() {
        String sites =
                IntStream.range(0, 9000).mapToObj("  - id: s%d\n"::formatted).collect(Collectors.joining());

        assertThatThrownBy(() -> readInventory("city.yaml", TYPED_TEXT.replace("count: 3", "count: 1000") + sites))
                .hasMessageContaining("the number of machines must be from 0 to 100000");
    }

    @Test
    void requiresAnExecutorForEveryMachine() {
        String executor = "process_executor: {models: {m: {command: [x]}}}";
        String text = TEXT.replace("simulate_tasks: true", "")
                .replace("policy: {low_watermark: 0.6}", executor)
                .replace("host: a0.test", "host: a0.test\n        " + executor);

        assertThatThrownBy(() -> readInventory("city.yaml", text))
                .hasMessageContaining("line 12: sites[0].machines[1]: machine a.1 has no process_executor");
    }

    @Test
    void rejectsTwoSpellingsOfOneDistrict() {
        String text =
                TEXT.replace("id: a", "id: a\n    district: docks").replace("id: b", "id: b\n    district: Docks");

        assertThatThrownBy(() -> readInventory("city.yaml", text))
                .hasMessageContaining("line 16: sites[1].district: \"Docks\" differs from \"docks\"");
    }

    private Inventory readInventory(String name, String text) throws IOException {
        return Inventory.read(Files.writeString(directory.resolve(name), text));
    }
}
