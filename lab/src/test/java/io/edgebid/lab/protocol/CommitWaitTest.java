package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only a message that depends on a record waits for a commit. */
class CommitWaitTest extends AbstractProtocolTest {
    @BeforeEach
    void startCity() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSite(HOST, 3, 1).startCity();
    }

    @Test
    void declineOvertakesBidsThatHaveNotCommitted() {
        var replies =
                city.recordFrames(isFrom(HOST).and(hasMessage(message -> message.hasBid() || message.hasDecline())));
        stopCommits();

        startSubmissions(ORIGIN, "task", 4);
        city.advanceMillis(60);

        assertThat(replies.listMessages()).anyMatch(SiteMessage::hasDecline).noneMatch(SiteMessage::hasBid);
    }

    @Test
    void startIsReportedWhileOtherRecordsWait() {
        // A start on the leader's own machine sends no frame that could be withheld.
        placeTasks(ORIGIN, "first", 1, HOST);
        var starts =
                city.interceptFrames(sent -> sent.frame().getWorkerCommand().getStartsCount() > 0);
        var reply = city.startSubmit(ORIGIN, createTask(TASK));
        starts.awaitFrame();
        stopCommits();
        var bids = city.recordFrames(hasMessage(SiteMessage::hasBid));
        startSubmissions(ORIGIN, "other", 1);
        city.advanceMillis(40);

        starts.deliverFrames();
        city.advanceMillis(30);

        assertThat(bids.listFrames()).isEmpty();
        assertThat(reply).isDone();
        assertPlaced(city.awaitAnswer(reply), HOST);
    }

    private void stopCommits() {
        city.interceptFrames(isFrom(HOST).and(sent -> sent.frame().hasReplication()));
    }
}
