package io.edgebid.node.state;

import io.edgebid.core.model.StateReferences;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateReference;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The newest state of each task on this node's disk. One commit makes all recent changes durable: first their chunks, and then the index. */
final class LocalStates {
    /** Between commits. No move waits for one, since a state is in two machines' memory before a ledger names it. */
    private static final long COMMIT_INTERVAL = Timing.fromMillis(1000);

    private final EventLoop loop;
    private final Disk disk;
    private final ChunkFile chunks;
    private final StateIndex index;
    private final Consumer<StateKey> onCommitted;
    private final Map<StateKey, Manifest> newestManifests = new LinkedHashMap<>();
    private final Map<StateKey, Manifest> durableManifests;
    private final Set<StateKey> changedKeys = new LinkedHashSet<>();
    private long commitNanos = Timing.NEVER;
    private boolean committing;

    private boolean expedited;
    private long wakeNanos = Long.MAX_VALUE;

    /** Reads the index, which blocks. */
    LocalStates(Disk disk, EventLoop loop, ChunkFile chunks, Consumer<StateKey> onCommitted) throws IOException {
        this.loop = loop;
        this.disk = disk;
        this.chunks = chunks;
        this.index = new StateIndex(disk, StateIndex.NAME, chunks.getFormat());
        this.onCommitted = onCommitted;
        this.durableManifests = index.readManifests(chunks);
        durableManifests.forEach((key, manifest) -> newestManifests.put(key, manifest.retain()));
        chunks.truncateFreeEnd();
    }

    List<StateKey> listKeys() {
        return List.copyOf(newestManifests.keySet());
    }

    @Nullable
    Manifest findNewest(StateKey key) {
        return newestManifests.get(key);
    }

    /** Returns null also if the state is corrupt, or its removal is yet to be committed. */
    @Nullable
    StateReference findDurable(StateKey key) {
        Manifest durable = durableManifests.get(key);
        Manifest newest = newestManifests.get(key);
        return durable == null
                        || newest == null
                        || StateReferences.isNewer(durable.state, newest.state)
                        || durable.isCorrupt()
                ? null
                : durable.state;
    }

    /** Commits soon, since this node may have the only copy of a final state. */
    void expediteCommit() {
        expedited = true;
        commitIfDue();
    }

    /** Keeps {@code manifest} if it is the task's newest. The caller still holds it. */
    void addState(StateKey key, Manifest manifest) {
        if (StateReferences.isNewer(manifest.state, Manifest.findState(newestManifests.get(key)))) {
            Manifest.releaseIfPresent(newestManifests.put(key, manifest.retain()));

            markChanged(key);
        }
    }

    /**
     * Writes an index of the newest states to the file {@code indexName}. Their slots are not reused until the action that
     * {@code onPinned} gets has run.
     */
    void pinStates(String indexName, Consumer<Runnable> onPinned) {
        Map<StateKey, Manifest> pinned = new LinkedHashMap<>(newestManifests);
        pinned.values().forEach(Manifest::retain);
        loop.executeInBackground(
                () -> {
                    StateIndex snapshot = new StateIndex(disk, indexName, chunks.getFormat());
                    snapshot.rewrite(pinned);
                    snapshot.close();
                    return pinned;
                },
                _ -> onPinned.accept(() -> pinned.values().forEach(Manifest::release)));
    }

    void removeState(StateKey key) {
        Manifest removed = newestManifests.remove(key);
        if (removed != null) {
            removed.release();
            markChanged(key);
        }
    }

    private void markChanged(StateKey key) {
        changedKeys.add(key);
        commitIfDue();
    }

    private void commitIfDue() {
        if (committing || changedKeys.isEmpty()) {
            return;
        }
        long delayNanos = commitNanos + (expedited ? Timing.REPLY_TIMEOUT : COMMIT_INTERVAL) - loop.nanoTime();
        if (delayNanos <= 0) {
            startCommit();
        } else if (loop.nanoTime() + delayNanos < wakeNanos) {
            wakeNanos = loop.nanoTime() + delayNanos;
            loop.schedule(delayNanos, () -> {
                wakeNanos = Long.MAX_VALUE;
                commitIfDue();
            });
        }
    }

    private void startCommit() {
        committing = true;
        expedited = false;

        commitNanos = loop.nanoTime();
        List<StateIndex.Change> changes = new ArrayList<>();
        for (StateKey key : changedKeys) {
            Manifest next = newestManifests.get(key);
            changes.add(new StateIndex.Change(key, durableManifests.get(key), next == null ? null : next.retain()));
        }
        changedKeys.clear();
        Map<StateKey, Manifest> snapshot = index.isRewriteDue() ? new LinkedHashMap<>(newestManifests) : null;
        chunks.syncSlots(() -> loop.executeInBackground(
                () -> {
                    if (snapshot != null) {
                        index.rewrite(snapshot);
                    } else {
                        index.append(changes);
                    }
                    return changes;
                },
                this::finishCommit));
    }

    /** Only now may the slots of the replaced states be reused. */
    private void finishCommit(List<StateIndex.Change> changes) {
        for (StateIndex.Change change : changes) {
            Manifest.releaseIfPresent(change.previous());
            if (change.next() == null) {
                durableManifests.remove(change.key());
            } else {
                durableManifests.put(change.key(), change.next());
            }
        }
        chunks.shrinkIfMostlyFree();
        committing = false;
        changes.forEach(change -> onCommitted.accept(change.key()));
        commitIfDue();
    }
}
