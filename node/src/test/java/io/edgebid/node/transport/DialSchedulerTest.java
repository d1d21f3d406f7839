package io.edgebid.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.node.platform.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DialSchedulerTest {
    private final ManualEventLoop loop = new ManualEventLoop();
    private final List<PeerLink> dials = new ArrayList<>();
    private final DialScheduler scheduler = new DialScheduler(loop, dials::add);
    private final List<PeerLink> remotePeers = IntStream.range(0, 20)
            .mapToObj(index -> createPeer("remote-" + index))
            .toList();

    @Test
    void dialsUrgentPeersWhileABackgroundHandshakeIsSlow() {
        scheduler.setKeptPeers(remotePeers);
        loop.advanceMillis(0);
        scheduler.onHandshakeStarted(dials.getFirst());
        loop.advanceMillis(900);
        assertThat(dials).hasSize(1);

        List<PeerLink> urgentPeers = List.of(createPeer("local"), createPeer("destination"));
        for (PeerLink peer : urgentPeers) {
            peer.queueFrame(TestFrames.createEnvelope(1), 0);
            scheduler.requestDial(peer);
        }
        loop.advanceMillis(0);

        assertThat(dials).hasSize(3).containsAll(urgentPeers);
        urgentPeers.forEach(PeerLink::discardFrames);
    }

    @Test
    void pausesInProportionToTheLastDial() {
        scheduler.setKeptPeers(remotePeers);
        loop.advanceMillis(20);
        scheduler.onDialEnded(dials.getFirst());

        loop.advanceMillis(99);
        assertThat(dials).hasSize(1);
        loop.advanceMillis(1);
        assertThat(dials).hasSize(2);
    }

    @Test
    void doesNotWaitForUnreachablePeers() {
        scheduler.setKeptPeers(remotePeers);

        loop.advanceMillis(1000);

        assertThat(dials).containsExactlyInAnyOrderElementsOf(remotePeers);
    }

    @ParameterizedTest
    @CsvSource({"local, 100", "remote, 5000"})
    void retriesWithBoundedBackoffUntilNoLongerKept(String site, int maxBackoffMillis) {
        PeerLink peer = createPeer(site);
        scheduler.setKeptPeers(List.of(peer));
        scheduler.onDisconnected(peer);
        for (int attempt = 1; attempt <= 50; attempt++) {
            for (int millis = 0; millis < maxBackoffMillis && dials.size() < attempt; millis++) {
                loop.advanceMillis(1);
            }
            scheduler.onDialEnded(peer);
            loop.advanceMillis(maxBackoffMillis / 25);
            assertThat(dials).hasSize(attempt);
        }

        scheduler.setKeptPeers(List.of());
        loop.advanceMillis(60_000);
        assertThat(dials).hasSize(50);
    }

    @Test
    void dialsASiteNodeRarelyUntilItHasBeenConnected() {
        PeerLink peer = createPeer("local");
        scheduler.setKeptPeers(List.of(peer));
        // Each backoff is between a quarter and all of its maximum, which is 1,600 ms and then 100.
        assertThat(countFailedDials(peer, 16_000)).isBetween(10, 50);

        scheduler.onDisconnected(peer);

        assertThat(countFailedDials(peer, 16_000)).isGreaterThan(150);
    }

    @Test
    void spreadsTheDialsToNewLeadersOverTimeUnlessAFrameWaits() {
        scheduler.setKeptPeers(remotePeers);
        loop.advanceMillis(1000);
        dials.clear();
        List<PeerLink> newLeaders = IntStream.range(0, remotePeers.size())
                .mapToObj(index -> createPeer("remote-" + index))
                .toList();

        scheduler.setKeptPeers(newLeaders);
        newLeaders.getFirst().queueFrame(TestFrames.createEnvelope(1), 0);
        loop.advanceMillis(100);
        assertThat(dials).contains(newLeaders.getFirst());
        loop.advanceMillis(900);
        // Without the delay of up to 5 s, all are dialed by now. With it, the probability of that is 10^-13.
        assertThat(dials).hasSizeLessThan(newLeaders.size());
        loop.advanceMillis(5100);

        assertThat(dials).containsExactlyInAnyOrderElementsOf(newLeaders);
    }

    private int countFailedDials(PeerLink peer, int durationMillis) {
        int dialCount = 0;
        for (int millis = 0; millis < durationMillis; millis++) {
            loop.advanceMillis(1);
            if (dials.remove(peer)) {
                dialCount++;
                scheduler.onDialEnded(peer);
            }
        }
        return dialCount;
    }

    private PeerLink createPeer(String site) {
        return new PeerLink(new NodeId("local", 0), new NodeId(site, 1), loop, /* forBlobs= */ false, false);
    }
}
