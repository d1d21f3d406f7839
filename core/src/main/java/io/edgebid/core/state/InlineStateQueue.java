package io.edgebid.core.state;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.Confirm;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Prepare;
import io.edgebid.core.proto.SiteMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Sends a leader's messages that contain a state within a {@link CongestionWindow}, and all others at once. While the
 * window has room it changes nothing. Otherwise such a message waits here, where a repetition or a newer state replaces
 * it, and whatever in it renews a lease or commits a hold leaves without the state (journal/state-congestion.md).
 */
public final class InlineStateQueue {
    /** A state up to this size costs less than the rest of its message, and never waits. */
    private static final int MAX_NEGLIGIBLE_BYTES = 256;

    /** A confirm has the key of the prepare that it makes obsolete. */
    private record Key(String site, SiteMessage.BodyCase kind, String relayedOrigin, Attempt attempt) {}

    private record Entry(SiteMessage message, long queuedNanos, long replacedNanos) {}

    private record SentMessage(SiteMessage message, long sentNanos) {}

    private final CongestionWindow<String> window = new CongestionWindow<>(2 * Checkpoints.MAX_INLINE_BYTES);
    /** A task runs nowhere, or a move waits, until one of these has arrived. */
    private final Map<Key, Entry> urgentEntries = new LinkedHashMap<>();

    private final Map<Key, Entry> otherEntries = new LinkedHashMap<>();
    /** The periodic states, which take only the room that the others leave. */
    private final Map<Key, Entry> progressEntries = new LinkedHashMap<>();
    /** The messages that have just left the queue. A sender's timer, which began earlier, repeats them needlessly. */
    private final Map<Key, SentMessage> sentMessages = new HashMap<>();

    /** Returns whether the receiver of {@code messages} must acknowledge their envelope at once. */
    public static boolean containsState(List<SiteMessage> messages) {
        for (SiteMessage message : messages) {
            if (containsState(message)) {
                return true;
            }
        }
        return false;
    }

    public boolean isEmpty() {
        return !hasWaitingStatuses() && progressEntries.isEmpty();
    }

    private boolean hasWaitingStatuses() {
        return !urgentEntries.isEmpty() || !otherEntries.isEmpty();
    }

    /** The site has received the envelope that left at {@code sentNanos}. */
    public void recordAcknowledgement(String site, long sentNanos, long rttNanos, long nowNanos) {
        window.recordAcknowledgement(site, sentNanos, rttNanos, nowNanos);
    }

    /** The site's previous leader may have lost what it was sent. */
    public void handleLeaderChange(String site) {
        sentMessages.keySet().removeIf(key -> key.site().equals(site));
    }

    /** Queues the states that must wait, and returns the messages to send now. */
    public List<SiteMessage> filterMessages(String site, List<SiteMessage> messages, long nowNanos) {
        if (!hasWaitingStatuses() && !containsState(messages)) {
            return messages;
        }
        List<SiteMessage> passed = new ArrayList<>();
        for (SiteMessage message : messages) {
            if (!containsState(message)) {
                if (message.hasStatus()) {
                    // The waiting status would arrive later, and undo this one.
                    Key key = createKey(site, message);
                    urgentEntries.remove(key);
                    otherEntries.remove(key);
                }
                passed.add(message);
            } else if ((message.hasProgress() ? isEmpty() : !hasWaitingStatuses())
                    && !isRepetition(site, message, nowNanos)
                    && window.getFreeBytes(site, nowNanos) >= message.getSerializedSize()) {
                window.recordSend(site, message.getSerializedSize(), nowNanos, isAwaited(message));
                passed.add(message);
            } else {
                queueMessage(site, message, nowNanos, passed);
            }
        }
        return passed;
    }

    /** Passes each waiting message for which the window has room to {@code sender}, with its site. */
    public void takeMessages(long nowNanos, BiConsumer<String, SiteMessage> sender) {
        sentMessages.values().removeIf(sent -> nowNanos - sent.sentNanos() >= Timing.REPLY_TIMEOUT);
        takeMessages(urgentEntries, nowNanos, sender);
        takeMessages(otherEntries, nowNanos, sender);
        takeProgress(nowNanos, sender);
    }

