package io.edgebid.node.executor.image;

import com.google.protobuf.UnsafeByteOperations;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ContentChunk;
import io.edgebid.core.proto.ContentRange;
import io.edgebid.core.proto.NodeCall;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Copies blobs between the nodes of a site. The chunks share a connection with the leases, so a small window bounds their delay.
 * A node serves two others at a time, and each that has finished serves two more.
 */
final class BlobTransfers {
    private static final int CHUNK_BYTES = 128 << 10;
    private static final int WINDOW_CHUNK_COUNT = 4;
    private static final int MAX_CLIENT_COUNT = 2;
    private static final long CLIENT_TIMEOUT = Timing.fromMillis(500);
    private static final int MAX_ATTEMPT_COUNT = 5;
    /** A sync of the node's log may have to write what is unsynced here. */
    private static final int SYNC_INTERVAL_BYTES = 8 << 20;

    private final BlobDirectory blobs;
    private final Map<Integer, Long> requestNanosByClient = new HashMap<>();

    /** The node may serve it later. */
    static final class BusyException extends IOException {
        private static final long serialVersionUID = 1;
    }

    BlobTransfers(BlobDirectory blobs) {
        this.blobs = blobs;
    }

    ContentChunk readChunk(int client, ContentRange range) throws IOException {
        if (!admitClient(client)) {
            return ContentChunk.newBuilder().setBusy(true).build();
        }
        try (RandomAccessFile file =
                new RandomAccessFile(blobs.getBlob(range.getBlobId()).toFile(), "r")) {
            byte[] data = new byte[Math.clamp(file.length() - range.getOffset(), 0, CHUNK_BYTES)];
            file.seek(range.getOffset());
            file.readFully(data);
            return ContentChunk.newBuilder()
                    .setBlobBytes(file.length())
                    .setData(UnsafeByteOperations.unsafeWrap(data))
                    .build();
        }
    }

    /** Blocks. It appends to {@code partial}, so another node can continue. */
    void pullBlob(SitePeers peers, int node, String sha256, Path partial) throws IOException {
        try (FileChannel file = FileChannel.open(partial, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            Deque<CompletableFuture<NodeCall>> window = new ArrayDeque<>();
            long offset = file.size();
            long blobBytes = offset + 1;
            while (offset < blobBytes) {
                for (long next = offset + (long) window.size() * CHUNK_BYTES;
                        window.size() < WINDOW_CHUNK_COUNT && next < blobBytes;
                        next += CHUNK_BYTES) {
                    window.add(requestChunk(peers, node, sha256, next));
                }
                ContentChunk chunk = receiveChunk(peers, node, sha256, offset, window.remove());
                blobBytes = chunk.getBlobBytes();
                for (ByteBuffer data = chunk.getData().asReadOnlyByteBuffer(); data.hasRemaining(); ) {
                    file.write(data);
                }
                if (offset % SYNC_INTERVAL_BYTES == 0) {
                    blobs.checkFreeSpace(blobBytes - offset);
                    file.force(false);
                }
                offset += CHUNK_BYTES;
            }
        }
        blobs.addBlob(partial, sha256);
    }

    private static ContentChunk receiveChunk(
            SitePeers peers, int node, String sha256, long offset, CompletableFuture<NodeCall> firstReply)
            throws IOException {
        NodeCall reply = firstReply.join();
        for (int attemptCount = 1; !reply.hasContentChunk(); attemptCount++) {
            if (attemptCount == MAX_ATTEMPT_COUNT) {
                throw new IOException("node " + node + " does not reply");
            }
            reply = requestChunk(peers, node, sha256, offset).join();
        }
        if (reply.getContentChunk().getBusy()) {
            throw new BusyException();
        }
        return reply.getContentChunk();
    }

    private static CompletableFuture<NodeCall> requestChunk(SitePeers peers, int node, String sha256, long offset) {
        return peers.sendCall(
                node,
                NodeCall.newBuilder()
                        .setContentRange(
                                ContentRange.newBuilder().setBlobId(sha256).setOffset(offset)));
    }

    private synchronized boolean admitClient(int client) {
        long nowNanos = System.nanoTime();
        requestNanosByClient.values().removeIf(requestNanos -> nowNanos - requestNanos > CLIENT_TIMEOUT);
        boolean admitted = requestNanosByClient.containsKey(client) || requestNanosByClient.size() < MAX_CLIENT_COUNT;
        if (admitted) {
            requestNanosByClient.put(client, nowNanos);
        }
        return admitted;
    }
}
