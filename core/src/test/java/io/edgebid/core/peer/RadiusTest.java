package io.edgebid.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.SiteEnvelope;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RadiusTest {
    /** Returns 20 equal sites, of which the first {@code measuredCount} are 1, 2, ... ms away. */
    private static List<Peer> createPeers(int measuredCount, int advertisedMillis) {
        return IntStream.rangeClosed(1, 20)
                .mapToObj(index -> {
                    Peer peer = new Peer(new Site("s" + index, "", 100, List.of(new Machine(0, 10, 1000))), "");
                    if (index <= measuredCount) {
                        peer.getRtt().importWindowMicros(Collections.nCopies(RttEstimator.WINDOW_SIZE, 1000 * index));
                    }
                    long radiusNanos = index % 2 == 0 ? Timing.fromMillis(advertisedMillis) : 0;
                    peer.update(
                            SiteEnvelope.newBuilder()
                                    .setRadiusNanos(radiusNanos)
                                    .build(),
                            0);
                    return peer;
                })
                .toList();
    }

    @Test
    void advertisesTheRoundTripThatEnclosesItsShareOfTheSlotsOnceItIsKnown() {
        assertThat(Radius.computeOwnRadius(createPeers(20, 0))).isEqualTo(Timing.fromMillis(11));
        assertThat(Radius.computeOwnRadius(createPeers(10, 0))).isZero();
    }

    @Test
    void usesTheCitysMean() {
        assertThat(Radius.computeCommonRadius(createPeers(20, 17))).isEqualTo(Timing.fromMillis(17));
        assertThat(Radius.computeCommonRadius(createPeers(20, 5))).isEqualTo(Timing.fromMillis(5));
    }

    @Test
    void usesItsOwnAmongSitesThatAdvertiseNone() {
        assertThat(Radius.computeCommonRadius(createPeers(20, 0))).isEqualTo(Timing.fromMillis(11));
        assertThat(Radius.computeCommonRadius(createPeers(5, 0))).isEqualTo(Long.MAX_VALUE);
    }
}
