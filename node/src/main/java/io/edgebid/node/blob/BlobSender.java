package io.edgebid.node.blob;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.edgebid.core.model.FrameSender;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.TokenBucket;
import io.edgebid.core.proto.BlobChunk;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.BlobTransfer;
import io.edgebid.core.state.CongestionWindow;
import io.edgebid.node.platform.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requested chunks at a limited rate, in the order of their requests unless the disk or the receiver is late.
 * A receiver that acknowledges gets them within a {@link CongestionWindow}, and none again that is still in flight.
 */
final class BlobSender {
    /** A further request gets no reply, and so is repeated. */
    private static final int MAX_REQUEST_COUNT = 4096;
    /** The oldest requests, whose blobs are in memory or being read. */
    private static final int READ_AHEAD_COUNT = 4;
    /** A timer that ran late is made up for, by at most this much. */
    private static final long MAX_BURST_NANOS = Timing.fromMillis(2);

    private record Key(NodeId receiver, BlobReference blob) {}

    private record ChunkKey(Key key, int index) {}

    private static final class Upload {
        int chunks;
        boolean reading;
        boolean acknowledging;

        /** Set once it is in memory. */
        @Nullable
        ByteString data;

        /** Has {@link #data}, unless that is a worker's state. */
        byte[] buffer = new byte[0];
    }

    private final EventLoop loop;
    private final FrameSender sender;
    private final LocalBlobs blobs;
    private final BufferPool buffers;
    private final DoubleSupplier rateMbps;
    private final SequencedMap<Key, Upload> uploads = new LinkedHashMap<>();
    private final TokenBucket bucket = new TokenBucket(MAX_BURST_NANOS);
    /** A chunk may overdraw it. In units of whole chunks, each voter would keep several in a narrow link's queue. */
    private final CongestionWindow<NodeId> window = new CongestionWindow<>(Chunks.CHUNK_BYTES / 8);

    /** Includes every chunk that is in flight. */
    private final Map<ChunkKey, Long> sentNanosByChunk = new LinkedHashMap<>();

    private final Map<NodeId, Long> contactNanosByReceiver = new HashMap<>();
    private long lastSentNanos = Timing.NEVER;
    private boolean wakeScheduled;

    BlobSender(EventLoop loop, FrameSender sender, LocalBlobs blobs, BufferPool buffers, DoubleSupplier rateMbps) {
        this.loop = loop;
        this.sender = sender;
        this.blobs = blobs;
        this.buffers = buffers;
        this.rateMbps = rateMbps;
    }

    void handleRequest(NodeId receiver, BlobReference blob, int chunks, boolean acknowledging) {
        if (acknowledging) {
            contactNanosByReceiver.put(receiver, loop.nanoTime());
        }
        Key key = new Key(receiver, blob);
        ByteString workerState = blobs.findWorkerState(blob);
        if (chunks == 0) {
            removeUpload(key);
        } else if (!blobs.touchBlob(blob) && workerState == null) {
            sendPresence(key, false, acknowledging);
        } else if (workerState == null && blobs.isReadOverdue()) {
            // Silence makes the receiver ask another source.
            return;
        } else if (uploads.size() < MAX_REQUEST_COUNT || uploads.containsKey(key)) {
            Upload upload = uploads.computeIfAbsent(key, _ -> new Upload());
            upload.chunks = chunks & Chunks.maskAll(blob) & ~maskChunksInFlight(key);
            upload.acknowledging = acknowledging;
            if (upload.data == null && !upload.reading) {
                upload.data = workerState;
            }
            // Its acknowledgement also shows which of the chunks in flight were lost.
            sendPresence(key, true, acknowledging);
            sendDueChunks();
        }
    }

    void handleAcknowledgement(NodeId receiver, long sentNanos) {
        // A later reading is of an earlier process's clock.
        if (sentNanos > lastSentNanos) {
            return;
        }
        long nowNanos = loop.nanoTime();
        window.recordAcknowledgement(receiver, sentNanos, Math.max(0, nowNanos - sentNanos), nowNanos);
        contactNanosByReceiver.put(receiver, nowNanos);
        sendDueChunks();
    }

