package io.edgebid.core.leader;

import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.LedgerPosition;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The environment of one term of leadership. A written record changes the leader's own copy of the ledger at once, so
 * later decisions see it; the copy is discarded if the term ends.
 */
public final class LeaderContext {
    /** An id is a term and a sequence number. This is enough for years of one term. */
    private static final int SEQUENCE_BITS = 36;
    /** A restore sets the term from the wall clock, which leaves fewer bits for the sequence number. */
    private static final int RESTORED_SEQUENCE_BITS = 24;
    /** The controller ticks far more often, so a longer gap means that the process was not running. */
    private static final long PAUSE_THRESHOLD = Timing.fromMillis(500);

    private final NodeId node;
    private final Directory directory;
    private final Site site;
    private final Ledger ledger;
    private final RandomGenerator random;
    private final long startNanos;
    private final int sequenceBits;
    private final TimerQueue timers = new TimerQueue();
    private final Queue<SiteMessage> localMessages = new ArrayDeque<>();
    private final SiteMessages sendableMessages = new SiteMessages();
    /** For each site, the last output that has a status for it and has not committed. */
    private final Map<String, Output> statusOutputsBySite = new HashMap<>();

    private Output output = new Output();
    private MoveDurationListener moveDurationListener = MoveDurationListener.NONE;
    private long nowNanos;
    private LongSupplier clock = this::getNowNanos;
    private long runningSinceNanos;
    private long totalSyncNanos;
    private long commitLatencyNanos;
    private long inputDelayNanos;
    private long lastId;
    private LedgerPosition committedPosition;
    private boolean nextBatchRequested;
    private boolean reconciling;
    private boolean awaitingPeers;

    public LeaderContext(
            NodeId node, Directory directory, Ledger committedLedger, RandomGenerator random, long nowNanos) {
        this.node = node;
        this.directory = directory;
        this.site = directory.getSite(node.site()).padMachines(committedLedger.countMachineIndexes(node.site()));
        this.ledger = committedLedger.copy(site, change -> output.addCapacityChange(change));
        this.committedPosition = ledger.getPosition();
        this.random = random;
        this.startNanos = nowNanos;
        this.nowNanos = nowNanos;
        this.runningSinceNanos = nowNanos;
        this.sequenceBits =
                ledger.getTerm() <= Long.MAX_VALUE >> SEQUENCE_BITS ? SEQUENCE_BITS : RESTORED_SEQUENCE_BITS;
        this.lastId = ledger.getTerm() << sequenceBits;
    }

    public NodeId getNode() {
        return node;
    }

    public String getSiteId() {
        return node.site();
    }

    /** Returns whether this is the context of a failover table, which has no machines and reaches every site as a peer. */
    public boolean isTable() {
        return TableIds.isTable(node.site());
    }

    /** Returns the site at which this origin's tasks are at home. */
    public String getHomeSiteId() {
        return directory.findHomeSiteId(node.site());
    }

    public Site getSite() {
        return site;
    }

    public boolean isLocal(String siteId) {
        return node.site().equals(siteId);
    }

    public Directory getDirectory() {
        return directory;
    }

