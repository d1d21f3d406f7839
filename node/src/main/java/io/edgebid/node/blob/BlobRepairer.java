package io.edgebid.node.blob;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.node.blob.BlobFetcher.Result;
import io.edgebid.node.platform.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Fetches the blobs that a voter's ledger names and its disk lacks, and reports those that no node of its site has. */
final class BlobRepairer {
    /** Leaves most fetches to the tasks that wait for one. */
    private static final int MAX_ACTIVE_COUNT = 4;
    /** How long a silent node, which may have the only copy, is waited for. */
    private static final long SILENT_NODE_TIMEOUT = Timing.fromMillis(60_000);

    private final EventLoop loop;
    private final LocalBlobs blobs;
    private final BlobFetcher fetcher;
    private final Supplier<List<NodeId>> voters;
    private final Supplier<List<NodeId>> siteNodes;
    private final Consumer<BlobReference> onLost;
    private final SequencedSet<BlobReference> waitingBlobs = new LinkedHashSet<>();
    private final Set<BlobReference> activeBlobs = new LinkedHashSet<>();
    private final Map<BlobReference, Long> firstFailureNanos = new HashMap<>();

    BlobRepairer(
            EventLoop loop,
            LocalBlobs blobs,
            BlobFetcher fetcher,
            Supplier<List<NodeId>> voters,
            Supplier<List<NodeId>> siteNodes,
            Consumer<BlobReference> onLost) {
        this.loop = loop;
        this.blobs = blobs;
        this.fetcher = fetcher;
        this.voters = voters;
        this.siteNodes = siteNodes;
        this.onLost = onLost;
    }

    /** Counts each blob that is on the disk as used. */
    void repairBlobs(Set<BlobReference> namedBlobs) {
        waitingBlobs.retainAll(namedBlobs);
        firstFailureNanos.keySet().retainAll(namedBlobs);
        for (BlobReference blob : namedBlobs) {
            if (!blobs.touchBlob(blob)) {
                waitingBlobs.add(blob);
            }
        }
        waitingBlobs.removeAll(activeBlobs);
        startRepairs();
    }

    private void startRepairs() {
        while (activeBlobs.size() < MAX_ACTIVE_COUNT && !waitingBlobs.isEmpty()) {
            BlobReference blob = waitingBlobs.removeFirst();
            activeBlobs.add(blob);
            // A former voter or a worker may have it too, but is asked only once the voters have failed.
            boolean exhaustive = firstFailureNanos.containsKey(blob);
            fetcher.fetchBlob(
                    blob,
                    (exhaustive ? siteNodes : voters).get(),
                    this,
                    result -> loop.execute(() -> endRepair(blob, result, exhaustive)));
        }
    }

    private void endRepair(BlobReference blob, Result result, boolean exhaustive) {
        activeBlobs.remove(blob);
        long nowNanos = loop.nanoTime();
        if (result == Result.STORED) {
            firstFailureNanos.remove(blob);
        } else if ((exhaustive && result == Result.ABSENT)
                || nowNanos - firstFailureNanos.computeIfAbsent(blob, _ -> nowNanos) >= SILENT_NODE_TIMEOUT) {
            onLost.accept(blob);
        }
        startRepairs();
    }
}
