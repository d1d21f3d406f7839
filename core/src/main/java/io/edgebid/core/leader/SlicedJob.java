package io.edgebid.core.leader;

import io.edgebid.core.model.WorkLimits;
import java.util.function.Predicate;

/** Periodic work on many tasks, which runs in time slices and leaves at least as much time between them for other work. */
public final class SlicedJob {
    private final LeaderContext context;
    private final Predicate<TimeSlice> body;
    private boolean suspended;

    /** {@code body} returns false if it has stopped because its slice is over. It is then called again. */
    public SlicedJob(LeaderContext context, Predicate<TimeSlice> body) {
        this.context = context;
        this.body = body;
    }

    /** Does nothing while an earlier run is unfinished. */
    public void run() {
        if (!suspended && !body.test(context.startSlice())) {
            suspended = true;
            context.scheduleAt(context.readClock() + WorkLimits.TIME_SLICE, () -> {
                suspended = false;
                run();
            });
        }
    }
}
