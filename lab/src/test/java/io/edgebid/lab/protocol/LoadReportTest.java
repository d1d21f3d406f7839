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

class LoadReportTest {
    @Test
    void originReusesTheCapacityThatItsCompletedTasksFree() {
        GeneratorSettings settings = Shape.SINGLE_ORIGIN.createSettings();
        settings.siteCount = 30;
        settings.minMachineCount = 3;
        settings.maxMachineCount = 3;
        settings.areaScale = 0.05;
        settings.requestCount = 600;
        settings.burstMs = 3_000;
        settings.taskDurationS = 0.3;
        settings.demandRatio = 0.6;

        Report report = Reporter.createReport(SimulatedReplay.simulateScenario(
                ScenarioGenerator.generateScenario(settings, 1),
                // A task that had to load its model would keep its capacity far longer than it runs.
                new ReplayTiming(/* idleS= */ 120, /* readyTimeoutS= */ 0),
                new SimulationSettings(1, 3, NegotiationPolicy.DEFAULT),
                null));

        assertThat(report.violations()).isEmpty();
        assertThat(report.placedShare()).isGreaterThan(0.98);
    }
}
