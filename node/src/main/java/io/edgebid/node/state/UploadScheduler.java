package io.edgebid.node.state;

import io.edgebid.core.model.FrameSender;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.TokenBucket;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.StateChunks;
import io.edgebid.core.proto.StateQuery;
import io.edgebid.core.proto.StateTransfer;
import io.edgebid.core.state.CongestionWindow;
import io.edgebid.core.state.CongestionWindow.Urgency;
import io.edgebid.node.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Shares one link among this node's uploads, within a {@link CongestionWindow}. Final states go first. Moves, shortest
 * first, and periodic copies, in rotation, get equal shares of the rest. A task may stop only when the window can be
 * reserved for its remainder, so on a narrow link tasks take turns while they work.
 */
final class UploadScheduler {
    /** Each sender keeps about this much in a congested link's queue. */
    static final int UPLINK_FRAME_BYTES = 2 * ChunkFormat.NOMINAL_CHUNK_BYTES;

    /** A millisecond at 1 Gbit/s. A delay within a site is mostly a busy processor's, which smaller frames would only load more. */
    static final int LOCAL_FRAME_BYTES = ChunkBatch.CAPACITY * ChunkFormat.NOMINAL_CHUNK_BYTES;

    /** A task that is slower to stop loses its reservation, so that it does not keep the link idle. */
    private static final long RESERVATION_TIMEOUT = Timing.fromMillis(200);

    /** A peer that has not replied for this long gets only queries. */
    private static final long SILENCE_TIMEOUT = Timing.fromMillis(1000);

    enum Priority {
        /** The task runs nowhere until its winner has the upload. */
        FINAL,
        /** The task waits for its turn to stop. */
        TURN,
        MOVE,
        PERIODIC
    }

    private record Entry(Target target, Priority priority, long bytes, long number) {}

    private record Reservation(long bytes, long startNanos) {}

    private record Flight(long sentNanos, Target target, Upload upload, List<Integer> chunkIndexes) {}

    private static final class Peer {
        final Deque<Flight> flights = new ArrayDeque<>();
        /** The latest reply, or the send that began this busy period. */
        long progressNanos;
    }

    private final EventLoop loop;
    private final FrameSender network;
    private final ChunkBatch batch;
    private final CongestionWindow<NodeId> window;
    private final int minFrameBytes;
    private final @Nullable UplinkTurns turns;
    private final Map<Target, Entry> entries = new HashMap<>();
    private final Map<Priority, NavigableSet<Entry>> queues = new EnumMap<>(Priority.class);
    private final Map<Target, Reservation> reservations = new LinkedHashMap<>();
    /** The peers with frames in flight. */
    private final Map<NodeId, Peer> peers = new HashMap<>();

    /** For each node that owes a reply, when it was first sent a frame since its last one. */
    private final Map<NodeId, Long> unansweredNanosByNode = new HashMap<>();

    private final TokenBucket bucket = new TokenBucket(Timing.TICK_INTERVAL);
    private double rateMbps = Double.POSITIVE_INFINITY;
    private long entryCount;
    private long sentBytes;
    private long lastSentNanos;
    /** By how much the moves have been ahead of the waiting periodic copies. */
    private long periodicCreditBytes;

    /** What winners have acknowledged since {@code backlogNanos}. */
    private long movedBytes;
    /** The latest {@link #measureMoveRate}, if moves waited for the link then. */
    private long backlogNanos = Timing.NEVER;

    private long moveBytesPerSecond;
    private boolean runRequested;
    /** A task has stopped in this node's turn at the uplink, and its final state has not left yet. */
    private boolean turnUsed;

    /** {@code turns} is null for the links within the site. */
    UploadScheduler(
            EventLoop loop, FrameSender network, ChunkBatch batch, int minFrameBytes, @Nullable UplinkTurns turns) {
        this.turns = turns;
        this.minFrameBytes = minFrameBytes;
        this.window = new CongestionWindow<>(minFrameBytes);
        this.loop = loop;
        this.network = network;
        this.batch = batch;
        Comparator<Entry> byArrival = Comparator.comparingLong(Entry::number);
        Comparator<Entry> bySize = Comparator.comparingLong(Entry::bytes).thenComparing(byArrival);
        for (Priority priority : Priority.values()) {
            queues.put(
                    priority,
                    new TreeSet<>(priority == Priority.FINAL || priority == Priority.MOVE ? bySize : byArrival));
        }
    }

    CongestionWindow<NodeId> getWindow() {
        return window;
    }

    /** A sender that has reached the limit continues with the next reply or tick. */
    void setRateLimit(double newRateMbps) {
        rateMbps = newRateMbps;
    }

