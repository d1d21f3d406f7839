package io.edgebid.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ProcessorReport;
import io.edgebid.core.proto.WorkerReport;
import io.edgebid.node.runtime.ProcessorMeter.Sample;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class SlowLeaderMonitorTest {
    private static final int SAMPLE_MILLIS = 100;

    private final SlowLeaderMonitor monitor = new SlowLeaderMonitor();
    private int elapsedMillis;

    @Test
    void selectsTheVoterThatWaitsLeast() {
        assertThat(runSamples(20, 70, node -> createReport(3 - node).build())).hasValue(2);
    }

    @Test
    void ignoresTheWaitsOfABusyLeaderThatAreShortBesideItsWork() {
        assertThat(runSamples(70, 30, _ -> createReport(0).build())).isEmpty();
    }

    @Test
    void staysIfTheFollowersWaitAboutAsLong() {
        assertThat(runSamples(20, 70, _ -> createReport(2).build())).isEmpty();
    }

    @Test
    void staysIfEachFollowerIsFasterOnlyNowAndThen() {
        assertThat(runSamples(
                        20,
                        70,
                        node -> createReport(elapsedMillis / 500 % 2 == node % 2 ? 1 : 6)
                                .build()))
                .isEmpty();
    }

    @Test
    void skipsANodeThatIsLeavingOrHasASlowDiskOrAnOlderRelease() {
        assertThat(runSamples(20, 70, _ -> createReport(0).setEvacuating(true).build()))
                .isEmpty();
        assertThat(runSamples(20, 70, _ -> createReport(0).setDiskSlow(true).build()))
                .isEmpty();
        assertThat(runSamples(20, 70, _ -> WorkerReport.getDefaultInstance())).isEmpty();
    }

    @Test
    void skipsANodeThatHasStoppedReporting() {
        monitor.recordReport(1, createReport(0).build(), 0);

        for (int index = 10; index < 100; index++) {
            assertThat(monitor.selectSuccessor(
                            createSample(1, 99), 99, List.of(1), Timing.fromMillis(index * SAMPLE_MILLIS)))
                    .isEmpty();
        }
    }

    @Test
    void waitsLongerAfterAChangeOfLeader() {
        assertThat(runSamples(20, 70, _ -> createReport(0).build())).isPresent();
        int firstMillis = elapsedMillis;

        assertThat(runSamples(20, 70, _ -> createReport(0).build())).isPresent();
        assertThat(elapsedMillis - firstMillis).isGreaterThan(3 * firstMillis);
    }

    private static WorkerReport.Builder createReport(float waitRatio) {
        return WorkerReport.newBuilder()
                .setProcessor(ProcessorReport.newBuilder().setWaitRatio(waitRatio));
    }

    private static Sample createSample(int workMillis, int waitMillis) {
        return new Sample(
                Timing.fromMillis(SAMPLE_MILLIS), Timing.fromMillis(workMillis), Timing.fromMillis(waitMillis));
    }

    /** Runs for a minute, or until there is a successor. Nodes 1 and 2 vote, and node 3 does not. */
    private OptionalInt runSamples(int workMillis, int waitMillis, IntFunction<WorkerReport> reportByNode) {
        Sample sample = createSample(workMillis, waitMillis);
        OptionalInt successor = OptionalInt.empty();
        for (int endMillis = elapsedMillis + 60_000; elapsedMillis < endMillis && successor.isEmpty(); ) {
            elapsedMillis += SAMPLE_MILLIS;
            long nowNanos = Timing.fromMillis(elapsedMillis);
            for (int node = 1; node <= 3; node++) {
                monitor.recordReport(node, reportByNode.apply(node), nowNanos);
            }
            successor = monitor.selectSuccessor(sample, sample.getWaitRatio(), List.of(0, 1, 2), nowNanos);
        }
        return successor;
    }
}
