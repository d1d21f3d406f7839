package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.edgebid.core.leader.MoveDurationListener.Measure;
import io.edgebid.core.model.Timing;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.simulation.CityFixture;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares the durations that an origin measures for its metrics with the run record. */
class MoveDurationTest {
    private static final double RTT_MS = 20;

    private record Sample(Measure measure, double durationMs) {}

    private final CityFixture city =
            CityFixture.builder().addSites("a", "b").addLink("a", "b", RTT_MS).startCity();
    private final List<Sample> samples = new ArrayList<>();

    @BeforeEach
    void collectSamples() {
        city.getLeader("a")
                .setMoveDurationListener((measure, _, durationNanos) ->
                        samples.add(new Sample(measure, Timing.toMillis(durationNanos))));
    }

    @Test
    void timesASubmissionUntilItsModelHasLoaded() {
        double startMs = city.getTimeMillis();
        city.submitTask("a", createTask("gate"));
        city.advanceMillis(8000);

        assertThat(samples).hasSize(1);
        assertDuration(
                Measure.TIME_TO_READY, city.listExecutions("gate").getFirst().readyUs() / 1e3 - startMs);
    }

    @Test
    void timesEachPartOfAnOffloadOnce() {
        submitReadyTask();
        double startMs = city.getTimeMillis();
        city.offloadTask("a", "gate");
        city.advanceMillis(8000);

        Execution source = city.listExecutions("gate").getFirst();
        Execution target = city.listExecutions("gate").getLast();
        assertThat(samples).hasSize(3);
        assertDuration(Measure.SERVICE_GAP, (target.readyUs() - source.stopUs()) / 1e3);
        assertDuration(Measure.TIME_TO_READY, target.readyUs() / 1e3 - startMs);
        assertDuration(
                Measure.SOURCE_RELEASE, city.listLedgerLines("a").getLast().timeUs() / 1e3 - startMs);
    }

    @Test
    void timesOnlyTheGapOfARecall() {
        submitReadyTask();
        city.offloadTask("a", "gate");
        city.advanceMillis(8000);
        samples.clear();

        city.recallTask("a", "gate");
        city.advanceMillis(8000);

        assertThat(samples).extracting(Sample::measure).containsExactly(Measure.SERVICE_GAP);
    }

    private void submitReadyTask() {
        city.submitTask("a", createTask("gate"));
        city.advanceMillis(8000);
        samples.clear();
    }

    /** The origin hears of each step one way later, and its clock may be 1% off. */
    private void assertDuration(Measure measure, double expectedMs) {
        assertThat(samples)
                .filteredOn(sample -> sample.measure() == measure)
                .singleElement()
                .satisfies(sample ->
                        assertThat(sample.durationMs()).isCloseTo(expectedMs, within(RTT_MS + expectedMs / 100)));
    }
}
