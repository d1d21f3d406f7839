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
import io.edgebid.node.platform.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Sends the requested chunks at a limited rate, in the order of their requests unless the disk is late. */
final class BlobSender {
    /** A further request gets no reply, and so is repeated. */
    private static final int MAX_REQUEST_COUNT = 4096;
    /** The oldest requests, whose blobs are in memory or being read. */
    private static final int READ_AHEAD_COUNT = 4;
    /** A timer that ran late is made up for, by at most this much. */
    private static final long MAX_BURST_NANOS = Timing.fromMillis(2);

    private record Key(NodeId receiver, BlobReference blob) {}

    private static final class Upload {
        int chunks;
        boolean reading;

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
    private boolean wakeScheduled;

    BlobSender(EventLoop loop, FrameSender sender, LocalBlobs blobs, BufferPool buffers, DoubleSupplier rateMbps) {
        this.loop = loop;
        this.sender = sender;
        this.blobs = blobs;
        this.buffers = buffers;
        this.rateMbps = rateMbps;
    }

    void handleRequest(NodeId receiver, BlobReference blob, int chunks) {
        Key key = new Key(receiver, blob);
        ByteString workerState = blobs.findWorkerState(blob);
        if (!blobs.touchBlob(blob) && workerState == null) {
            sendPresence(key, false);
        } else if (workerState == null && blobs.isReadOverdue()) {
            // Silence makes the receiver ask another source.
            return;
        } else if (uploads.size() < MAX_REQUEST_COUNT || uploads.containsKey(key)) {
            Upload upload = uploads.computeIfAbsent(key, _ -> new Upload());
            upload.chunks = chunks & Chunks.maskAll(blob);
            if (upload.data == null && !upload.reading) {
                upload.data = workerState;
            }
            sendPresence(key, true);
            sendDueChunks();
        }
    }

    private void sendDueChunks() {
        long nowNanos = loop.nanoTime();
        while (!uploads.isEmpty() && bucket.getNextNanos() <= nowNanos) {
            Map.Entry<Key, Upload> oldest = findNextUpload();
            Upload upload = oldest.getValue();
            if (upload.data == null) {
                break;
            }
            if (upload.chunks != 0) {
                sendChunk(oldest.getKey(), upload.data, Integer.numberOfTrailingZeros(upload.chunks));
                upload.chunks &= upload.chunks - 1;
            }
            if (upload.chunks == 0) {
                uploads.remove(oldest.getKey());
                buffers.releaseBuffer(upload.buffer);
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

    private Map.Entry<Key, Upload> findNextUpload() {
        return blobs.isReadOverdue()
                ? uploads.entrySet().stream()
                        .filter(entry -> entry.getValue().data != null)
                        .findFirst()
                        .orElse(uploads.firstEntry())
                : uploads.firstEntry();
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
                sendPresence(key, false);
            }
            sendDueChunks();
        });
    }

    private void sendChunk(Key key, ByteString data, int index) {
        int offset = index * Chunks.CHUNK_BYTES;
        int size = Chunks.getSize(key.blob(), index);
        bucket.recordCost((long) (size * 8_000.0 / rateMbps.getAsDouble()), loop.nanoTime());
        byte[] copy = data.substring(offset, offset + size).toByteArray();
        BlobChunk.Builder chunk = BlobChunk.newBuilder().setIndex(index).setData(UnsafeByteOperations.unsafeWrap(copy));
        sender.send(
                key.receiver(),
                Chunks.toFrame(key.blob(), BlobTransfer.newBuilder().setChunk(chunk)));
    }

    private void sendPresence(Key key, boolean present) {
        sender.send(
                key.receiver(),
                Chunks.toFrame(key.blob(), BlobTransfer.newBuilder().setPresent(present)));
    }
}