    /** Waits for a free frame and then fills the window, since each envelope costs both leaders far more than a state in it. */
    private void takeProgress(long nowNanos, BiConsumer<String, SiteMessage> sender) {
        if (progressEntries.isEmpty() || !window.isOpen(nowNanos)) {
            return;
        }
        Iterator<Map.Entry<Key, Entry>> iterator = progressEntries.entrySet().iterator();
        while (iterator.hasNext()) {
            Map.Entry<Key, Entry> next = iterator.next();
            String site = next.getKey().site();
            Entry entry = next.getValue();
            int sizeBytes = entry.message().getSerializedSize();
            if (nowNanos - entry.replacedNanos() > Timing.LINK_TIMEOUT) {
                iterator.remove();
            } else if (window.getFreeBytes(site, nowNanos) >= sizeBytes) {
                iterator.remove();
                window.recordSend(site, sizeBytes, nowNanos, isLate(entry, nowNanos));
                sender.accept(site, entry.message());
            } else if (window.getFreeBytes(null, nowNanos) < sizeBytes) {
                return;
            }
        }
    }

    private static boolean isLate(Entry entry, long nowNanos) {
        return nowNanos - entry.queuedNanos() > Timing.SITE_LEASE_RENEWAL_INTERVAL / 2;
    }

    private void takeMessages(Map<Key, Entry> entries, long nowNanos, BiConsumer<String, SiteMessage> sender) {
        Iterator<Map.Entry<Key, Entry>> iterator = entries.entrySet().iterator();
        boolean open = window.isOpen(nowNanos);
        while (iterator.hasNext()) {
            Map.Entry<Key, Entry> next = iterator.next();
            String site = next.getKey().site();
            SiteMessage message = next.getValue().message();
            if (nowNanos - next.getValue().replacedNanos() > Timing.LINK_TIMEOUT) {
                // Its sender no longer repeats it.
                iterator.remove();
            } else if ((open && window.canSend(site, nowNanos)) || isWithinMinimum(site, message)) {
                sentMessages.put(next.getKey(), new SentMessage(removeLease(message), nowNanos));
                iterator.remove();
                boolean late = isLate(next.getValue(), nowNanos);
                window.recordSend(site, message.getSerializedSize(), nowNanos, late || isAwaited(message));
                sender.accept(site, message);
                open = window.isOpen(nowNanos);
            }
        }
    }

    /**
     * The echoes of busy leaders shrink the window too, and at its smallest it carries 60 states a second. So the moves to
     * each site may always have one in flight (journal/full-size-runs.md).
     */
    private boolean isWithinMinimum(String site, SiteMessage message) {
        return isAwaited(message) && window.getInFlightBytes(site) < Checkpoints.MAX_INLINE_BYTES;
    }

    private void queueMessage(String site, SiteMessage message, long nowNanos, List<SiteMessage> passed) {
        switch (message.getBodyCase()) {
            case LEASE_REQUEST -> passed.add(queueStatuses(site, message.getLeaseRequest(), nowNanos));
            case STATUS -> addEntry(site, message, isUrgent(message.getStatus()), nowNanos);
            case PROGRESS -> putEntry(progressEntries, createKey(site, message), message, nowNanos);
            case PREPARE -> {
                addEntry(site, message, /* urgent= */ false, nowNanos);
                passed.add(toMessage(
                        message.getPrepare().toBuilder().clearRevision().clearCheckpoint()));
            }
            case CONFIRM -> {
                addEntry(site, message, /* urgent= */ true, nowNanos);
                // The confirm may wait for longer than the hold lasts.
                Confirm confirm = message.getConfirm();
                Prepare.Builder commit = Prepare.newBuilder().setAttempt(confirm.getAttempt());
                passed.add(toMessage(confirm.hasLease() ? commit.setLease(confirm.getLease()) : commit));
            }
            default ->
                addEntry(site, message, isUrgent(message.getRelayedStatus().getStatus()), nowNanos);
        }
    }

