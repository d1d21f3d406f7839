package io.edgebid.node.state;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.StateReferences;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateChunks;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateOffer;
import io.edgebid.core.proto.StatePosition;
import io.edgebid.core.proto.StateQuery;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.proto.StateRefusal;
import io.edgebid.core.proto.StateRequest;
import io.edgebid.core.proto.StateTransfer;
import io.edgebid.core.state.FetchRequest;
import io.edgebid.core.state.StateResult;
import io.edgebid.core.state.StateStatus;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that this node does with one task's states. */
final class TaskStates {
    private static final Logger LOGGER = LoggerFactory.getLogger(TaskStates.class);

    private final StateKey key;
    private final StoreContext context;
    private final FileCopies copies;
    private final Downloads downloads;
    private final Targets targets;
    /** When each node that sends states to this one last did so, or asked for its position. */
    private final Map<NodeId, Long> contactNanosBySource = new LinkedHashMap<>();

    private @Nullable Fetch fetch;
    private long fetchId;
    private long usedNanos;
    /** When a source last sent or announced chunks of a state that has not arrived yet. */
    private long incomingNanos = Timing.NEVER;

    private boolean idle;
    /** Why this node lacks the task's latest state. The next one clears it. */
    private String error = "";

    TaskStates(StateKey key, StoreContext context) {
        this.key = key;
        this.context = context;
        this.copies = new FileCopies(this, context);
        this.downloads = new Downloads(context.chunks(), context.batch());
        this.targets = new Targets(this, context);
    }

    StateKey getKey() {
        return key;
    }

    boolean isInSite(NodeId node) {
        return node.site().equals(context.self().site());
    }

    FileCopies getCopies() {
        return copies;
    }

    Targets getTargets() {
        return targets;
    }

    ChangeMeter getChanges() {
        return copies.getChanges();
    }

    long getUploadIntervalNanos() {
        return targets.getIntervalNanos();
    }

    @Nullable
    Manifest findNewest() {
        return context.states().findNewest(key);
    }

    @Nullable
    StateReference findNewestState() {
        return Manifest.findState(findNewest());
    }

    StateStatus describeStatus() {
        Map<NodeId, StateStatus.Copy> copiesByNode = new LinkedHashMap<>();
        String firstError = error;
        for (Target target : targets.viewAll()) {
            copiesByNode.put(target.getNode(), target.describeCopy());
            firstError = firstError.isEmpty() ? target.getError() : firstError;
        }
        return new StateStatus(
                findNewestState(),
                context.states().findDurable(key),
                Collections.unmodifiableMap(copiesByNode),
                idle,
                firstError);
    }

    void recordUse() {
        usedNanos = context.loop().nanoTime();
        setIdle(false);
    }

    /** Returns whether nothing would be lost with this object. */
    boolean isEmpty() {
        return idle
                && findNewest() == null
                && downloads.isEmpty()
                && targets.viewAll().isEmpty();
    }

    boolean isFetching() {
        return fetch != null;
    }

    void startFetch(long id, FetchRequest request, Consumer<StateResult> onFetched) {
        fetchId = id;
        if (fetch == null) {
            fetch = new Fetch(this, context, request);
        }
        copies.setEarlyFile(request.file());
        fetch.start(request, onFetched);
        requestTick();
    }

    /** Does nothing if a later fetch has replaced that one. */
    void stopFetch(long id) {
        if (fetch != null && id == fetchId) {
            fetch.close();
            fetch = null;
            copies.setEarlyFile(null);
        }
    }

    void remove() {
        stopFetch(fetchId);
        copies.cancelAll();
        downloads.discardAll();
        targets.close();
        context.states().removeState(key);
    }

    /** Has {@link #tick} called once, within {@link Timing#TICK_INTERVAL}. */
    void requestTick() {
        context.onTickRequested().accept(this);
    }

    void tick() {
        targets.tick();
        if (fetch != null) {
            fetch.review();
            requestTick();
        }
    }

    void startRound() {
        targets.viewAll().forEach(Target::startRound);
        tick();
        long nowNanos = context.loop().nanoTime();
        if (!downloads.isEmpty()) {
            downloads.discardObsolete(findNewestState(), nowNanos);
        }
        setIdle(fetch == null
                && copies.isIdle()
                && nowNanos - usedNanos > Target.IDLE_QUERY_INTERVAL + Timing.SITE_LEASE_RENEWAL_INTERVAL);
    }

    void addSavedState(Manifest manifest) {
        targets.recordSave();
        addState(manifest);
        if (manifest.state.getIsFinal()) {
            context.states().expediteCommit();
            targets.handleFinalState();
        }
    }

    void setError(String newError) {
        error = newError;
        context.onStatusChanged().accept(key);
    }

