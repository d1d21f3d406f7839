package io.edgebid.lab.replay;

import io.edgebid.api.TaskStatus;
import io.edgebid.core.model.NodeId;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.scenario.WorkloadEvent.Request;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A running city and its clock. Every call, scheduled task and callback runs on one thread. No method blocks, and a
 * callback may run inside the call that was given it.
 */
public interface ReplayTarget {
    /** Returns the time on the run record's clock. */
    long getTimeUs();

    /** Runs {@code task} at {@code timeUs}, or as soon as possible if that has passed. */
    void scheduleAt(long timeUs, Runnable task);

    /** Sends {@code request} as a client would, with failover between the site's nodes. {@code onReply} also gets the time at which the client had the reply. */
    void sendRequest(Request request, String idempotencyKey, ObjLongConsumer<SiteReply> onReply);

    /** Lists the tasks whose origin is {@code site}, or none if the site does not answer. */
    void listTasks(String site, Consumer<List<TaskStatus>> onTasks);

    void findRoles(String site, Consumer<Roles> onRoles);

    /** Copies the disks of running {@code nodes} for {@link ProcessFault#RESTART_STALE}. */
    void saveDisks(List<NodeId> nodes, Runnable onSaved);

    /** Returns how many sites may receive their preload at the same time. */
    default int getPreloadParallelism() {
        return Integer.MAX_VALUE;
    }

    /** Called once, after {@link #saveDisks} and the idle time, before the scenario's clock starts. */
    default void prepareTimedEvents(Runnable onPrepared) {
        onPrepared.run();
    }

    /** Reports how long after it was due a timed request was sent. */
    default void recordSendLag(long lagUs) {}

    /**
     * Applies {@code fault} to {@code nodes}, which belong to one site. The replay only kills live nodes (paused or
     * not), pauses running ones, resumes paused ones and restarts dead ones.
     */
    void applyProcessFault(ProcessFault fault, List<NodeId> nodes, Runnable onApplied);

    /** Replaces the link faults in force. */
    void applyLinkFaults(LinkFaults faults, Runnable onApplied);

    /**
     * The node indexes of a site's leader and voters.
     *
     * @param leader null if no node leads
     * @param voters may omit nodes that are dead or paused
     */
    record Roles(@Nullable Integer leader, List<Integer> voters) {}

    /** A change to the state of a process. */
    enum ProcessFault {
        KILL,
        PAUSE,
        RESUME,
        RESTART_INTACT,
        RESTART_EMPTY,
        RESTART_STALE
    }
}
