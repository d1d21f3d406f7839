package io.edgebid.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.report.Report;
import io.edgebid.lab.report.Reporter;
import io.edgebid.lab.scenario.generator.GeneratorSettings;
import io.edgebid.lab.scenario.generator.ScenarioGenerator;
import io.edgebid.lab.scenario.generator.Shape;
import io.edgebid.lab.simulation.SimulatedReplay;
import io.edgebid.lab.simulation.SimulationSettings;
import org.junit.jupiter.api.Test;

/** Generated cities of a dozen sites that manage their overload by themselves. */
class PolicyScenarioTest {
    @Test
    void matchNightShedsProtectsHighPriorityAndBringsTasksHome() {
        GeneratorSettings settings = Shape.MATCH_NIGHT.createSettings();
        // A return waits for its model, and the largest loads for this long.
        settings.tailMs += 84_000;

        Report report = simulateDozenSites(settings, new ReplayTiming(/* idleS= */ 120, /* readyTimeoutS= */ 0));

        assertThat(report.violations()).isEmpty();
        assertThat(report.moves().countByCause()).containsKeys("watermark", "return");
        assertThat(report.quality().shareByPriority()).containsKey("9");
        assertThat(report.refusalGroups()).noneMatch(group -> group.priority() == 9);
        assertThat(report.moves().awayAtEndCount()).isZero();
    }

    @Test
    void makingRoomPlacesMoreThanTheCentralReference() {
        Report report = simulateDozenSites(Shape.TIGHT_LIMITS.createSettings());

        assertThat(report.violations()).isEmpty();
        assertThat(report.placedShare()).isGreaterThanOrEqualTo(1.05);
        assertThat(report.inherentLimits().notRunningAtEndCount()).isZero();
    }

    @Test
    void preloadThatAReserveRefusesStartsElsewhereAndIsReported() {
        GeneratorSettings settings = Shape.SMALL.createSettings();
        settings.reservedFraction = 0.1;

        Report report = simulateDozenSites(settings);

        assertThat(report.violations()).isEmpty();
        assertThat(report.moves().displacedPreloadCount()).isPositive();
    }

    private static Report simulateDozenSites(GeneratorSettings settings) {
        return simulateDozenSites(settings, ReplayTiming.NO_WAITS);
    }

    private static Report simulateDozenSites(GeneratorSettings settings, ReplayTiming timing) {
        settings.scaleToSiteCount(12);
        return Reporter.createReport(SimulatedReplay.simulateScenario(
                ScenarioGenerator.generateScenario(settings, 1),
                timing,
                new SimulationSettings(1, 3, NegotiationPolicy.DEFAULT),
                null));
    }
}