    /** Drops whatever has the corrupt chunk. The sources then send their states again, and the task's next save is whole. */
    void handleCorruption(StateException cause) {
        LOGGER.warn("dropping a state of task {} of site {}: {}", key.getTaskId(), key.getOrigin(), cause.getMessage());
        copies.dropCorruptManifest();
        Manifest newest = findNewest();
        if (newest != null && newest.isCorrupt()) {
            context.states().removeState(key);
            error = cause.toFailure().message();
            notifySources();
            handleNewestChanged();
        }
    }

    /** Tells each source this node's position. */
    void notifySources() {
        contactNanosBySource.values().removeIf(nanos -> context.loop().nanoTime() - nanos > Timing.LINK_TIMEOUT);
        for (NodeId source : contactNanosBySource.keySet()) {
            context.sendTransfer(source, StateTransfer.newBuilder().setKey(key).setPosition(describePosition()));
        }
    }

    void recordSource(NodeId source) {
        contactNanosBySource.put(source, context.loop().nanoTime());
    }

    void handlePosition(NodeId node, StatePosition position, long sentNanos, @Nullable Upload answered) {
        Target target = targets.findTarget(node);
        if (target != null) {
            target.handlePosition(position, sentNanos, answered);
            context.onStatusChanged().accept(key);
        }
    }

    void handleOffer(NodeId node, StateOffer offer, long requestNanos) {
        if (fetch != null) {
            fetch.handleOffer(node, offer, requestNanos);
        }
    }

    /** Returns the reply to a node that is about to run the task. */
    StateOffer.Builder handleRequest(NodeId node, StateRequest request) {
        recordUse();
        targets.handleRequest(node, request);
        Target target = targets.findTarget(node);
        StateOffer.Builder offer = StateOffer.newBuilder()
                .setCopyDeferred(target != null && target.isCopyDeferred())
                .setDownloading(context.loop().nanoTime() - incomingNanos < Timing.OUTAGE_TIMEOUT);
        StateReference newest = findNewestState();
        return newest == null ? offer : offer.setNewest(newest);
    }

    StatePosition.Builder describePosition() {
        StatePosition.Builder position = StatePosition.newBuilder();
        Manifest newest = findNewest();
        StateReference durable = context.states().findDurable(key);
        if (newest != null) {
            position.setReceived(newest.state);
        }
        return durable == null ? position : position.setDurable(durable);
    }

    /** Returns the reply to a source's query. */
    StatePosition.Builder handleQuery(StateQuery query) {
        try {
            context.chunks().checkRoom(query.getRequiredBytes());
            if (query.getRequiredBytes() > 0) {
                incomingNanos = context.loop().nanoTime();
            }
            return describePosition();
        } catch (StateException e) {
            return describeRefusal(e.toFailure().message());
        }
    }

    /** Returns the reply to a frame from a source. */
    StatePosition.Builder handleChunks(NodeId source, StateChunks frame) {
        String problem = ChunkFrames.findProblem(frame, context.chunks().getFormat());
        if (problem != null) {
            return describeRefusal("invalid frame: " + problem);
        }
        Manifest newest = findNewest();
        try {
            Manifest received = null;
            if (StateReferences.isNewer(frame.getState(), Manifest.findState(newest))) {
                received =
                        downloads.addFrame(source, frame, newest, context.loop().nanoTime());
                copies.handleChunks(frame);
            }
            if (!downloads.isEmpty()) {
                incomingNanos = context.loop().nanoTime();
            }
            if (received != null) {
                incomingNanos = Timing.NEVER;
                addState(received);
                received.release();
                if (targets.viewAll().isEmpty()) {
                    copies.releaseOutdatedManifest();
                }
            }
            return describePosition();
        } catch (Downloads.BaseMismatchException _) {
            copies.setEarlyFile(null);
            return describePosition().setRefusal(StateRefusal.STATE_REFUSAL_BASE_MISMATCH);
        } catch (StateException e) {
            setError(e.toFailure().message());
            if (fetch != null) {
                fetch.finish(e.toFailure());
            }
            return describeRefusal(error);
        }
    }

    private StatePosition.Builder describeRefusal(String detail) {
        return describePosition()
                .setRefusal(StateRefusal.STATE_REFUSAL_NOT_STORED)
                .setDetail(detail);
    }

    private void addState(Manifest manifest) {
        context.states().addState(key, manifest);
        error = "";
        handleNewestChanged();
    }

    private void handleNewestChanged() {
        downloads.discardObsolete(findNewestState(), context.loop().nanoTime());
        targets.viewAll().forEach(Target::review);
        context.onStatusChanged().accept(key);
        copies.startNextIfReady();
        if (fetch != null) {
            fetch.review();
        }
    }

    private void setIdle(boolean newIdle) {
        if (idle != newIdle) {
            idle = newIdle;
            context.onStatusChanged().accept(key);
        }
    }
}
