package io.edgebid.core.forwarding;

import static io.edgebid.core.model.Timing.fromMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClockReading;
import io.edgebid.core.proto.ForwardedRequest;
import io.edgebid.core.proto.LeaderNotice;
import org.junit.jupiter.api.Test;

/** The leader's clock is 50 s ahead of the forwarder's. */
class LeaderClockTest {
    private static final long INCARNATION = 7;

    private final LeaderClock clock = new LeaderClock();

    @Test
    void delayedNoticeDoesNotAgeLaterRequests() {
        recordNotice(50_000, 1);
        recordNotice(50_500, 3000);

        assertThat(LeaderClock.findSentNanos(dateRequest(3000), INCARNATION, fromMillis(53_001)))
                .hasValue(fromMillis(53_001));
    }

    @Test
    void delayedRequestCountsFromNoLaterThanItWasSent() {
        recordNotice(50_000, 1);

        long sentNanos = LeaderClock.findSentNanos(dateRequest(1000), INCARNATION, fromMillis(60_000))
                .orElseThrow();

        assertThat(sentNanos).isBetween(fromMillis(50_950), fromMillis(50_980));
    }

    @Test
    void requestForAnEarlierProcessIsDropped() {
        recordNotice(50_000, 1);

        assertThat(LeaderClock.findSentNanos(dateRequest(2), INCARNATION + 1, fromMillis(50_002)))
                .isEmpty();
    }

    @Test
    void leaderWithoutAClockGetsUndatedRequests() {
        recordNotice(50_000, 1);
        clock.recordNotice(LeaderNotice.getDefaultInstance(), fromMillis(2));

        assertThat(dateRequest(3).hasEarliestSent()).isFalse();
    }

    private void recordNotice(double sentMillis, double arrivalMillis) {
        ClockReading.Builder sent =
                ClockReading.newBuilder().setIncarnation(INCARNATION).setNanos(fromMillis(sentMillis));
        clock.recordNotice(LeaderNotice.newBuilder().setSent(sent).build(), fromMillis(arrivalMillis));
    }

    private ForwardedRequest dateRequest(double nowMillis) {
        return clock.dateRequest(ForwardedRequest.getDefaultInstance(), fromMillis(nowMillis));
    }
}
