package io.edgebid.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.WorkerReport;
import io.edgebid.node.platform.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowLeaderMonitorTest implements EventLoop {
    private static final WorkerReport FIT_REPORT =
            WorkerReport.newBuilder().setProcessorAvailable(true).build();

    private final List<Integer> successors = new ArrayList<>();
    private final SlowLeaderMonitor monitor = new SlowLeaderMonitor(this, () -> true, successors::add);
    private Runnable timer;
    private long dueNanos;
    private long nowNanos;
    private long processorNanos;

    @Test
    void offersLeadershipIfItWaitsForAProcessor() {
        runSamples(FIT_REPORT, 60, 20);

        assertThat(successors).containsOnly(1);
        assertThat(monitor.isProcessorAvailable()).isFalse();
    }

    @Test
    void ignoresLatenessThatItsOwnWorkExplains() {
        runSamples(FIT_REPORT, 60, 190);

        assertThat(successors).isEmpty();
        assertThat(monitor.isProcessorAvailable()).isTrue();
    }

    @Test
    void skipsANodeThatIsLeavingOrHasASlowDisk() {
        runSamples(FIT_REPORT.toBuilder().setEvacuating(true).build(), 60, 0);
        runSamples(FIT_REPORT.toBuilder().setDiskSlow(true).build(), 60, 0);

        assertThat(successors).isEmpty();
    }

    @Test
    void skipsANodeWhoseReportPrecedesTheStalls() {
        runSamples(FIT_REPORT, 0, 0);

        monitor.recordReport(1, FIT_REPORT);
        for (int count = 0; count < 8; count++) {
            nowNanos = dueNanos + Timing.fromMillis(20);
            timer.run();
        }

        assertThat(successors).isEmpty();
    }

    @Test
    void delaysItsOfferIfTheStallsBeganWithItsLeadership() {
        monitor.recordLeadership();

        runSamples(FIT_REPORT, 60, 20);
        assertThat(successors).isEmpty();

        for (int count = 0; count < 8; count++) {
            runSamples(FIT_REPORT, 60, 20);
        }
        assertThat(successors).containsOnly(1);
    }

    private void runSamples(WorkerReport report, int latenessMs, int workMs) {
        monitor.startSampling();
        for (int count = 0; count < 20; count++) {
            monitor.recordReport(1, report);
            nowNanos = dueNanos + Timing.fromMillis(latenessMs);
            processorNanos += Timing.fromMillis(workMs);
            timer.run();
        }
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long getProcessorNanos() {
        return processorNanos;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        dueNanos = nowNanos + delayNanos;
        timer = task;
    }
}
