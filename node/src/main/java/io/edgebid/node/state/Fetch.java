package io.edgebid.node.state;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.StateReferences;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateOffer;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.proto.StateRequest;
import io.edgebid.core.proto.StateTransfer;
import io.edgebid.core.state.FetchRequest;
import io.edgebid.core.state.StateResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the holder of a task's newest state, and subscribes to that one alone. It asks the first holder at once, and the
 * others if that is late, or if a crash may have left any of them with the newest state.
 */
final class Fetch {
    /** A holder at the origin may be restarting with the only copy. Not for a loss that a crash is allowed. */
    private static final long ORIGIN_HOLDER_TIMEOUT = Timing.fromMillis(60_000);

    private record Offer(@Nullable StateReference newest, boolean downloading, long receivedNanos) {}

    private final TaskStates task;
    private final StoreContext context;
    private final Map<NodeId, Offer> offers = new LinkedHashMap<>();
    private FetchRequest request;
    private @Nullable Consumer<StateResult> onFetched;
    private @Nullable NodeId source;
    private long startNanos;
    /** When a newer state than this node's was last on offer. */
    private long progressNanos;

    private long sentNanos;

    Fetch(TaskStates task, StoreContext context, FetchRequest request) {
        this.task = task;
        this.context = context;
        this.request = request;
    }

    /** Replaces the request. A transfer that is under way continues. */
    void start(FetchRequest newRequest, Consumer<StateResult> callback) {
        finish(new StateResult.Failure(StateResult.Reason.CANCELLED, "a later fetch has replaced it"));
        request = newRequest;
        onFetched = callback;
        offers.clear();
        startNanos = context.loop().nanoTime();
        progressNanos = startNanos;
        sentNanos = Timing.NEVER;
        if (source == null && isExact() && !(request.urgent() && hasExpectedState())) {
            source = streamHolders().findFirst().orElse(null);
        }
        review();
    }

    void close() {
        finish(new StateResult.Failure(StateResult.Reason.CANCELLED, "the fetch was cancelled"));
        setSource(null);
    }

    /** Ends the wait, if there is one. */
    void finish(StateResult result) {
        Consumer<StateResult> callback = onFetched;
        onFetched = null;
        if (callback != null) {
            callback.accept(result);
        }
    }

    void handleOffer(NodeId node, StateOffer offer, long requestNanos) {
        long nowNanos = context.loop().nanoTime();
        // An earlier request's reply may lack the expected state, and a later reading is of another process's clock.
        if (requestNanos >= startNanos && requestNanos <= nowNanos) {
            offers.put(node, new Offer(offer.hasNewest() ? offer.getNewest() : null, offer.getDownloading(), nowNanos));
            if (offer.getCopyDeferred() && request.copyOptional()) {
                finish(checkRoom(offer.getNewest()));
            }
            review();
        }
    }

    private StateResult checkRoom(StateReference deferred) {
        try {
            context.chunks().checkRoom(context.chunks().getFormat().toNominalBytes(deferred.getSizeBytes()));
            return new StateResult.Failure(StateResult.Reason.DEFERRED, "the state changes wholly");
        } catch (StateException e) {
            return e.toFailure();
        }
    }

    void review() {
        long nowNanos = context.loop().nanoTime();
        offers.values().removeIf(offer -> nowNanos - offer.receivedNanos() > Timing.READINESS_TIMEOUT);
        if (onFetched != null) {
            reviewOffers(nowNanos);
        }
        if (onFetched == null && request.urgent()) {
            return;
        }
        if (nowNanos - sentNanos
                >= (onFetched == null ? Timing.SITE_LEASE_RENEWAL_INTERVAL : Timing.LEADER_CHANGE_TIMEOUT)) {
            listReceivers(/* firstRound= */ sentNanos == Timing.NEVER)
                    .forEach(node -> sendRequest(node, node.equals(source)));
            sentNanos = nowNanos;
        }
    }

    private void reviewOffers(long nowNanos) {
        StateReference local = task.findNewestState();
        if (!isExact() || !hasExpectedState()) {
            NodeId best = findBestHolder(local);
            if (best != null) {
                setSource(best);
            }
            if (best != null || offers.values().stream().anyMatch(Offer::downloading)) {
                progressNanos = nowNanos;
                return;
            }
            if (nowNanos - progressNanos < computeTimeoutNanos(local)) {
                return;
            }
        }
        if (local != null) {
            finish(new StateResult.Success(local, List.of()));
        } else if (!request.urgent() && streamSilentHolders().findAny().isPresent()) {
            finish(new StateResult.Failure(
                    StateResult.Reason.UNREACHABLE,
                    "no reply from " + streamSilentHolders().toList()));
        } else {
            finish(new StateResult.Failure(StateResult.Reason.LOST, "none of " + request.holders() + " has it"));
        }
    }

