package io.edgebid.core.forwarding;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClockReading;
import io.edgebid.core.proto.ForwardedRequest;
import io.edgebid.core.proto.LeaderNotice;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A lower bound on the clock of the site's leader, from which that leader can tell how long a request has travelled. */
public final class LeaderClock {
    private @Nullable ClockReading reading;
    private long readingNanos;

    /**
     * Returns the time on the leader's clock from which the request's {@code age_nanos} counts on. Empty if the request is
     * dated on the clock of an earlier process: its forwarder repeats it once it has a notice of this one.
     */
    public static OptionalLong findSentNanos(ForwardedRequest request, long incarnation, long arrivalNanos) {
        if (!request.hasEarliestSent()) {
            return OptionalLong.of(arrivalNanos);
        }
        ClockReading earliest = request.getEarliestSent();
        if (earliest.getIncarnation() != incarnation) {
            return OptionalLong.empty();
        }
        // No forwarder forwards past ANSWER_DEADLINE, so a shorter delay expires nothing. It is mostly the bound's
        // error.
        boolean delayed = arrivalNanos - earliest.getNanos() > Timing.REQUEST_TIMEOUT - Timing.ANSWER_DEADLINE;
        return OptionalLong.of(delayed ? earliest.getNanos() : arrivalNanos);
    }

    /** Ignores a notice that was delayed by more than the clocks can have drifted since an earlier one. */
    public void recordNotice(LeaderNotice notice, long arrivalNanos) {
        ClockReading sent = notice.getSent();
        if (!notice.hasSent()) {
            reading = null;
        } else if (reading == null
                || reading.getIncarnation() != sent.getIncarnation()
                || sent.getNanos() >= computeBound(reading, arrivalNanos)) {
            reading = sent;
            readingNanos = arrivalNanos;
        }
    }

    public ForwardedRequest dateRequest(ForwardedRequest request, long nowNanos) {
        return reading == null
                ? request
                : request.toBuilder()
                        .setEarliestSent(reading.toBuilder().setNanos(computeBound(reading, nowNanos)))
                        .build();
    }

    private long computeBound(ClockReading latest, long timeNanos) {
        return latest.getNanos() + Timing.subtractDrift(timeNanos - readingNanos);
    }
}
