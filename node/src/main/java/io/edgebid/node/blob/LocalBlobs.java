package io.edgebid.node.blob;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The blobs on this node's disk, and its worker's states. Hashing, reads and writes run beside the event loop, each in a
 * queue of its own, since writes can stall. Only the operating system caches the files, since a cache on the heap turns each into garbage of the old generation (journal/large-checkpoints.md).
 */
final class LocalBlobs implements BlobFetcher.Destination {
    /** After this, another node's copy is used. Below the time after which a fetch repeats its request. */
    static final long READ_TIMEOUT = Timing.fromMillis(300);

    /** A disk whose oldest write has waited this long is slow. */
    private static final long WRITE_TIMEOUT = Timing.fromMillis(500);

    private static final int MAX_JOB_COUNT = 3;

    private final EventLoop loop;
    private final BlobFiles files;
    /** The durable blobs, each with the time of its last use. */
    private final Map<BlobReference, Long> useNanosByBlob = new LinkedHashMap<>();

    /** For each blob whose file is in use, the operations that wait for it. */
    private final Map<BlobReference, Queue<Runnable>> waitingOperations = new HashMap<>();

    private final WorkerStates workerStates = new WorkerStates();
    private final JobQueue hashJobs;
    private final JobQueue readJobs;
    private final JobQueue writeJobs;

    LocalBlobs(EventLoop loop, Disk disk) {
        this.loop = loop;
        this.files = new BlobFiles(disk);
        this.hashJobs = new JobQueue(loop, MAX_JOB_COUNT);
        this.readJobs = new JobQueue(loop, MAX_JOB_COUNT);
        this.writeJobs = new JobQueue(loop, MAX_JOB_COUNT);
    }

    /** Blocks. Called once, before any other method. */
    void recoverBlobs() {
        files.recoverBlobs().forEach(blob -> useNanosByBlob.put(blob, loop.nanoTime()));
    }

    boolean isEmpty() {
        return useNanosByBlob.isEmpty();
    }

    boolean containsBlob(BlobReference blob) {
        return useNanosByBlob.containsKey(blob);
    }

    boolean isReadOverdue() {
        return readJobs.hasJobOlderThan(READ_TIMEOUT);
    }

    boolean isWriteOverdue() {
        return writeJobs.hasJobOlderThan(WRITE_TIMEOUT);
    }

    /** Returns whether the blob is on the disk, and if so counts that as a use. */
    @Override
    public boolean touchBlob(BlobReference blob) {
        return useNanosByBlob.replace(blob, loop.nanoTime()) != null;
    }

    List<BlobReference> listUnusedSince(long nanos, int maxCount) {
        return useNanosByBlob.entrySet().stream()
                .filter(entry -> entry.getValue() < nanos)
                .map(Map.Entry::getKey)
                .limit(maxCount)
                .toList();
    }

    /** Names a state of the worker, and runs {@code onNamed} once other nodes can fetch it, which needs no disk. */
    void addWorkerState(ByteString data, Consumer<BlobReference> onNamed) {
        computeReference(data, blob -> {
            workerStates.addState(blob, data, loop.nanoTime());
            // The file lets a replaced state leave the heap at once. A slow disk's queue would keep it there.
            if (!isWriteOverdue()) {
                storeBlob(blob, data, () -> {});
            }
            onNamed.accept(blob);
        });
    }

    @Nullable
    ByteString findWorkerState(BlobReference blob) {
        return workerStates.findState(blob);
    }

    /** Frees the memory of the states that {@code workerBlobs} no longer lists. */
    void retainWorkerStates(Supplier<List<BlobReference>> workerBlobs) {
        workerStates.removeReplaced(workerBlobs, this::containsBlob, loop.nanoTime());
    }

    void computeReference(ByteString data, Consumer<BlobReference> onComputed) {
        hashJobs.runJob(() -> BlobFiles.computeReference(data), onComputed);
    }

    /** Runs {@code onStored}, perhaps inside this call, once {@code data}, which the caller has checked, is durable. */
    @Override
    public void storeBlob(BlobReference blob, ByteString data, Runnable onStored) {
        Consumer<BlobReference> finish = _ -> {
            useNanosByBlob.put(blob, loop.nanoTime());
            unlockFile(blob);
            onStored.run();
        };
        lockFile(blob, () -> {
            if (touchBlob(blob)) {
                finish.accept(blob);
            } else {
                writeJobs.runJob(
                        () -> {
                            files.writeBlob(blob, data);
                            return blob;
                        },
                        finish);
            }
        });
    }

    /** Passes null to {@code onRead} if the blob is absent, or does not have its digest and is therefore deleted. */
    void readVerifiedBlob(BlobReference blob, Consumer<@Nullable ByteString> onRead) {
        byte[] buffer = new byte[blob.getSize()];
        ByteString data = UnsafeByteOperations.unsafeWrap(buffer);
        readBlob(
                blob,
                buffer,
                found -> hashJobs.runJob(
                        () -> found && BlobFiles.computeReference(data).equals(blob), verified -> {
                            if (found && !verified) {
                                deleteIfUnusedSince(blob, loop.nanoTime() + 1);
                            }
                            onRead.accept(verified ? data : null);
                        }));
    }

    /** Fills the start of {@code buffer}. Passes false to {@code onRead} if the blob is absent or corrupt. */
    void readBlob(BlobReference blob, byte[] buffer, Consumer<Boolean> onRead) {
        lockFile(blob, () -> {
            if (!touchBlob(blob)) {
                unlockFile(blob);
                loop.execute(() -> onRead.accept(false));
                return;
            }
            readJobs.runJob(() -> files.readBlob(blob, buffer), found -> {
                if (!found) {
                    useNanosByBlob.remove(blob);
                }
                unlockFile(blob);
                onRead.accept(found);
            });
        });
    }

    /** Deletes the blob unless it was used at or after {@code nanos}. */
    void deleteIfUnusedSince(BlobReference blob, long nanos) {
        lockFile(blob, () -> {
            if (useNanosByBlob.getOrDefault(blob, nanos) >= nanos) {
                unlockFile(blob);
                return;
            }
            useNanosByBlob.remove(blob);
            writeJobs.runJob(
                    () -> {
                        files.deleteBlob(blob);
                        return blob;
                    },
                    this::unlockFile);
        });
    }

    /** Runs {@code operation} once no other uses the blob's file. It must end with {@link #unlockFile}. */
    private void lockFile(BlobReference blob, Runnable operation) {
        Queue<Runnable> waiting = waitingOperations.putIfAbsent(blob, new ArrayDeque<>());
        if (waiting == null) {
            operation.run();
        } else {
            waiting.add(operation);
        }
    }

    private void unlockFile(BlobReference blob) {
        Queue<Runnable> waiting = waitingOperations.get(blob);
        if (waiting == null || waiting.isEmpty()) {
            waitingOperations.remove(blob);
        } else {
            loop.execute(waiting.remove());
        }
    }
}