    boolean isSilent(NodeId node) {
        Long unansweredNanos = unansweredNanosByNode.get(node);
        return unansweredNanos != null && loop.nanoTime() - unansweredNanos > SILENCE_TIMEOUT;
    }

    /** A target that is already in that queue keeps its order of arrival. */
    void enqueue(Target target, Priority priority, long bytes) {
        Entry previous = entries.get(target);
        remove(target);
        Entry entry = new Entry(
                target,
                priority,
                bytes,
                previous != null && previous.priority() == priority ? previous.number() : ++entryCount);
        entries.put(target, entry);
        getQueue(priority).add(entry);
        reservations.remove(target);
        requestRun();
    }

    void remove(Target target) {
        Entry entry = entries.remove(target);
        if (entry != null) {
            getQueue(entry.priority()).remove(entry);
        }
    }

    void sendQuery(Target target, long requiredBytes) {
        sendTransfer(
                target,
                StateTransfer.newBuilder().setQuery(StateQuery.newBuilder().setRequiredBytes(requiredBytes)));
    }

    void sendChunks(Target target, Upload upload, StateChunks frame) {
        sendTransfer(target, StateTransfer.newBuilder().setChunks(frame));
        int bytes = (int) batch.format.toNominalBytes(frame.getData().size());
        Urgency urgency = target.isAwaited() ? Urgency.AWAITED : Urgency.BACKGROUND;
        window.recordSend(target.getNode(), bytes, lastSentNanos, /* rateNeeded= */ true, urgency);
        sentBytes += bytes;
        bucket.recordCost((long) (bytes * 8000.0 / rateMbps), lastSentNanos);
        Peer peer = peers.computeIfAbsent(target.getNode(), _ -> new Peer());
        if (peer.flights.isEmpty()) {
            peer.progressNanos = lastSentNanos;
        }
        peer.flights.add(new Flight(lastSentNanos, target, upload, frame.getChunkIndexesList()));
    }

    /**
     * Takes the reply to the frame that was sent at {@code sentNanos}. Frames arrive in order, so each earlier one that
     * has had no reply is lost. Returns that frame's upload, if it had chunks.
     *
     * @param waitNanos the part of the round trip that either node waited for a processor
     */
    @Nullable
    Upload handleReply(NodeId node, long sentNanos, long waitNanos) {
        // A later reading is of an earlier process's clock.
        if (sentNanos <= 0 || sentNanos > lastSentNanos) {
            return null;
        }
        long nowNanos = loop.nanoTime();
        unansweredNanosByNode.remove(node);
        window.recordAcknowledgement(node, sentNanos, Math.max(0, nowNanos - sentNanos - waitNanos), nowNanos);
        requestRun();
        Peer peer = peers.get(node);
        if (peer == null) {
            return null;
        }
        peer.progressNanos = nowNanos;
        Upload answered = null;
        while (!peer.flights.isEmpty() && peer.flights.getFirst().sentNanos() <= sentNanos) {
            Flight flight = peer.flights.removeFirst();
            boolean lost = flight.sentNanos() != sentNanos;
            flight.upload().endFlight(flight.chunkIndexes(), lost);
            if (!lost) {
                answered = flight.upload();
                movedBytes += flight.target().isWinner()
                        ? (long) flight.chunkIndexes().size() * ChunkFormat.NOMINAL_CHUNK_BYTES
                        : 0;
            } else if (!flight.upload().hasEnded()) {
                flight.target().review();
            }
        }
        if (peer.flights.isEmpty()) {
            peers.remove(node);
        }
        return answered;
    }

    /** Continues without the peers that have fallen silent. */
    void tick() {
        peers.values()
                .removeIf(peer -> isSilent(peer)
                        && peer.flights.stream()
                                .allMatch(flight -> flight.upload().hasEnded()));
        requestRun();
    }

    /** Returns a moving average in bytes a second, or 0 unless moves have waited for the link since the previous call. */
    long measureMoveRate() {
        long nowNanos = loop.nanoTime();
        boolean backlogged = entries.keySet().stream().anyMatch(Target::isWinner);
        if (!backlogged || backlogNanos == Timing.NEVER) {
            moveBytesPerSecond = 0;
        } else {
            long sample = 1 + (long) (movedBytes / Timing.toSeconds(Math.max(1, nowNanos - backlogNanos)));
            moveBytesPerSecond = moveBytesPerSecond == 0 ? sample : (moveBytesPerSecond + sample) / 2;
        }
        movedBytes = 0;
        backlogNanos = backlogged ? nowNanos : Timing.NEVER;
        return moveBytesPerSecond;
    }

