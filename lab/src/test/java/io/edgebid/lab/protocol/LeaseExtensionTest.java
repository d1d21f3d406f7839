package io.edgebid.lab.protocol;

import static io.edgebid.lab.protocol.AbstractProtocolTest.createSiteWithOneWorker;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientReply;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An extension keeps a worker's lease without an exchange of reports and commands, and that must run no task twice. */
class LeaseExtensionTest extends AbstractRepairTest {
    private static final int WORKER_INDEX = 3;

    /** The bystander makes the worker ask for extensions. */
    @BeforeEach
    void startCityWithBystander() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 2))
                .addSites(HOST)
                .addSite(WITNESS, 3, 0)
                .startCity();
        city.submitPinnedTask(ORIGIN, createTask("bystander"), WORKER_INDEX);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lateStartRunsNoTaskThatHasMoved(boolean deliversExtensions) {
        FrameCapture lateStart = city.interceptFrames(
                isTo(ORIGIN).and(sent -> sent.frame().getWorkerCommand().getStartsCount() > 0));
        CompletableFuture<ClientReply> submission = city.startSubmit(ORIGIN, createTask(TASK));
        lateStart.awaitFrame();
        lateStart.stopCapture();
        assertThat(city.awaitAnswer(submission).getSite()).isEqualTo(ORIGIN);
        city.advanceMillis(2000);
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(4000);
        assertExecutionsInTurn(ORIGIN, HOST);

        city.interceptFrames(isTo(ORIGIN)
                .and(sent -> sent.frame().hasWorkerCommand()
                        || (!deliversExtensions && sent.frame().hasExtension())));
        city.advanceMillis(3500);
        lateStart.deliverFrames();
        city.advanceMillis(500);

        assertExecutionsInTurn(ORIGIN, HOST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void forcedRecoveryEndsTheForgottenExecutionOfAWorkerWhoseReportsAreLost(boolean deliversExtensions) {
        submitToHost();
        city.getNode(ORIGIN, 2).cutPower();
        FrameCapture replication = city.interceptFrames(isFrom(ORIGIN)
                .and(sent ->
                        sent.receiver().index() == WORKER_INDEX && sent.frame().hasReplication()));
        city.recallTask(ORIGIN, TASK);
        city.advanceMillis(1000);
        assertExecutionsInTurn(HOST, ORIGIN);
        city.getNode(ORIGIN, 2).restart(DiskState.INTACT);
        List.of(0, 1).forEach(index -> city.getNode(ORIGIN, index).cutPower());
        replication.stopCapture();
        city.interceptFrames(isFrom(ORIGIN)
                .and(sent -> sent.sender().index() == WORKER_INDEX)
                .and(sent -> sent.frame().hasWorkerReport()
                        || (!deliversExtensions && sent.frame().hasExtensionRequest())));
        city.advanceMillis(100);

        city.getNode(ORIGIN, 2).forceRecovery(_ -> {});
        city.advanceMillis(20_000);

        assertExecutionsInTurn(HOST, ORIGIN, HOST);
    }
}
