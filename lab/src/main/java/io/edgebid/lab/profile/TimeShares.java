package io.edgebid.lab.profile;

import io.edgebid.lab.profile.CityUsage.NodeUsage;
import io.edgebid.lab.usage.Counter;
import io.edgebid.lab.usage.Usage;
import java.util.List;

/**
 * What a group of nodes did during an interval, in fractions of the time. The five from {@code computing} to {@code idle} are
 * the event loop's, and add up to 1. The disk and the other threads work beside it.
 *
 * @param idle waiting for a message, a timer or the disk
 * @param allThreads in cores
 */
record TimeShares(
        String group,
        int nodeCount,
        double computing,
        double sending,
        double waitingForCore,
        double gcPause,
        double idle,
        double diskBusy,
        double meanSyncMs,
        double apiThread,
        double compiler,
        double allThreads) {
    static TimeShares of(String group, List<NodeUsage> nodes) {
        Usage usage = nodes.stream().map(NodeUsage::usage).reduce(Usage.ZERO, Usage::plus);
        double running = usage.getTimeShare(Counter.LOOP_RUNNING_NS);
        // A send is timed by the wall clock, so it includes any wait for a core that interrupts it.
        double sending = Math.min(running, usage.getTimeShare(Counter.SEND_NS));
        double runnable = usage.getTimeShare(Counter.LOOP_RUNNABLE_NS);
        double gcPause = usage.getTimeShare(Counter.GC_PAUSE_NS);
        return new TimeShares(
                group,
                nodes.size(),
                running - sending,
                sending,
                runnable,
                gcPause,
                Math.max(0, 1 - running - runnable - gcPause),
                usage.getTimeShare(Counter.DISK_BUSY_NS),
                usage.getMeanSyncMs(),
                usage.getTimeShare(Counter.API_RUNNING_NS),
                usage.getTimeShare(Counter.COMPILER_NS),
                usage.getTimeShare(Counter.PROCESS_RUNNING_NS));
    }
}