    /** Returns how long to wait for a newer state than {@code local}, although none is on offer. */
    private long computeTimeoutNanos(@Nullable StateReference local) {
        List<NodeId> silentHolders = streamSilentHolders().toList();
        if (!StateReferences.isLoss(request.expected(), local)) {
            return silentHolders.isEmpty() ? 0 : Timing.REPLY_TIMEOUT;
        }
        if (silentHolders.isEmpty()) {
            // The other nodes have been asked by then.
            return Timing.SITE_LEASE_RENEWAL_INTERVAL;
        }
        if (!request.urgent()) {
            return Checkpoints.MAX_COPY_DELAY;
        }
        if (silentHolders.stream().noneMatch(this::isAtOrigin)) {
            return Timing.OUTAGE_TIMEOUT;
        }
        // If the whole origin is silent, this node may be the one that is cut off.
        if (!isAtOrigin(context.self()) && offers.keySet().stream().noneMatch(this::isAtOrigin)) {
            return Long.MAX_VALUE;
        }
        boolean recent = local != null
                && request.expected().getRunningTimeMs() - local.getRunningTimeMs() <= Checkpoints.MAX_LOSS_MS;
        return recent ? Timing.OUTAGE_TIMEOUT : ORIGIN_HOLDER_TIMEOUT;
    }

    /** Of equal offers, prefers the current source's, and then the first. */
    private @Nullable NodeId findBestHolder(@Nullable StateReference local) {
        NodeId best = null;
        StateReference bestState = local;
        for (NodeId node : Stream.concat(Stream.ofNullable(source), offers.keySet().stream())
                .toList()) {
            Offer offer = offers.get(node);
            if (offer != null && StateReferences.isNewer(offer.newest(), bestState)) {
                best = node;
                bestState = offer.newest();
            }
        }
        return best;
    }

    private List<NodeId> listReceivers(boolean firstRound) {
        Offer offer = offers.get(source);
        boolean supplied = offer != null && !StateReferences.isNewer(request.expected(), offer.newest());
        if (onFetched == null || (source != null && isExact() && (supplied || firstRound))) {
            return Stream.ofNullable(source).toList();
        }
        // Each costs a connection, so they are asked only when the state would otherwise be lost.
        boolean late = request.urgent()
                && !supplied
                && StateReferences.isLoss(request.expected(), task.findNewestState())
                && (streamSilentHolders().findAny().isEmpty()
                        || context.loop().nanoTime() - progressNanos >= Timing.READINESS_TIMEOUT);
        return Stream.of(
                        Stream.ofNullable(source),
                        streamHolders(),
                        late ? request.otherNodes().stream() : Stream.<NodeId>empty())
                .flatMap(nodes -> nodes)
                .filter(node -> !node.equals(context.self()))
                .distinct()
                .toList();
    }

    private void setSource(@Nullable NodeId node) {
        if (Objects.equals(source, node)) {
            return;
        }
        if (source != null) {
            sendRequest(source, /* subscribed= */ false);
        }
        source = node;
        if (node != null) {
            sendRequest(node, /* subscribed= */ true);
        }
    }

    private void sendRequest(NodeId node, boolean subscribed) {
        StateRequest.Builder body = StateRequest.newBuilder()
                .setSubscribed(subscribed)
                .setUrgent(request.urgent())
                .setCopyOptional(request.copyOptional())
                .setPosition(task.describePosition());
        context.sendTransfer(
                node,
                StateTransfer.newBuilder()
                        .setKey(task.getKey())
                        .setSentNanos(context.loop().nanoTime())
                        .setRequest(body));
    }

    /** Returns whether the expected state will do. After a crash, a holder may have a later one. */
    private boolean isExact() {
        return !request.urgent() || request.expected().getIsFinal();
    }

    private boolean hasExpectedState() {
        return !StateReferences.isNewer(request.expected(), task.findNewestState());
    }

    private Stream<NodeId> streamHolders() {
        return request.holders().stream().filter(node -> !node.equals(context.self()));
    }

    private Stream<NodeId> streamSilentHolders() {
        return streamHolders().filter(node -> !offers.containsKey(node));
    }

    private boolean isAtOrigin(NodeId node) {
        return node.site().equals(task.getKey().getOrigin());
    }
}
