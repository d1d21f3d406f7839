package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.WorkerReport;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.Transmission;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker with many tasks lists only their changes, for as long as its leader agrees with its digest. */
class HeartbeatDigestTest extends AbstractProtocolTest {
    private static final int TASK_COUNT = 200;
    private static final int MACHINE = 3;

    private final List<String> taskIds = createIds(TASK, TASK_COUNT);

    @BeforeEach
    void startCity() {
        city = CityFixture.builder().addSite(ORIGIN, 4, TASK_COUNT).startCity();
    }

    @Test
    void heartbeatsOmitUnchangedTasksWhichStayReady() {
        startTasks();
        awaitReadyTasks();
        var reports = city.recordFrames(HeartbeatDigestTest::isReport);

        city.advanceMillis(3000);

        assertThat(listReports(reports)).hasSize(6).allMatch(report -> report.getExecutionsCount() < TASK_COUNT / 10);
        assertThat(taskIds).allMatch(id -> city.getTask(ORIGIN, id).getReady());
    }

    @Test
    void lostChangesAreListedAgain() {
        startTasks();
        var lost = city.interceptFrames(sent -> isReport(sent)
                && sent.frame().getWorkerReport().getExecutionsList().stream()
                                .filter(status -> status.getRevision() > 0)
                                .count()
                        > TASK_COUNT / 10);
        city.runUntil(() -> listReports(lost).stream().anyMatch(WorkerReport::getHeartbeat), 3000);
        lost.stopCapture();

        city.advanceMillis(1200);

        assertThat(taskIds).allMatch(id -> city.getTask(ORIGIN, id).getReady());
    }

    @Test
    void newLeaderGetsEveryStatusInItsFirstReport() {
        startTasks();
        awaitReadyTasks();
        city.getLeader(ORIGIN).cutPower();
        var reports = city.recordFrames(sent ->
                isReport(sent) && city.getNode(ORIGIN, sent.receiver().index()).isRunning());

        assertThat(reports.awaitFrame().frame().getWorkerReport().getExecutionsCount())
                .isEqualTo(TASK_COUNT);
    }

    @Test
    void everyRunningTimeIsReportedWhenItIsDueToBeStored() {
        startTasks();
        awaitReadyTasks();
        var reports = city.recordFrames(HeartbeatDigestTest::isReport);

        city.advanceMillis(7000);

        assertThat(listReports(reports).stream()
                        .flatMap(report -> report.getExecutionsList().stream())
                        .filter(status -> status.getCheckpoint().getElapsedMs() >= 7000
                                && status.getCheckpoint().getElapsedMs() <= 7500)
                        .map(ExecutionStatus::getExecutionId)
                        .distinct())
                .hasSize(TASK_COUNT);
    }

    @Test
    void tasksAreReadyAgainOnceTheirWorkerIsHeard() {
        startTasks();
        awaitReadyTasks();
        var lost = city.interceptFrames(HeartbeatDigestTest::isReport);
        city.advanceMillis(2100);
        assertThat(city.getTask(ORIGIN, taskIds.getFirst()).getReady()).isFalse();

        lost.stopCapture();
        city.advanceMillis(800);

        assertThat(taskIds).allMatch(id -> city.getTask(ORIGIN, id).getReady());
    }

    private void startTasks() {
        var replies = taskIds.stream()
                .map(id -> SubmitTask.newBuilder()
                        .setSpec(createTask(id).setMemoryMib(1).setUplinkMbps(0))
                        .setMachine(MACHINE))
                .map(submission ->
                        city.startRequest(ORIGIN, ClientRequest.newBuilder().setSubmit(submission)))
                .toList();
        awaitAnswers(replies).forEach(answer -> assertPlaced(answer, ORIGIN));
    }

    private void awaitReadyTasks() {
        awaitReady(taskIds.getLast());
        city.advanceMillis(1500);
    }

    private static boolean isReport(Transmission sent) {
        return sent.frame().hasWorkerReport() && sent.sender().index() == MACHINE;
    }

    private static List<WorkerReport> listReports(CityFixture.FrameCapture capture) {
        return capture.listFrames().stream()
                .map(sent -> sent.frame().getWorkerReport())
                .toList();
    }
}