    /** Returns the request without its states. It omits a stop, which without its state would lose that. */
    private SiteMessage queueStatuses(String site, LeaseRequest request, long nowNanos) {
        LeaseRequest.Builder passed = request.toBuilder().clearStatuses();
        for (PlacementStatus status : request.getStatusesList()) {
            if (!isSignificant(status.getCheckpoint())) {
                passed.addStatuses(status);
                continue;
            }
            addEntry(site, SiteMessage.newBuilder().setStatus(status).build(), isUrgent(status), nowNanos);
            if (!Checkpoints.isStopped(status)) {
                passed.addStatuses(status.toBuilder()
                        .setCheckpoint(
                                status.getCheckpoint().toBuilder().clearState().clearVersions()));
            }
        }
        return SiteMessage.newBuilder().setLeaseRequest(passed).build();
    }

    private void addEntry(String site, SiteMessage message, boolean urgent, long nowNanos) {
        if (isRepetition(site, message, nowNanos)) {
            return;
        }
        Key key = createKey(site, message);
        if (urgent) {
            otherEntries.remove(key);
        }
        putEntry(urgent ? urgentEntries : otherEntries, key, message, nowNanos);
    }

    /** A replacement keeps the position of its predecessor, so under overload no task starves. */
    private static void putEntry(Map<Key, Entry> entries, Key key, SiteMessage message, long nowNanos) {
        entries.merge(
                key,
                new Entry(message, nowNanos, nowNanos),
                (previous, _) -> new Entry(message, previous.queuedNanos(), nowNanos));
    }

    private boolean isRepetition(String site, SiteMessage message, long nowNanos) {
        SentMessage sent = sentMessages.isEmpty() ? null : sentMessages.get(createKey(site, message));
        return sent != null
                && nowNanos - sent.sentNanos() < Timing.REPLY_TIMEOUT
                && sent.message().equals(removeLease(message));
    }

    /** Returns whether a move waits for the message. */
    private static boolean isAwaited(SiteMessage message) {
        return message.hasPrepare() || message.hasConfirm() || isUrgent(message.getStatus());
    }

    private static boolean isUrgent(PlacementStatus status) {
        return Checkpoints.isStopped(status) || status.getCompleted() || status.getCheckpointRequestId() != 0;
    }

    private static boolean containsState(SiteMessage message) {
        return switch (message.getBodyCase()) {
            case PREPARE -> isSignificant(message.getPrepare().getCheckpoint());
            case CONFIRM -> isSignificant(message.getConfirm().getCheckpoint());
            case STATUS -> isSignificant(message.getStatus().getCheckpoint());
            case PROGRESS -> isSignificant(message.getProgress().getCheckpoint());
            case RELAYED_STATUS ->
                isSignificant(message.getRelayedStatus().getStatus().getCheckpoint());
            case LEASE_REQUEST ->
                message.getLeaseRequest().getStatusesList().stream()
                        .anyMatch(status -> isSignificant(status.getCheckpoint()));
            default -> false;
        };
    }

    private static boolean isSignificant(Checkpoint checkpoint) {
        return checkpoint.getState().size() > MAX_NEGLIGIBLE_BYTES;
    }

    private static Key createKey(String site, SiteMessage message) {
        SiteMessage.BodyCase kind = message.getBodyCase();
        return switch (kind) {
            case PREPARE -> new Key(site, kind, "", message.getPrepare().getAttempt());
            case CONFIRM ->
                new Key(
                        site,
                        SiteMessage.BodyCase.PREPARE,
                        "",
                        message.getConfirm().getAttempt());
            case RELAYED_STATUS ->
                new Key(
                        site,
                        kind,
                        message.getRelayedStatus().getOrigin(),
                        message.getRelayedStatus().getStatus().getAttempt());
            case PROGRESS ->
                new Key(
                        site,
                        kind,
                        "",
                        Attempt.newBuilder()
                                .setHoldId(message.getProgress().getHoldId())
                                .build());
            default -> new Key(site, kind, "", message.getStatus().getAttempt());
        };
    }

    /** Each repetition of a prepare or confirm has a new grant. */
    private static SiteMessage removeLease(SiteMessage message) {
        return switch (message.getBodyCase()) {
            case PREPARE -> toMessage(message.getPrepare().toBuilder().clearLease());
            case CONFIRM ->
                SiteMessage.newBuilder()
                        .setConfirm(message.getConfirm().toBuilder().clearLease())
                        .build();
            default -> message;
        };
    }

    private static SiteMessage toMessage(Prepare.Builder prepare) {
        return SiteMessage.newBuilder().setPrepare(prepare).build();
    }
}
