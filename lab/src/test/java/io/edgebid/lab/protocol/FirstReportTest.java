package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A directory reload starts a new term, whose leader has not heard its workers yet. */
class FirstReportTest extends AbstractProtocolTest {
    private static final int MACHINE = 4;

    private final ClientRequest.Builder pinnedSubmission = ClientRequest.newBuilder()
            .setSubmit(SubmitTask.newBuilder().setSpec(createTask(TASK)).setMachine(MACHINE));

    private CityFixture.FrameCapture reports;

    @BeforeEach
    void reloadDirectoryWhileOneWorkerIsSlow() {
        city = CityFixture.builder().addSite(ORIGIN, 5, 4).startCity();
        reports = city.interceptFrames(
                sent -> sent.frame().hasWorkerReport() && sent.sender().index() == MACHINE);
        Site site = city.getSimulation().getDirectory().getSite(ORIGIN);
        Directory changed =
                new Directory(List.of(new Site(site.id(), site.district(), site.uplinkMbps() + 1, site.machines())));
        city.listNodes(ORIGIN).forEach(node -> node.replaceDirectory(changed));
        city.advanceMillis(50);
    }

    @Test
    void submissionWaitsForItsMachineToReport() {
        var reply = city.startRequest(ORIGIN, pinnedSubmission);
        city.advanceMillis(600);
        reports.stopCapture();
        reports.deliverFrames();

        Answer answer = city.awaitAnswer(reply);

        assertPlaced(answer, ORIGIN);
        assertThat(answer.getMachine()).isEqualTo(MACHINE);
    }

    @Test
    void submissionIsRefusedInTimeIfItsMachineStaysSilent() {
        assertRefused(sendRequest(ORIGIN, pinnedSubmission).getAnswer(), RefusalReason.REFUSAL_REASON_NO_CAPACITY);
    }
}
