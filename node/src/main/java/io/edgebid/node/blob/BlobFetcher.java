package io.edgebid.node.blob;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.edgebid.core.model.BlobBuffers;
import io.edgebid.core.model.FrameSender;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BlobChunk;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.BlobTransfer;
import io.edgebid.node.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** Copies blobs from other nodes, or from this node's worker, to a destination: a few at a time, from whichever source answers. */
final class BlobFetcher {
    /** A further fetch fails at once. */
    private static final int MAX_WAITING_COUNT = 4096;

    private static final long REPLY_TIMEOUT = Timing.fromMillis(400);
    /** A fetch fails after this many timeouts in a row, or one for each source if that is more. */
    private static final int MAX_TIMEOUT_COUNT = 4;
    /** For this long after a timeout, a source is asked last. */
    private static final long SILENCE_RETENTION = Timing.fromMillis(5000);

    enum Result {
        STORED,
        /** Every source has said that it lacks the blob. */
        ABSENT,
        UNREACHABLE
    }

    interface Destination {
        /** Returns whether the blob need not be fetched. */
        boolean touchBlob(BlobReference blob);

        /** {@code data} is valid until {@code onStored} runs. */
        void storeBlob(BlobReference blob, ByteString data, Runnable onStored);
    }

    private static final class Fetch {
        final BlobReference blob;
        /** The first is being asked. */
        final SequencedSet<NodeId> sources = new LinkedHashSet<>();

        final Map<Object, Consumer<Result>> callbacks = new LinkedHashMap<>();
        byte[] data = new byte[0];
        int missingChunks;
        long requestNumber;
        long progressNanos;
        boolean answered;
        int timeoutCount;

        Fetch(BlobReference blob) {
            this.blob = blob;
        }

        /** Once all chunks have arrived, it only waits for the destination. */
        boolean isWaitingFor(NodeId source) {
            return missingChunks != 0 && sources.getFirst().equals(source);
        }
    }

    private final NodeId self;
    private final EventLoop loop;
    private final FrameSender sender;
    private final LocalBlobs blobs;
    private final BufferPool buffers;
    private final Destination destination;
    private final Map<BlobReference, Fetch> fetches = new HashMap<>();
    private final List<Fetch> activeFetches = new ArrayList<>();
    private final Queue<Fetch> waitingFetches = new ArrayDeque<>();
    private final Map<NodeId, Long> timeoutNanosBySource = new HashMap<>();
    private long requestCount;
    private int activeBufferBytes;

    BlobFetcher(
            NodeId self,
            EventLoop loop,
            FrameSender sender,
            LocalBlobs blobs,
            BufferPool buffers,
            Destination destination) {
        this.self = self;
        this.loop = loop;
        this.sender = sender;
        this.blobs = blobs;
        this.buffers = buffers;
        this.destination = destination;
    }

    /** Runs {@code onEnded} once, perhaps inside this call, unless a later call for this blob and caller replaces it. */
    void fetchBlob(BlobReference blob, List<NodeId> sources, Object caller, Consumer<Result> onEnded) {
        if (destination.touchBlob(blob)) {
            onEnded.accept(Result.STORED);
            return;
        }
        if (!fetches.containsKey(blob) && waitingFetches.size() >= MAX_WAITING_COUNT) {
            onEnded.accept(Result.UNREACHABLE);
            return;
        }
        Fetch fetch = fetches.computeIfAbsent(blob, _ -> {
            Fetch created = new Fetch(blob);
            waitingFetches.add(created);
            return created;
        });
        fetch.sources.addAll(orderSources(blob, sources));
        fetch.callbacks.put(caller, onEnded);
        startFetches();
    }

    void handlePresence(NodeId source, BlobReference blob, boolean present) {
        Fetch fetch = fetches.get(blob);
        if (fetch == null || !fetch.isWaitingFor(source)) {
            return;
        }
        if (present) {
            fetch.answered = true;
        } else {
            fetch.sources.removeFirst();
            requestChunks(fetch);
        }
    }

    void handleChunk(NodeId source, BlobReference blob, BlobChunk chunk) {
        Fetch fetch = fetches.get(blob);
        int index = chunk.getIndex();
        if (fetch == null
                || index >= Integer.SIZE
                || (fetch.missingChunks & 1 << index) == 0
                || chunk.getData().size() != Chunks.getSize(blob, index)) {
            return;
        }
        // A source serves requests in order, so on a slow link the later ones are not overdue.
        for (Fetch other : activeFetches) {
            if (other.isWaitingFor(source) && other.requestNumber >= fetch.requestNumber) {
                other.progressNanos = loop.nanoTime();
                other.answered = true;
            }
        }
        fetch.timeoutCount = 0;
        chunk.getData().copyTo(fetch.data, index * Chunks.CHUNK_BYTES);
        fetch.missingChunks &= ~(1 << index);
        if (fetch.missingChunks != 0) {
            return;
        }
        if (BlobFiles.hasChecksum(blob, fetch.data)) {
            destination.storeBlob(
                    blob,
                    UnsafeByteOperations.unsafeWrap(fetch.data, 0, blob.getSize()),
                    () -> endFetch(fetch, Result.STORED));
        } else {
            endFetch(fetch, Result.UNREACHABLE);
        }
    }

