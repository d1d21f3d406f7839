package io.edgebid.lab.scenario.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.lab.emulation.LinkModel;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ScenarioGeneratorTest {
    private final GeneratorSettings settings = Shape.SMALL.createSettings();

    @Test
    void writesEveryOpAndReadsItBack(@TempDir Path directory) {
        settings.faults = GeneratorSettings.Faults.SITE;
        settings.shedFraction = 0.3;
        settings.cancelFraction = 0.1;
        Scenario scenario = ScenarioGenerator.generateScenario(settings, 1);

        scenario.write(directory, true);

        assertThat(Scenario.read(directory)).isEqualTo(scenario);
        assertThat(scenario.timedEvents().stream().map(Object::getClass).distinct())
                .hasSize(12);
        assertThatThrownBy(() -> scenario.write(directory, false)).hasMessageContaining("already exists");
    }

    @ParameterizedTest
    @EnumSource
    void dependsOnlyOnSettingsAndSeed(Shape shape) {
        GeneratorSettings scaled = shape.createSettings();
        scaled.scaleToSiteCount(6);
        Scenario scenario = ScenarioGenerator.generateScenario(scaled, 1);
        assertThat(scenario)
                .isEqualTo(ScenarioGenerator.generateScenario(scaled, 1))
                .isNotEqualTo(ScenarioGenerator.generateScenario(scaled, 2));
        assertThat(scenario.timedEvents()).hasSize(scaled.requestCount + scaled.tailMs / 1000);
    }

    @Test
    void sendsSubmissionsAndOffloadsToDifferentOriginsIfSplit() {
        List<WorkloadEvent> events = ScenarioGenerator.generateScenario(Shape.SURGE.createSettings(), 1)
                .timedEvents();

        assertThat(events.stream()
                        .map(event -> event.getClass().getSimpleName() + " " + ((WorkloadEvent.Request) event).site())
                        .distinct())
                .containsExactlyInAnyOrder("Submit site-000", "Offload site-001", "Offload site-002");
    }

    @ParameterizedTest
    @EnumSource
    void connectsEverySite(GeneratorSettings.Topology topology) {
        settings.topology = topology;
        settings.siteCount = 50;
        City city = ScenarioGenerator.generateScenario(settings, 1).city();
        LinkModel links = city.createLinkModel();
        assertThat(city.sites()).allMatch(site -> links.findRoute("site-000", site.id()) != null);
    }

    @ParameterizedTest
    @CsvSource({"SLOTS, 0.5", "SLOTS, 2", "MEMORY, 1", "UPLINK, 1"})
    void meetsDemandRatioInScarceResource(GeneratorSettings.ScarceResource resource, double demandRatio) {
        settings.siteCount = 30;
        settings.requestCount = 400;
        settings.offloadFraction = 0;
        settings.scarceResource = resource;
        settings.demandRatio = demandRatio;
        Scenario scenario = ScenarioGenerator.generateScenario(settings, 1);

        double capacity = scenario.city().toDirectory(3).getSites().stream()
                .mapToDouble(site -> resource.getAmount(site.sumCapacity()))
                .sum();
        double preload = scenario.preload().stream()
                .mapToDouble(task -> resource.getAmount(task.event().getResources()))
                .sum();
        double demand = scenario.timedEvents().stream()
                .mapToDouble(event -> resource.getAmount(((Submit) event).getResources()))
                .sum();
        assertThat(demand / (capacity - preload)).isBetween(0.85 * demandRatio, 1.15 * demandRatio);
    }

    @Test
    void drawsFiftyModelsOfUnevenPopularity() {
        GeneratorSettings manyModels = Shape.MANY_MODELS.createSettings();
        Map<String, Long> countsByModel = ScenarioGenerator.generateScenario(manyModels, 1).preload().stream()
                .collect(Collectors.groupingBy(task -> task.event().model(), Collectors.counting()));

        assertThat(countsByModel).hasSize(50);
        assertThat(countsByModel.get("detector-s-1"))
                .isGreaterThan(100 * countsByModel.getOrDefault("chat-32b-10", 0L));
    }

    @Test
    void givesMetroSitesHardwareAndTasksStates(@TempDir Path directory) {
        GeneratorSettings metro = Shape.METRO_SMALL.createSettings();
        metro.faults = GeneratorSettings.Faults.POWER;
        metro.mixedMachines = true;
        Scenario scenario = ScenarioGenerator.generateScenario(metro, 1);
        scenario.write(directory, true);

        assertThat(Scenario.read(directory)).isEqualTo(scenario);
        assertThat(scenario.city().sites())
                .anyMatch(site -> site.disk() != null)
                .allSatisfy(site -> {
                    int machineCount = site.listGroupsByMachine().size();
                    assertThat(machineCount).isBetween(6, 12);
                    assertThat(List.of("rack-0", "rack-1", "rack-2"))
                            .allSatisfy(rack -> assertThat(site.listRackMachines(rack))
                                    .hasSizeBetween(machineCount / 3, Math.ceilDiv(machineCount, 3)));
                    assertThat(site.bandwidthMbps()).isEqualTo(site.uplinkMbps() / 4.0);
                });
        assertThat(scenario.listEvents())
                .filteredOn(Submit.class::isInstance)
                .map(Submit.class::cast)
                .allMatch(task -> task.getStateBytes() > 0)
                .anyMatch(task -> task.getStateBytes() > 1 << 20 && task.atMs() != null)
                .anyMatch(task -> task.getContextTokens() > 8_000);
        assertThat(scenario.timedEvents())
                .hasAtLeastOneElementOfType(WorkloadEvent.SlowDisk.class)
                .hasAtLeastOneElementOfType(WorkloadEvent.SlowProcessor.class)
                .anyMatch(event -> event instanceof WorkloadEvent.Kill kill && kill.rack() != null);
    }

    @Test
    void ordersArrivals() {
        settings.offloadFraction = 0;
        settings.arrival = GeneratorSettings.Arrival.LOOSE_FIRST;
        assertThat(ScenarioGenerator.generateScenario(settings, 1).timedEvents())
                .extracting(event -> ((Submit) event).latencyLimitMs())
                .startsWith(150.0)
                .endsWith(20.0)
                .isSortedAccordingTo(Comparator.reverseOrder());
    }

    @Test
    void rejectsMoreOriginsThanSites() {
        settings.originCount = 7;
        assertThatThrownBy(() -> ScenarioGenerator.generateScenario(settings, 1))
                .hasMessage("origin count must be from 1 to 6, got 7");
    }
}