    /** Continues with the other receivers once one is silent, and in the end forgets that one. */
    void tick() {
        sentNanosByChunk
                .entrySet()
                .removeIf(entry -> !window.isInFlight(entry.getKey().key().receiver(), entry.getValue()));
        long nowNanos = loop.nanoTime();
        contactNanosByReceiver.values().removeIf(contactNanos -> nowNanos - contactNanos > Timing.OUTAGE_TIMEOUT);
        if (uploads.isEmpty()) {
            return;
        }
        uploads.entrySet().stream()
                .filter(entry -> entry.getValue().acknowledging
                        && !contactNanosByReceiver.containsKey(entry.getKey().receiver()))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::removeUpload);
        sendDueChunks();
    }

    private int maskChunksInFlight(Key key) {
        int mask = 0;
        for (int chunks = Chunks.maskAll(key.blob()); chunks != 0; chunks &= chunks - 1) {
            int index = Integer.numberOfTrailingZeros(chunks);
            Long sentNanos = sentNanosByChunk.get(new ChunkKey(key, index));
            if (sentNanos != null && window.isInFlight(key.receiver(), sentNanos)) {
                mask |= 1 << index;
            }
        }
        return mask;
    }

    private void sendDueChunks() {
        long nowNanos = loop.nanoTime();
        while (bucket.getNextNanos() <= nowNanos) {
            Map.Entry<Key, Upload> next = findNextUpload(nowNanos);
            if (next == null) {
                break;
            }
            Upload upload = next.getValue();
            if (upload.chunks != 0 && upload.data == null) {
                readBlob(next.getKey(), upload);
                break;
            }
            if (upload.chunks != 0 && upload.data != null) {
                sendChunk(next.getKey(), upload, upload.data, Integer.numberOfTrailingZeros(upload.chunks));
                upload.chunks &= upload.chunks - 1;
            }
            if (upload.chunks == 0) {
                removeUpload(next.getKey());
            }
        }
        uploads.entrySet().stream()
                .limit(READ_AHEAD_COUNT)
                .forEach(entry -> readBlob(entry.getKey(), entry.getValue()));
        if (!uploads.isEmpty() && bucket.getNextNanos() > nowNanos && !wakeScheduled) {
            wakeScheduled = true;
            loop.schedule(bucket.getNextNanos() - nowNanos, () -> {
                wakeScheduled = false;
                sendDueChunks();
            });
        }
    }

    private Map.@Nullable Entry<Key, Upload> findNextUpload(long nowNanos) {
        boolean readOverdue = blobs.isReadOverdue();
        return uploads.entrySet().stream()
                .filter(entry -> !readOverdue || entry.getValue().data != null)
                .filter(entry -> !entry.getValue().acknowledging
                        || window.canSend(entry.getKey().receiver(), nowNanos))
                .findFirst()
                .orElse(null);
    }

    private void removeUpload(Key key) {
        Upload upload = uploads.remove(key);
        if (upload != null) {
            buffers.releaseBuffer(upload.buffer);
        }
    }

    private void readBlob(Key key, Upload upload) {
        if (upload.reading || upload.data != null) {
            return;
        }
        upload.reading = true;
        byte[] buffer = buffers.takeBuffer(key.blob().getSize());
        blobs.readBlob(key.blob(), buffer, found -> {
            if (found) {
                upload.buffer = buffer;
                upload.data = UnsafeByteOperations.unsafeWrap(buffer);
            } else {
                buffers.releaseBuffer(buffer);
                uploads.remove(key, upload);
                sendPresence(key, false, upload.acknowledging);
            }
            sendDueChunks();
        });
    }

    private void sendChunk(Key key, Upload upload, ByteString data, int index) {
        int offset = index * Chunks.CHUNK_BYTES;
        int size = Chunks.getSize(key.blob(), index);
        bucket.recordCost((long) (size * 8_000.0 / rateMbps.getAsDouble()), loop.nanoTime());
        byte[] copy = data.substring(offset, offset + size).toByteArray();
        BlobChunk.Builder chunk = BlobChunk.newBuilder().setIndex(index).setData(UnsafeByteOperations.unsafeWrap(copy));
        sendTransfer(key, BlobTransfer.newBuilder().setChunk(chunk), upload.acknowledging);
        if (upload.acknowledging) {
            window.recordSend(key.receiver(), size, lastSentNanos, /* rateNeeded= */ true);
            sentNanosByChunk.put(new ChunkKey(key, index), lastSentNanos);
        }
    }

    private void sendPresence(Key key, boolean present, boolean acknowledging) {
        sendTransfer(key, BlobTransfer.newBuilder().setPresent(present), acknowledging);
    }

    private void sendTransfer(Key key, BlobTransfer.Builder transfer, boolean acknowledging) {
        if (acknowledging) {
            lastSentNanos = Math.max(loop.nanoTime(), lastSentNanos + 1);
            transfer.setSentNanos(lastSentNanos);
        }
        sender.send(key.receiver(), Chunks.toFrame(key.blob(), transfer));
    }
}
