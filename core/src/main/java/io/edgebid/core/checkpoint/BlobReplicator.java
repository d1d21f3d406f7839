package io.edgebid.core.checkpoint;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.Output;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.model.BlobBuffers;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.BlobCommand;
import io.edgebid.core.proto.BlobDeletion;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.StoreBlob;
import io.edgebid.core.proto.StoreBlobResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Has the site's voters copy blobs to their disks, a few at a time, and tells nodes which blobs they may delete. Nothing
 * here is durable: whoever names a blob repeats its message until it has taken effect.
 */
public final class BlobReplicator {
    /** Leaves room for the others while one source is unreachable. */
    private static final int MAX_BYTES_PER_SOURCE = BlobBuffers.MAX_TOTAL_BYTES / 2;

    /** Each time that a source is this much further away, as many more of its small blobs may be in transfer as of a local one. */
    private static final long ROUND_TRIP_STEP = Timing.fromMillis(10);

    /** A backup of a voter is whole only if the voter has each blob before its record, so the last one gets this long. */
    private static final long LAST_VOTER_TIMEOUT = Timing.fromMillis(1000);

    /** Of five or six voters, two may fail. */
    private static final int MAX_REQUIRED_COUNT = 3;

    /** The nodes of one site that have a blob. */
    record Source(String site, List<Integer> nodes) {}

    /**
     * Of the waiting requests with one key, only the latest is served, in the turn of the first. So under overload each
     * task stores fewer checkpoints, and none starves.
     *
     * @param id names the task within {@code site}
     * @param urgent a task runs nowhere until the blob is stored
     */
    record RequestKey(String site, String id, boolean urgent) {}

    private record Request(BlobReference blob, Source source, Runnable onStored, long nanos) {}

    private static final class Copy {
        final long id;
        final int costBytes;
        final Set<Integer> holders = new TreeSet<>();
        /** The voters whose last attempt has failed. */
        final Set<Integer> failedNodes = new HashSet<>();

        Request request;
        long sentNanos;
        long durableNanos = Timing.NEVER;

        Copy(long id, int costBytes, Request request) {
            this.costBytes = costBytes;
            this.id = id;
            this.request = request;
        }
    }

    private final LeaderContext context;
    private final Quorum quorum;
    private final WorkerLeases workers;
    private final PeerTable peers;
    private final Map<RequestKey, Request> urgentRequests = new LinkedHashMap<>();
    private final Map<RequestKey, Request> periodicRequests = new LinkedHashMap<>();
    private final Map<RequestKey, Copy> copies = new LinkedHashMap<>();
    private final List<Output.NodeFrame> frames = new ArrayList<>();
    private final Set<Integer> slowDiskNodes = new HashSet<>();

    private boolean startDue;

    public BlobReplicator(LeaderContext context, Quorum quorum, WorkerLeases workers, PeerTable peers) {
        this.peers = peers;
        this.context = context;
        this.quorum = quorum;
        this.workers = workers;
    }

    /** Runs {@code onStored} once a record may name the blob, or never. That record must be written inside the call. */
    void storeBlob(RequestKey key, BlobReference blob, Source source, Runnable onStored) {
        Request request = new Request(blob, source, onStored, context.getNowNanos());
        Copy copy = copies.get(key);
        if (copy != null && copy.request.blob().equals(blob)) {
            copy.request = request;
        } else {
            (key.urgent() ? urgentRequests : periodicRequests).put(key, request);
            startDue = true;
        }
    }

    void setDiskSlow(int node, boolean slow) {
        if (slow) {
            slowDiskNodes.add(node);
        } else {
            slowDiskNodes.remove(node);
        }
    }

    public void handleResult(int node, StoreBlobResult result) {
        copies.entrySet().stream()
                .filter(entry -> entry.getValue().id == result.getCopyId())
                .findFirst()
                .ifPresent(entry -> recordResult(entry.getKey(), entry.getValue(), node, result.getStored()));
    }