    /** Asks again for what is overdue: the same source if it has answered, and otherwise the next. */
    void tick() {
        if (activeFetches.isEmpty()) {
            return;
        }
        long nowNanos = loop.nanoTime();
        timeoutNanosBySource.values().removeIf(timeoutNanos -> nowNanos - timeoutNanos > SILENCE_RETENTION);
        for (Fetch fetch : List.copyOf(activeFetches)) {
            if (fetch.missingChunks == 0 || nowNanos - fetch.progressNanos < REPLY_TIMEOUT) {
                continue;
            }
            if (fetch.answered) {
                fetch.timeoutCount = 0;
            } else {
                fetch.timeoutCount++;
                timeoutNanosBySource.put(fetch.sources.getFirst(), nowNanos);
                if (fetch.sources.size() > 1) {
                    cancelRequest(fetch);
                }
                fetch.sources.addLast(fetch.sources.getFirst());
            }
            if (fetch.timeoutCount >= Math.max(MAX_TIMEOUT_COUNT, fetch.sources.size())) {
                endFetch(fetch, Result.UNREACHABLE);
            } else {
                requestChunks(fetch);
            }
        }
    }

    /** The digest spreads the blobs over their sources. */
    private List<NodeId> orderSources(BlobReference blob, List<NodeId> sources) {
        List<NodeId> ordered = new ArrayList<>(sources);
        ordered.removeIf(self::equals);
        Collections.rotate(ordered, blob.getSha256().hashCode());
        ordered.sort(Comparator.comparing(timeoutNanosBySource::containsKey));
        return ordered;
    }

    private void startFetches() {
        while (activeBufferBytes < BlobBuffers.MAX_TOTAL_BYTES && !waitingFetches.isEmpty()) {
            Fetch fetch = waitingFetches.remove();
            activeFetches.add(fetch);
            activeBufferBytes += BlobBuffers.computeBufferBytes(fetch.blob.getSize());
            ByteString workerState = blobs.findWorkerState(fetch.blob);
            if (workerState != null) {
                destination.storeBlob(
                        fetch.blob, workerState, () -> loop.execute(() -> endFetch(fetch, Result.STORED)));
            } else {
                fetch.data = buffers.takeBuffer(fetch.blob.getSize());
                fetch.missingChunks = Chunks.maskAll(fetch.blob);
                requestChunks(fetch);
            }
        }
    }

    private void requestChunks(Fetch fetch) {
        if (fetch.sources.isEmpty() || fetch.missingChunks == 0) {
            fetch.missingChunks = 0;
            loop.execute(() -> endFetch(fetch, destination.touchBlob(fetch.blob) ? Result.STORED : Result.ABSENT));
            return;
        }
        fetch.requestNumber = ++requestCount;
        fetch.progressNanos = loop.nanoTime();
        fetch.answered = false;
        sendRequest(fetch.sources.getFirst(), fetch.blob, fetch.missingChunks);
    }

    private void sendRequest(NodeId source, BlobReference blob, int chunks) {
        BlobTransfer.Builder request = BlobTransfer.newBuilder().setRequestedChunks(chunks);
        sender.send(source, Chunks.toFrame(blob, request.setAcknowledging(isRemote(source))));
    }

    /** Otherwise a source that was only slow would send the blob too. */
    private void cancelRequest(Fetch fetch) {
        if (isRemote(fetch.sources.getFirst())) {
            sendRequest(fetch.sources.getFirst(), fetch.blob, 0);
        }
    }

    private boolean isRemote(NodeId source) {
        return !source.site().equals(self.site());
    }

    private void endFetch(Fetch fetch, Result result) {
        fetch.missingChunks = 0;
        fetches.remove(fetch.blob);
        activeFetches.remove(fetch);
        activeBufferBytes -= BlobBuffers.computeBufferBytes(fetch.blob.getSize());
        buffers.releaseBuffer(fetch.data);
        // Sources that were added after the last one answered have not been asked.
        Result finalResult = result == Result.ABSENT && !fetch.sources.isEmpty() ? Result.UNREACHABLE : result;
        fetch.callbacks.values().forEach(callback -> callback.accept(finalResult));
        startFetches();
    }
}
