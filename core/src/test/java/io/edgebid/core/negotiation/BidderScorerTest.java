package io.edgebid.core.negotiation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.edgebid.core.model.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The sites are 5, 10, ... 100 ms away, with room for 100 tasks each. The radius is 40 ms. */
class BidderScorerTest {
    private final List<SiteEstimate> sites = new ArrayList<>(IntStream.rangeClosed(1, 20)
            .mapToObj(index -> new SiteEstimate(
                    Timing.fromMillis(5 * index), Timing.fromMillis(5 * index), 400, 100, 0, false, false))
            .toList());
    private final LimitDistribution limits = new LimitDistribution();
    private double growth;
    private double marginMillis;
    private double steering = NegotiationPolicy.DEFAULT.steering();

    @Test
    void asksOnlyWithinTheRadiusAndPrefersItsFarthestSites() {
        assertThat(scoreSites(150)).hasSize(8).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void countsASitesCommitLatencyAsDistance() {
        setCommitExcess(6, 15);
        setCommitExcess(8, -5);

        double[] weights = scoreSites(150);

        assertThat(weights).hasSize(9);
        assertThat(weights[6]).isZero();
        assertThat(scoreSites(40)).as("the limit applies to the round trip").hasSize(8);
    }

    @Test
    void givesASlowOriginTheNearestRoomThatTighterTasksDoNotNeed() {
        IntStream.range(0, 100).forEach(index -> limits.recordLimit(Timing.fromMillis(index < 20 ? 17 : 150)));
        IntStream.range(0, 20).forEach(index -> setCommitExcess(index, 35));

        double[] weights = scoreSites(150);

        assertThat(weights).hasSize(4);
        assertThat(weights[3]).isGreaterThan(1000 * weights[2]);
    }

    @Test
    void staysAwayFromTheLimitByTheMarginWhileNearerSitesHaveRoom() {
        marginMillis = 12;
        assertThat(scoreSites(38)).hasSize(5);
        assertThat(scoreSites(150)).hasSize(8);

        IntStream.range(0, 6).forEach(index -> setRoom(index, 0.8, 0));
        assertThat(scoreSites(38)).hasSize(7);
    }

    @Test
    void neverAsksBeyondTheLimit() {
        growth = 10_000;
        assertThat(scoreSites(22)).hasSize(4);
        assertThat(scoreSites(4)).isEmpty();
    }

    @Test
    void widensUntilItEnclosesRoomThatLiesFarAway() {
        IntStream.range(0, 14).forEach(index -> setRoom(index, 1, 0));

        double[] weights = scoreSites(150);

        assertThat(weights).hasSize(15);
        assertThat(weights[14]).isGreaterThan(1000 * weights[13]);
    }

    @Test
    void spreadsFurtherAndMoreEvenlyWhenReportsAreStale() {
        double[] freshWeights = scoreSites(150);
        IntStream.range(0, 20).forEach(index -> setRoom(index, 100, 30));

        double[] staleWeights = scoreSites(150);

        assertThat(staleWeights).hasSizeGreaterThan(freshWeights.length);
        assertThat(staleWeights[7] / staleWeights[6]).isLessThan(freshWeights[7] / freshWeights[6]);
    }

    @Test
    void leavesNearRoomToTighterTasksOnlyOnceDemandNeedsIt() {
        IntStream.range(0, 100).forEach(index -> limits.recordLimit(Timing.fromMillis(index < 60 ? 52 : 150)));
        growth = 100;
        assertThat(scoreSites(150)).hasSize(8);

        growth = 1000;
        double[] weights = scoreSites(150);

        assertThat(weights).hasSize(11);
        assertThat(weights[10]).isGreaterThan(1000 * weights[9]);
        assertThat(scoreSites(52)).as("a tight task's own sites").hasSize(8);
    }

    @Test
    void leavesRoomWithinTheRadiusToTighterTasksBeforeAnyDemandShows() {
        IntStream.range(0, 100).forEach(index -> limits.recordLimit(Timing.fromMillis(index < 40 ? 37 : 150)));

        double[] weights = scoreSites(150);

        assertThat(weights[7] / weights[6]).isGreaterThan(1000 * weights[6] / weights[5]);
    }

    @Test
    void avoidsASiteThatIsFillingOrBorderline() {
        setRoom(7, 3, 0);
        double steadyWeight = scoreSites(150)[7];
        setRoom(7, 3, 3);
        assertThat(scoreSites(150)[7]).isLessThan(steadyWeight / 10);

        sites.set(7, new SiteEstimate(Timing.fromMillis(40), Timing.fromMillis(40), 400, 100, 0, true, false));
        double[] weights = scoreSites(40);
        assertThat(weights[7]).isPositive().isLessThan(weights[6] / 100);
    }

    @Test
    void weighsByRoomAndFreeShareWithoutSteering() {
        steering = 0;
        setRoom(0, 200, 0);

        double[] weights = scoreSites(150);

        assertThat(weights[0] / weights[7]).isCloseTo(4, within(1e-9));
        sites.set(0, new SiteEstimate(Timing.fromMillis(5), Timing.fromMillis(5), 800, 200, 0, false, false));
        assertThat(scoreSites(150)[0] / weights[7]).isCloseTo(2, within(1e-9));
    }

    @Test
    void givesEverySiteAWeightUnderTheStrongestSteering() {
        steering = 100;
        IntStream.range(0, 20).forEach(index -> setRoom(index, index < 8 ? 100 : 1, 0));

        assertThat(scoreSites(150)).doesNotContain(0);
    }

    private void setRoom(int index, double room, double uncertainty) {
        long rttNanos = sites.get(index).rttNanos();
        sites.set(index, new SiteEstimate(rttNanos, rttNanos, 400, room, uncertainty, false, false));
    }

    private void setCommitExcess(int index, double excessMillis) {
        long rttNanos = sites.get(index).rttNanos();
        sites.set(
                index,
                new SiteEstimate(rttNanos, rttNanos + Timing.fromMillis(excessMillis), 400, 100, 0, false, false));
    }

    /** Returns the weights up to the last site that may be asked. */
    private double[] scoreSites(double limitMillis) {
        double[] weights = new BidderScorer(Timing.fromMillis(40), growth, limits, steering)
                .scoreSites(sites, Timing.fromMillis(limitMillis), Timing.fromMillis(marginMillis));
        int count = weights.length;
        while (count > 0 && weights[count - 1] == 0) {
            count--;
        }
        return Arrays.copyOf(weights, count);
    }
}