    /** The grant leaves once every earlier record has committed, so no committed row can still name these blobs. */
    public void handleDeletionRequest(int node, BlobDeletion request) {
        Set<BlobReference> expected = new HashSet<>();
        copies.values().forEach(copy -> expected.add(copy.request.blob()));
        Stream.concat(urgentRequests.values().stream(), periodicRequests.values().stream())
                .forEach(waiting -> expected.add(waiting.blob()));
        List<BlobReference> unused = request.getBlobsList().stream()
                .filter(blob -> !expected.contains(blob)
                        && !context.getLedger().viewBlobs().contains(blob))
                .toList();
        if (!unused.isEmpty()) {
            // A deposed leader would not know the records of its successor.
            context.requireLeadership();
            context.sendToNode(
                    node,
                    Frame.newBuilder()
                            .setBlobCommand(BlobCommand.newBuilder()
                                    .setDeletionGrant(
                                            request.toBuilder().clearBlobs().addAllBlobs(unused))));
        }
    }

    /** Repeats lost commands and ends the waits for a last voter. Runs {@code afterEach} after each copy. */
    public void tick(Runnable afterEach) {
        if (copies.isEmpty()) {
            return;
        }
        new LinkedHashMap<>(copies).forEach((key, copy) -> {
            if (!finishIfStored(key, copy) && context.getAge(copy.sentNanos) >= Timing.REPLY_TIMEOUT) {
                instructVoters(copy);
            }
            afterEach.run();
        });
    }

    /** Starts the copies that have room. Called after each batch of inputs. */
    public void startCopies() {
        if (startDue) {
            startDue = false;
            startCopies(urgentRequests);
            startCopies(periodicRequests);
        }
    }

    /** Moves the commands so far, which wait for no commit, to {@code output}. */
    public void drainFrames(List<Output.NodeFrame> output) {
        if (!frames.isEmpty()) {
            output.addAll(frames);
            frames.clear();
        }
    }

    private void startCopies(Map<RequestKey, Request> requests) {
        Iterator<Map.Entry<RequestKey, Request>> iterator = requests.entrySet().iterator();
        Map<Source, Integer> bytesBySource = new HashMap<>();
        int totalBytes = 0;
        for (Copy copy : copies.values()) {
            // One that only waits for its last voter does not count.
            if (copy.durableNanos == Timing.NEVER) {
                bytesBySource.merge(copy.request.source(), copy.costBytes, Integer::sum);
                totalBytes += copy.costBytes;
            }
        }
        while (totalBytes < BlobBuffers.MAX_TOTAL_BYTES && iterator.hasNext()) {
            Map.Entry<RequestKey, Request> entry = iterator.next();
            Request request = entry.getValue();
            if (context.getAge(request.nanos()) > Timing.OUTAGE_TIMEOUT) {
                iterator.remove();
            } else if (!copies.containsKey(entry.getKey())
                    && bytesBySource.getOrDefault(request.source(), 0) < MAX_BYTES_PER_SOURCE) {
                Copy copy = new Copy(context.generateId(), computeCostBytes(request), request);
                bytesBySource.merge(request.source(), copy.costBytes, Integer::sum);
                totalBytes += copy.costBytes;
                copies.put(entry.getKey(), copy);
                iterator.remove();
                instructVoters(copy);
            }
        }
    }

    /**
     * A small blob counts as less than the largest only as far as that fills a long link. Any more would wait in the disks'
     * queues, where an urgent copy cannot pass them.
     */
    private int computeCostBytes(Request request) {
        String site = request.source().site();
        long stepCount = context.isLocal(site)
                        || !peers.getPeer(site).getRtt().isMeasured()
                        || quorum.getVoters().stream().filter(this::isHealthy).count() < getRequiredCount()
                ? 0
                : peers.getPeer(site).getRtt().getMedianNanos() / ROUND_TRIP_STEP;
        return (int) Math.max(
                BlobBuffers.computeBufferBytes(request.blob().getSize()),
                Checkpoints.MAX_STATE_BYTES / (1 + stepCount));
    }

