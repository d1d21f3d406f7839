package io.edgebid.node.blob;

import com.google.protobuf.ByteString;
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

/** Sends the requested chunks in the order of their requests, at a limited rate. */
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

        /** Set once it has been read. */
        byte @Nullable [] data;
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
        if (!blobs.touchBlob(blob)) {
            sendPresence(key, false);
        } else if (uploads.size() < MAX_REQUEST_COUNT || uploads.containsKey(key)) {
            uploads.computeIfAbsent(key, _ -> new Upload()).chunks = chunks & Chunks.maskAll(blob);
            sendPresence(key, true);
            sendDueChunks();
        }
    }

    private void sendDueChunks() {
        long nowNanos = loop.nanoTime();
        while (!uploads.isEmpty() && bucket.getNextNanos() <= nowNanos) {
            Map.Entry<Key, Upload> oldest = uploads.firstEntry();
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
                buffers.releaseBuffer(upload.data);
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

    private void readBlob(Key key, Upload upload) {
        if (upload.reading) {
            return;
        }
        upload.reading = true;
        byte[] buffer = buffers.takeBuffer(key.blob().getSize());
        blobs.readBlob(key.blob(), buffer, found -> {
            if (found) {
                upload.data = buffer;
            } else {
                buffers.releaseBuffer(buffer);
                uploads.remove(key, upload);
                sendPresence(key, false);
            }
            sendDueChunks();
        });
    }

    private void sendChunk(Key key, byte[] data, int index) {
        int offset = index * Chunks.CHUNK_BYTES;
        int size = Chunks.getSize(key.blob(), index);
        bucket.recordCost((long) (size * 8_000.0 / rateMbps.getAsDouble()), loop.nanoTime());
        BlobChunk.Builder chunk =
                BlobChunk.newBuilder().setIndex(index).setData(ByteString.copyFrom(data, offset, size));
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
