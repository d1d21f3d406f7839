package io.edgebid.node.blob;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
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
 * The blobs on this node's disk. Hashing and file operations run beside the event loop. Only the operating system caches
 * them, since a cache on the heap turns each into garbage of the old generation (journal/large-checkpoints.md).
 */
final class LocalBlobs {
    /** Leaves a background thread to the log's snapshots. */
    private static final int MAX_JOB_COUNT = 3;

    private final EventLoop loop;
    private final BlobFiles files;
    /** The durable blobs, each with the time of its last use. */
    private final Map<BlobReference, Long> useNanosByBlob = new LinkedHashMap<>();

    /** For each blob whose file is in use, the operations that wait for it. */
    private final Map<BlobReference, Queue<Runnable>> waitingOperations = new HashMap<>();

    private final Queue<Runnable> waitingJobs = new ArrayDeque<>();
    private int jobCount;

    LocalBlobs(EventLoop loop, Disk disk) {
        this.loop = loop;
        this.files = new BlobFiles(disk);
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

    /** Returns whether the blob is on the disk, and if so counts that as a use. */
    boolean touchBlob(BlobReference blob) {
        return useNanosByBlob.replace(blob, loop.nanoTime()) != null;
    }

    List<BlobReference> listUnusedSince(long nanos, int maxCount) {
        return useNanosByBlob.entrySet().stream()
                .filter(entry -> entry.getValue() < nanos)
                .map(Map.Entry::getKey)
                .limit(maxCount)
                .toList();
    }

    /** Names the data, and runs {@code onStored} once it is durable. */
    void createBlob(ByteString data, Consumer<BlobReference> onStored) {
        runJob(() -> BlobFiles.computeReference(data), blob -> storeBlob(blob, data, () -> onStored.accept(blob)));
    }

    /** Runs {@code onStored}, perhaps inside this call, once {@code data}, which the caller has checked, is durable. */
    void storeBlob(BlobReference blob, ByteString data, Runnable onStored) {
        Consumer<BlobReference> finish = _ -> {
            useNanosByBlob.put(blob, loop.nanoTime());
            unlockFile(blob);
            onStored.run();
        };
        lockFile(blob, () -> {
            if (touchBlob(blob)) {
                finish.accept(blob);
            } else {
                runJob(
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
        if (!containsBlob(blob)) {
            loop.execute(() -> onRead.accept(null));
            return;
        }
        byte[] buffer = new byte[blob.getSize()];
        ByteString data = UnsafeByteOperations.unsafeWrap(buffer);
        readBlob(
                blob,
                buffer,
                found -> runJob(() -> found && BlobFiles.computeReference(data).equals(blob), verified -> {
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
            runJob(() -> files.readBlob(blob, buffer), found -> {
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
            runJob(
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

    private <T> void runJob(Supplier<T> work, Consumer<T> onFinished) {
        waitingJobs.add(() -> loop.executeInBackground(work, result -> {
            jobCount--;
            onFinished.accept(result);
            startJobs();
        }));
        startJobs();
    }

    private void startJobs() {
        while (jobCount < MAX_JOB_COUNT && !waitingJobs.isEmpty()) {
            jobCount++;
            waitingJobs.remove().run();
        }
    }
}