    private void recordResult(RequestKey key, Copy copy, int node, boolean stored) {
        if (!stored) {
            copy.failedNodes.add(node);
            long remainingCount = quorum.getVoters().stream()
                    .filter(voter -> copy.holders.contains(voter) || !copy.failedNodes.contains(voter))
                    .count();
            if (copy.durableNanos == Timing.NEVER && (isCrossingSites(copy) || remainingCount < getRequiredCount())) {
                removeCopy(key);
            }
            return;
        }
        boolean crossing = isCrossingSites(copy);
        copy.failedNodes.remove(node);
        if (copy.holders.add(node) && !finishIfStored(key, copy) && crossing) {
            instructVoters(copy);
        }
    }

    private boolean finishIfStored(RequestKey key, Copy copy) {
        List<Integer> voters = quorum.getVoters();
        if (voters.stream().filter(copy.holders::contains).count() < getRequiredCount()) {
            return false;
        }
        if (copy.durableNanos == Timing.NEVER) {
            copy.durableNanos = context.getNowNanos();
            startDue = true;
        }
        if (context.getAge(copy.durableNanos) < LAST_VOTER_TIMEOUT
                && voters.stream().anyMatch(voter -> !copy.holders.contains(voter) && isHealthy(voter))) {
            return false;
        }
        removeCopy(key);
        copy.request.onStored().run();
        return true;
    }

    /** One more than the voters that may fail at once. */
    private int getRequiredCount() {
        return Math.min(quorum.getCommitQuorum(), MAX_REQUIRED_COUNT);
    }

    private boolean isHealthy(int node) {
        return workers.isReporting(node) && !slowDiskNodes.contains(node);
    }

    /** Returns whether no node of this site has the blob yet, and its source is another site. */
    private boolean isCrossingSites(Copy copy) {
        return copy.holders.isEmpty() && !context.isLocal(copy.request.source().site());
    }

    /** Leaves out a voter with a slow disk while the others suffice. It repairs its disk at its own rate. */
    private List<Integer> listReceivers(Copy copy) {
        List<Integer> voters = quorum.getVoters();
        if (isCrossingSites(copy)) {
            int self = context.getNode().index();
            return List.of(
                    slowDiskNodes.contains(self)
                            ? voters.stream()
                                    .filter(this::isHealthy)
                                    .findFirst()
                                    .orElse(self)
                            : self);
        }
        long usableCount = voters.stream()
                .filter(voter ->
                        copy.holders.contains(voter) || (isHealthy(voter) && !copy.failedNodes.contains(voter)))
                .count();
        return voters.stream()
                .filter(voter -> !copy.holders.contains(voter))
                .filter(voter -> usableCount < getRequiredCount() || !slowDiskNodes.contains(voter))
                .toList();
    }

    private void removeCopy(RequestKey key) {
        copies.remove(key);
        startDue = true;
    }

    /** A blob crosses the link between two sites once: one voter fetches it, and the others from that one. */
    private void instructVoters(Copy copy) {
        copy.sentNanos = context.getNowNanos();
        Source source = copy.request.source();
        StoreBlob.Builder store = StoreBlob.newBuilder().setCopyId(copy.id).setBlob(copy.request.blob());
        if (context.isLocal(source.site())) {
            store.setSourceSite(source.site()).addAllSourceNodes(source.nodes()).addAllSourceNodes(copy.holders);
        } else if (copy.holders.isEmpty()) {
            store.setSourceSite(source.site()).addAllSourceNodes(source.nodes());
        } else {
            store.setSourceSite(context.getSiteId()).addAllSourceNodes(copy.holders);
        }
        Frame frame = Frame.newBuilder()
                .setBlobCommand(BlobCommand.newBuilder().setStore(store))
                .build();
        listReceivers(copy).forEach(node -> frames.add(new Output.NodeFrame(node, frame)));
    }
}
