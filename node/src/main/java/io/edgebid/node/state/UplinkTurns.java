package io.edgebid.node.state;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateTurn;
import io.edgebid.node.platform.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a site's congested uplink to one machine at a time, for a task that stops with much of its state unsent. Each such gap
 * would otherwise grow with the number of machines. The store of the site's leader keeps the queue. Nothing but gaps depends on
 * it, so a turn expires unless it is renewed, and begins at once while that store is silent.
 */
final class UplinkTurns {
    private record Request(long number, long receiptNanos) {}

    private final EventLoop loop;
    private final BiConsumer<NodeId, StateTurn> sender;
    private final Runnable onGranted;

    /** At the leader. The first has the uplink. */
    private final SequencedMap<NodeId, Request> requestsByNode = new LinkedHashMap<>();

    private @Nullable NodeId leader;
    private long turnNumber;
    private boolean requested;
    private boolean granted;
    private long sentNanos;
    private long unansweredNanos = Long.MAX_VALUE;

    /** {@code sender} also reaches this node. */
    UplinkTurns(EventLoop loop, BiConsumer<NodeId, StateTurn> sender, Runnable onGranted) {
        this.loop = loop;
        this.sender = sender;
        this.onGranted = onGranted;
    }

    void setLeader(NodeId newLeader) {
        leader = newLeader;
    }

    boolean isRequested() {
        return requested;
    }

    /** Asks for a turn, or renews the request. Returns whether it has begun. */
    boolean requestTurn() {
        if (leader == null) {
            return true;
        }
        long nowNanos = loop.nanoTime();
        if (!requested || Timing.isDueAtTick(nowNanos - sentNanos, Timing.TICK_INTERVAL)) {
            turnNumber += requested ? 0 : 1;
            requested = true;
            sentNanos = nowNanos;
            unansweredNanos = Math.min(unansweredNanos, nowNanos);
            sender.accept(leader, createMessage(turnNumber, /* isReply= */ false, /* active= */ true));
        }
        return granted || nowNanos - Timing.LEADER_CHANGE_TIMEOUT > unansweredNanos;
    }

    /** Also withdraws a request. */
    void endTurn() {
        if (requested && leader != null) {
            sender.accept(leader, createMessage(turnNumber, /* isReply= */ false, /* active= */ false));
        }
        requested = false;
        granted = false;
    }

    void handleMessage(NodeId node, StateTurn message) {
        if (!message.getIsReply()) {
            handleRequest(node, message);
            return;
        }
        unansweredNanos = Long.MAX_VALUE;
        if (requested && !granted && message.getActive() && message.getNumber() == turnNumber) {
            granted = true;
            onGranted.run();
        }
    }

    private void handleRequest(NodeId node, StateTurn message) {
        long nowNanos = loop.nanoTime();
        Map.Entry<NodeId, Request> previous = requestsByNode.firstEntry();
        requestsByNode.values().removeIf(request -> nowNanos - request.receiptNanos() > Timing.LEADER_CHANGE_TIMEOUT);
        if (message.getActive()) {
            requestsByNode.put(node, new Request(message.getNumber(), nowNanos));
            sendReply(node, message.getNumber());
        } else {
            requestsByNode.remove(node);
        }
        Map.Entry<NodeId, Request> next = requestsByNode.firstEntry();
        if (next != null && previous != null && !next.getKey().equals(previous.getKey())) {
            sendReply(next.getKey(), next.getValue().number());
        }
    }

    private void sendReply(NodeId node, long number) {
        boolean first = requestsByNode.firstEntry().getKey().equals(node);
        sender.accept(node, createMessage(number, /* isReply= */ true, /* active= */ first));
    }

    private static StateTurn createMessage(long number, boolean isReply, boolean active) {
        return StateTurn.newBuilder()
                .setNumber(number)
                .setIsReply(isReply)
                .setActive(active)
                .build();
    }
}
