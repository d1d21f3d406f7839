package io.edgebid.core.lease;

import io.edgebid.core.model.Timing;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Quorums of witnesses. Any majority that grants shares a witness with any majority that has revoked. */
final class Majority {
    private Majority() {}

    /** Returns whether most witnesses satisfy the condition. With no witnesses there is nobody to ask, so it is true. */
    static boolean isSatisfied(List<String> witnesses, Predicate<String> condition) {
        return witnesses.isEmpty() || witnesses.stream().filter(condition).count() > witnesses.size() / 2;
    }

    /** Returns the latest time that most witnesses have reached; {@link Timing#NEVER} if there are none. */
    static long findLatestTime(List<String> witnesses, ToLongFunction<String> getTime) {
        long[] times = witnesses.stream().mapToLong(getTime).sorted().toArray();
        return times.length == 0 ? Timing.NEVER : times[(times.length - 1) / 2];
    }
}
