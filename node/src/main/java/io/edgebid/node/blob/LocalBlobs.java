package io.edgebid.node.blob;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.node.platform.Disk;
import io.edgebid.node.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The blobs on this node's disk. Hashing and file operations run beside the event loop. */
final class LocalBlobs {
    /** Leaves a background thread to the log's snapshots. */
    private static final int MAX_JOB_COUNT = 3;
    /** Most reads follow the write at once, and then need no disk. */
    private static final int MAX_CACHED_BYTES = 32 << 20;

    private final EventLoop loop;
    private final BlobFiles files;
    /** The durable blobs, each with the time of its last use. */
    private final Map<BlobReference, Long> useNanosByBlob = new LinkedHashMap<>();

    private final SequencedMap<BlobReference, ByteString> cache = new LinkedHashMap<>();
    /** For each blob whose file is in use, the operations that wait for it. */
    private final Map<BlobReference, Queue<Runnable>> waitingOperations = new HashMap<>();

    private final Queue<Runnable> waitingJobs = new ArrayDeque<>();
    private int jobCount;
    private int cachedBytes;
    private boolean cacheGrew;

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
            cacheBlob(blob, data);
            unlockFile(blob);
            onStored.run();
        };
        lockFile(blob, () -> {
            if (touchBlob(blob)) {
                finish.accept(blob);
            } else {
                runJob(
                        () -> {
                            files.writeBlob(blob, data.toByteArray());
                            return blob;
                        },
                        finish);
            }
        });
    }

    /** Reads the blob as {@link #readBlob} does, and also passes null, and deletes it, if it does not have its digest. */
    void readVerifiedBlob(BlobReference blob, Consumer<@Nullable ByteString> onRead) {
        readBlob(
                blob,
                data -> runJob(
                        () -> data != null && BlobFiles.computeReference(data).equals(blob), verified -> {
                            if (!verified && data != null) {
                                deleteIfUnusedSince(blob, loop.nanoTime() + 1);
                            }
                            onRead.accept(verified ? data : null);
                        }));
    }

    /** Passes null to {@code onRead} if the blob is absent or corrupt. */
    void readBlob(BlobReference blob, Consumer<@Nullable ByteString> onRead) {
        lockFile(blob, () -> {
            ByteString cached = cache.get(blob);
            if (!touchBlob(blob) || cached != null) {
                unlockFile(blob);
                loop.execute(() -> onRead.accept(cached));
                return;
            }
            runJob(() -> Optional.ofNullable(files.readBlob(blob)), data -> {
                data.ifPresentOrElse(bytes -> cacheBlob(blob, bytes), () -> useNanosByBlob.remove(blob));
                unlockFile(blob);
                onRead.accept(data.orElse(null));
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
            evictBlob(blob);
            runJob(
                    () -> {
                        files.deleteBlob(blob);
                        return blob;
                    },
                    this::unlockFile);
        });
    }

    /** Frees the cache if nothing has entered it since the previous call. */
    void trimCache() {
        if (!cacheGrew) {
            cache.clear();
            cachedBytes = 0;
        }
        cacheGrew = false;
    }

    private void cacheBlob(BlobReference blob, ByteString data) {
        if (cache.putIfAbsent(blob, data) == null) {
            cachedBytes += blob.getSize();
            cacheGrew = true;
        }
        while (cachedBytes > MAX_CACHED_BYTES) {
            evictBlob(cache.firstEntry().getKey());
        }
    }

    private void evictBlob(BlobReference blob) {
        if (cache.remove(blob) != null) {
            cachedBytes -= blob.getSize();
        }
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
