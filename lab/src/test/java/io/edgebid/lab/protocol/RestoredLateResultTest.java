package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A host is restored from a backup with a late result, whose loss its origin has reported since. */
class RestoredLateResultTest extends AbstractCheckpointTest {
    @Test
    void hostAcceptsTheAcknowledgementWhileItReconciles() throws IOException {
        backUpHostWithALateResult();
        FrameCapture results = city.recordFrames(isFrom(HOST)
                .and(hasMessage(message ->
                        message.hasStatus() && message.getStatus().getAttempt().getId() == 0)));

        restoreHost();

        assertThat(results.listFrames()).hasSizeBetween(1, 2);
    }

    @Test
    void originDoesNotReportTheLossAgain() throws IOException {
        backUpHostWithALateResult();
        long lossCount = countLossEvents();
        SimulatedNode leader = city.getLeader(ORIGIN);
        leader.restart(DiskState.INTACT);
        city.advanceMillis(3000);

        restoreHost();

        assertThat(countLossEvents()).isEqualTo(lossCount);
    }

    @Test
    void originReportsTheLossOfALaterExecution() {
        backUpHostWithALateResult();
        long lossCount = countLossEvents();
        assertThat(city.offloadTask(ORIGIN, TASK).getSite()).isEqualTo(HOST);
        city.advanceMillis(6000);
        SimulatedNode worker = stopIsolatedWorker();

        city.healCuts();
        worker.restart(DiskState.INTACT);
        city.advanceMillis(5000);

        assertThat(countLossEvents()).isEqualTo(lossCount + 1);
    }

    private SimulatedNode stopIsolatedWorker() {
        SimulatedNode worker = city.getNode(HOST, WORKER);
        city.isolateNode(worker);
        worker.shutDown(0);
        city.advanceMillis(1500);
        worker.kill();
        city.advanceMillis(30_000);
        return worker;
    }

    private void backUpHostWithALateResult() {
        stateSize = 100;
        startCity(CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSite(createSiteWithOneWorker(HOST, 1)));
        submitTaskToHost();
        city.advanceMillis(6000);
        SimulatedNode worker = stopIsolatedWorker();

        FrameCapture releases = city.interceptFrames(isFrom(ORIGIN).and(hasMessage(SiteMessage::hasRelease)));
        city.healCuts();
        worker.restart(DiskState.INTACT);
        city.runUntil(() -> !releases.listFrames().isEmpty(), 5000);
        city.advanceMillis(200);
        city.getNode(HOST, 0).backUpDisk();
        releases.stopCapture();
        city.advanceMillis(30_000);
        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    private void restoreHost() throws IOException {
        city.listNodes(HOST).forEach(SimulatedNode::cutPower);
        city.getNode(HOST, 0).restoreBackup();
        city.listNodes(HOST).stream().skip(1).forEach(node -> node.restart(DiskState.EMPTY));
        city.advanceMillis(15_000);
    }

    private long countLossEvents() {
        return listEventKinds(TASK).stream()
                .filter(EventKind.EVENT_KIND_CHECKPOINT_DROPPED::equals)
                .count();
    }
}
