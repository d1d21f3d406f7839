package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host's follower takes over the leadership 1.6 s after a hold that no origin releases. */
class PausedFollowerHoldTest {
    private final CityFixture city =
            CityFixture.builder().addSite("origin", 3, 0).addSite("host", 3, 1).startCity();

    @Test
    void holdExpiresWithin3SecondsUnderAFollowerThatKeptRunning() {
        assertHoldExpiresAfterHandover(/* paused= */ false);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a follower dates an entry that waited in its socket from the end of its pause",
            withExceptions = HoldOverdueException.class)
    void holdExpiresWithin3SecondsUnderAFollowerThatWasPaused() {
        assertHoldExpiresAfterHandover(/* paused= */ true);
    }

    private static final class HoldOverdueException extends RuntimeException {
        private static final long serialVersionUID = 1;

        HoldOverdueException() {
            super("the hold still exists after 3 s");
        }
    }

    private void assertHoldExpiresAfterHandover(boolean paused) {
        SimulatedNode leader = city.getLeader("host");
        List<SimulatedNode> followers = city.listNodes("host").stream()
                .filter(node -> !node.equals(leader))
                .toList();
        SimulatedNode successor = followers.getFirst();
        if (paused) {
            successor.pause();
        }
        CityFixture.FrameCapture bids = city.interceptFrames(hasMessage(SiteMessage::hasBid));
        var _ = city.startSubmit("origin", createTask("camera"));
        bids.awaitFrame();
        double holdTimeMs = city.getTimeMillis();
        city.cutLink("origin", "host");
        city.advanceMillis(1500);
        if (paused) {
            successor.resume();
        }
        city.advanceMillis(100);
        assertThat(city.listHolds("host")).hasSize(1);

        followers.getLast().pause();
        leader.shutDown();
        city.runUntil(() -> successor.getStatus().leader(), 1000);
        followers.getLast().resume();
        city.advanceMillis(holdTimeMs + 3000 - city.getTimeMillis());

        assertThat(city.getLeader("host")).isSameAs(successor);
        if (!city.listHolds("host").isEmpty()) {
            throw new HoldOverdueException();
        }
    }
}