    public Ledger getLedger() {
        return ledger;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public long getNowNanos() {
        return nowNanos;
    }

    /** Returns when this term began, which is later than the start of every lease that an earlier leader granted. */
    public long getStartNanos() {
        return startNanos;
    }

    /** Without a clock, work takes no time. */
    public void setClock(LongSupplier clock) {
        this.clock = clock;
    }

    /** Returns a time that, unlike {@link #getNowNanos}, advances during an input. It may only decide when work is done. */
    public long readClock() {
        return clock.getAsLong();
    }

    public TimeSlice startSlice() {
        return new TimeSlice(clock);
    }

    public long getAge(long timeNanos) {
        return nowNanos - timeNanos;
    }

    /** Returns how much of the time since {@code timeNanos} this leader was running, and so able to receive. */
    public long getObservedAge(long timeNanos) {
        return nowNanos - Math.max(timeNanos, runningSinceNanos);
    }

    /** Returns whether executions that the ledger has lost may still run. No task of this site may start anywhere meanwhile. */
    public boolean isReconciling() {
        return reconciling;
    }

    public void setReconciling(boolean reconciling) {
        this.reconciling = reconciling;
    }

    /** Returns whether this site has just started, and others may yet report a rollback. None of its tasks may start meanwhile. */
    public boolean isAwaitingPeers() {
        return awaitingPeers;
    }

    public void setAwaitingPeers(boolean awaitingPeers) {
        this.awaitingPeers = awaitingPeers;
    }

    /** Returns the position up to which this term's outputs have committed. */
    public LedgerPosition getCommittedPosition() {
        return committedPosition;
    }

    /** Returns an id above every id that any leader of this site has generated. */
    public long generateId() {
        lastId++;
        // Halfway through the ids of one term, those of the next are reserved, long before any of them is used.
        if (Long.numberOfTrailingZeros(lastId) == sequenceBits - 1) {
            write(LedgerRecord.newBuilder().setPutMinimumTerm((lastId >> sequenceBits) + 1));
        }
        return lastId;
    }

    public void write(LedgerRecord.Builder builder) {
        LedgerRecord record = builder.build();
        output.addRecord(record, ledger.omitUnchangedParts(record));
        ledger.apply(record, nowNanos);
    }

    public Reservation writeReservation(Reservation.Builder builder) {
        Reservation reservation = builder.build();
        write(LedgerRecord.newBuilder().setPutReservation(reservation));
        return reservation;
    }

    /** Returns a reservation with a new id. A site that reserves for itself uses that id as the attempt id too. */
    public Reservation.Builder createReservation(TaskSpec spec, ReservationState state) {
        long id = generateId();
        return Reservation.newBuilder()
                .setId(id)
                .setHoldId(id)
                .setAttemptId(id)
                .setOrigin(getSiteId())
                .setSpec(spec)
                .setState(state);
    }

    public void removeReservation(Reservation reservation) {
        write(LedgerRecord.newBuilder().setRemoveReservationHoldId(reservation.getHoldId()));
    }

    /** Marks a point up to which the records may commit without those that follow. */
    public void endTransaction() {
        output.endTransaction();
    }

    /** Holds back the current output until a quorum has confirmed this leadership. Needed for grants and reads. */
    public void requireLeadership() {
        output.requireLeadership();
    }

    /**
     * Sends once every record written so far has committed. A message to this site is delivered without waiting, since
     * its effects follow those records in the same log.
     */
    public void send(String site, SiteMessage.Builder message) {
        if (isLocal(site)) {
            localMessages.add(message.build());
        } else {
            output.getSiteMessages().add(site, message.build());
            if (message.hasStatus() || message.hasLeaseRequest()) {
                statusOutputsBySite.put(site, output);
            }
        }
    }

    /**
     * Sends a status whose facts have all committed, without waiting for other records. It overtakes no earlier status,
     * since the origin takes the last that it receives for the newest.
     */
    public void sendCommittedStatus(String origin, SiteMessage.Builder message) {
        Output earlier = statusOutputsBySite.get(origin);
        if (isLocal(origin)) {
            send(origin, message);
        } else if (earlier != null) {
            // In the current output, it would hold up the next status in turn, for as long as a burst lasts.
            earlier.getSiteMessages().add(origin, message.build());
        } else {
            sendImmediately(origin, message);
        }
    }

    /** Runs {@code callback}, which must write nothing, once the records so far have committed under this leadership. */
    public void runAfterCommit(Runnable callback) {
        requireLeadership();
        output.getCallbacks().add(callback);
    }

    /** Lets the site messages of a committed output leave with the next envelopes. */
    public void releaseSiteMessages(Output committed) {
        committedPosition = committed.getEndPosition();
        committed.getCallbacks().forEach(Runnable::run);
        committed.getSiteMessages().drain((site, messages) -> {
            statusOutputsBySite.remove(site, committed);
            for (SiteMessage message : messages) {
                sendableMessages.add(site, message);
            }
        });
    }

    /** Tells an origin that its attempt has no reservation here. A deposed leader could be wrong about that. */
    public void sendGone(String origin, Attempt attempt) {
        requireLeadership();
        if (reconciling && !isLocal(origin)) {
            // An execution that the ledger has lost may still run for that attempt.
            return;
        }
        send(
                origin,
                SiteMessage.newBuilder()
                        .setStatus(PlacementStatus.newBuilder()
                                .setAttempt(attempt)
                                .setPhase(PlacementPhase.PLACEMENT_PHASE_GONE)));
    }

    /** Takes how long this leader's recent commits took, or 0 if there were none. */
    public void setCommitLatencyNanos(long latencyNanos) {
        commitLatencyNanos = latencyNanos;
    }

    /** Takes how long the oldest unread input of the workers and other sites has waited. */
    public void setInputDelayNanos(long delayNanos) {
        inputDelayNanos = delayNanos;
    }

    /** Returns whether the work that this leader has already taken on is waiting for its processor. */
    public boolean isBacklogged() {
        return inputDelayNanos > 2 * WorkLimits.TIME_SLICE;
    }

    public long getCommitLatencyNanos() {
        return commitLatencyNanos;
    }

    /** Sends a message that states nothing about the ledger to another site, without waiting for a commit. */
    public void sendImmediately(String site, SiteMessage.Builder message) {
        sendableMessages.add(site, message.build());
    }

    /** Sends to a node of this site once every record written so far has committed. */
    public void sendToNode(int nodeIndex, Frame.Builder frame) {
        output.getNodeFrames().add(new Output.NodeFrame(nodeIndex, frame.build()));
    }

    public void scheduleAt(long dueNanos, Runnable callback) {
        timers.add(dueNanos, callback);
    }

    public void schedule(long delayNanos, Runnable callback) {
        timers.add(nowNanos + delayNanos, callback);
    }

    /** Makes a batch end at {@code dueNanos} even if no input arrives, for a decision that is taken only at that step. */
    public void requestBatchAt(long dueNanos) {
        timers.add(dueNanos, () -> {});
    }

    /** Has another batch follow this one as soon as the waiting inputs have had their turn. */
    public void requestNextBatch() {
        nextBatchRequested = true;
    }

    public boolean isNextBatchRequested() {
        return nextBatchRequested;
    }

    public void startBatch() {
        nextBatchRequested = false;
    }

    public MoveDurationListener getMoveDurationListener() {
        return moveDurationListener;
    }

    public void setMoveDurationListener(MoveDurationListener listener) {
        moveDurationListener = listener;
    }

    public TimerQueue getTimers() {
        return timers;
    }

    /** Returns how long this node's log syncs had taken in total, at the end of the latest batch. */
    public long getTotalSyncNanos() {
        return totalSyncNanos;
    }

    public void setTotalSyncNanos(long totalSyncNanos) {
        this.totalSyncNanos = totalSyncNanos;
    }

    public void setTime(long newNowNanos) {
        if (newNowNanos - nowNanos > PAUSE_THRESHOLD) {
            runningSinceNanos = newNowNanos;
        }
        nowNanos = newNowNanos;
    }

    public @Nullable SiteMessage pollLocalMessage() {
        return localMessages.poll();
    }

    /** Returns the messages that wait for no commit. */
    public SiteMessages getSendableMessages() {
        return sendableMessages;
    }

    public boolean hasRecords() {
        return output.hasRecords();
    }

    /** Returns whether no message waits for the current output. */
    public boolean isOutputDeferrable() {
        return output.isDeferrable();
    }

    public @Nullable Output takeOutput() {
        if (output.isEmpty()) {
            return null;
        }
        Output taken = output;
        taken.closeEntry();
        taken.setEndPosition(ledger.getPosition());
        output = new Output();
        return taken;
    }
}