    void requestRun() {
        if (!runRequested && (!entries.isEmpty() || (turns != null && turns.isRequested()))) {
            runRequested = true;
            loop.execute(() -> {
                while (serveNextEntry()) {
                    // Each call uses some of the window, or removes an entry.
                }
                runRequested = false;
            });
        }
    }

    private boolean serveNextEntry() {
        long nowNanos = loop.nanoTime();
        reservations.values().removeIf(reservation -> nowNanos - reservation.startNanos() > RESERVATION_TIMEOUT);
        long reservedBytes = 0;
        for (Reservation reservation : reservations.values()) {
            reservedBytes += reservation.bytes();
        }
        Entry last = findReachable(Priority.FINAL);
        Entry turn = findReachable(Priority.TURN);
        boolean turnGranted = updateTurn(turn, /* stopping= */ last != null || !reservations.isEmpty(), nowNanos);
        if (last != null) {
            return sendFrame(last, 0, nowNanos);
        }
        Entry periodic = findReachable(Priority.PERIODIC);
        if (periodic == null) {
            periodicCreditBytes = 0;
        } else if (periodicCreditBytes > 0) {
            return sendFrame(periodic, reservedBytes, nowNanos);
        }
        if (turn != null
                && turnGranted
                && (reservations.isEmpty() || reservedBytes + turn.bytes() <= window.getWindowBytes(nowNanos))) {
            remove(turn.target());
            reservations.put(turn.target(), new Reservation(turn.bytes(), nowNanos));
            turnUsed = turns != null && turns.isRequested();
            turn.target().startTurn();
            return true;
        }
        Entry move = findReachable(Priority.MOVE);
        Entry next = move != null ? move : periodic;
        return next != null && sendFrame(next, reservedBytes, nowNanos);
    }

    /** Returns whether the site's other machines let {@code next} stop. One that is sent in two round trips does not ask. */
    private boolean updateTurn(@Nullable Entry next, boolean stopping, long nowNanos) {
        if (turns == null) {
            return true;
        }
        boolean required =
                next != null && next.bytes() > 2 * window.getWindowBytes(nowNanos) && window.hasMetQueue(nowNanos);
        if (turnUsed ? !stopping : !required) {
            turnUsed = false;
            turns.endTurn();
        }
        boolean granted = (required || turnUsed) && turns.requestTurn();
        return granted || !required;
    }

    /** Returns the first entry whose peer is not what holds the link up. */
    private @Nullable Entry findReachable(Priority priority) {
        for (Entry entry : getQueue(priority)) {
            Peer peer = peers.get(entry.target().getNode());
            if (peer == null || !isSilent(peer)) {
                return entry;
            }
        }
        return null;
    }

    private boolean sendFrame(Entry entry, long reservedBytes, long nowNanos) {
        long freeBytes = window.getFreeBytes(entry.target().getNode(), nowNanos) - reservedBytes;
        if (freeBytes < UPLINK_FRAME_BYTES
                || (rateMbps < Double.POSITIVE_INFINITY && bucket.getNextNanos() > nowNanos)) {
            return false;
        }
        // Several frames to a window keep the replies coming.
        long frameBytes = Math.min(freeBytes, Math.max(minFrameBytes, window.getWindowBytes(nowNanos) / 4));
        boolean periodic = entry.priority() == Priority.PERIODIC;
        if (periodic) {
            // It returns at the end of the queue.
            remove(entry.target());
        }
        long previousBytes = sentBytes;
        entry.target()
                .sendFrame(batch, (int) Math.min(ChunkBatch.CAPACITY, frameBytes / ChunkFormat.NOMINAL_CHUNK_BYTES));
        periodicCreditBytes =
                Math.max(-minFrameBytes, periodicCreditBytes + (periodic ? -1 : 1) * (sentBytes - previousBytes));
        return true;
    }

    private void sendTransfer(Target target, StateTransfer.Builder transfer) {
        lastSentNanos = Math.max(loop.nanoTime(), lastSentNanos + 1);
        unansweredNanosByNode.putIfAbsent(target.getNode(), lastSentNanos);
        network.send(
                target.getNode(),
                Frame.newBuilder()
                        .setStateTransfer(transfer.setKey(target.getKey()).setSentNanos(lastSentNanos))
                        .build());
    }

    private boolean isSilent(Peer peer) {
        return loop.nanoTime() - peer.progressNanos > SILENCE_TIMEOUT;
    }

    private NavigableSet<Entry> getQueue(Priority priority) {
        return Objects.requireNonNull(queues.get(priority));
    }
}
