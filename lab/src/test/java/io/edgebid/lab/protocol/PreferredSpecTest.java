package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.Transmission;
import org.junit.jupiter.api.Test;

/** A pending task's working version loses every race for a bidder's capacity, and its failed version would win each. */
class PreferredSpecTest extends AbstractUpdateTest {

    PreferredSpecTest() {
        stateSize = 100;
    }

    @Test
    void workingVersionRestarts() {
        startCity(CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithPolicy(HOST, 1, NO_CACHE))
                .addSite(createSiteWithPolicy(SPARE, 1, NO_CACHE)));
        assertPlaced(submitToHost(ORIGIN, createTask(TASK), HOST), HOST);
        awaitReady(TASK);
        failPreparations(SPARE, 100);
        assertThat(putTask(createTask(TASK).setModel("broken")).getPreparing()).isTrue();
        city.advanceMillis(1000);

        CityFixture.FrameCapture announcements = city.interceptFrames(
                isTo(SPARE).and(hasMessage(SiteMessage::hasAnnouncement)).and(sent -> {
                    deliverChangedAnnouncements(sent);
                    return true;
                }));
        city.getNode(HOST, WORKER).kill();
        city.advanceMillis(12_000);
        announcements.stopCapture();
        city.advanceMillis(15_000);

        assertThat(announcements.listMessages())
                .as("the failed version was announced")
                .anyMatch(message -> message.getAnnouncement().hasPreferredSpec());
        assertThat(getTask().getSpec().getModel()).isEqualTo(createTask(TASK).getModel());
        assertRunningAt(TASK, SPARE);
    }

    /** The bidder declines each recovery, as if another task had just taken its only slot, and is not asked again. */
    private void deliverChangedAnnouncements(Transmission sent) {
        Frame.Builder frame = sent.frame().toBuilder();
        for (SiteMessage.Builder message : frame.getEnvelopeBuilder().getMessagesBuilderList()) {
            if (message.hasAnnouncement()) {
                Announcement.Builder announcement = message.getAnnouncementBuilder();
                if (announcement.getCause() == MoveCause.MOVE_CAUSE_RECOVERY) {
                    announcement.getSpecBuilder().addAllowedDistricts("elsewhere");
                }
            }
        }
        Transmission changed = new Transmission(sent.sender(), sent.receiver(), frame.build());
        SimulatedCity simulation = city.getSimulation();
        simulation
                .getEvents()
                .schedule(Timing.fromMillis(5), () -> simulation.getNetwork().deliverFrame(changed));
    }
}
