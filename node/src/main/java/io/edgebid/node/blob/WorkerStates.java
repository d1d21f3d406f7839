package io.edgebid.node.blob;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BlobReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The large states that this node's worker may report. They are served from memory, which the worker uses for them
 * anyway, so that no checkpoint depends on the disk of its task's machine.
 */
final class WorkerStates {
    /** A voter may be about to fetch a state that has just been replaced, and that the disk lacks. */
    private static final long REPLACED_RETENTION = Timing.fromMillis(2000);

    private static final class State {
        final ByteString data;
        long listedNanos;

        State(ByteString data, long listedNanos) {
            this.data = data;
            this.listedNanos = listedNanos;
        }
    }

    private final Map<BlobReference, State> states = new HashMap<>();

    void addState(BlobReference blob, ByteString data, long nowNanos) {
        states.put(blob, new State(data, nowNanos));
    }

    @Nullable
    ByteString findState(BlobReference blob) {
        State state = states.get(blob);
        return state == null ? null : state.data;
    }

    void removeReplaced(Supplier<List<BlobReference>> workerBlobs, Predicate<BlobReference> isOnDisk, long nowNanos) {
        if (states.isEmpty()) {
            return;
        }
        for (BlobReference blob : workerBlobs.get()) {
            State state = states.get(blob);
            if (state != null) {
                state.listedNanos = nowNanos;
            }
        }
        states.entrySet().removeIf(entry -> {
            long ageNanos = nowNanos - entry.getValue().listedNanos;
            return ageNanos > 0 && (ageNanos > REPLACED_RETENTION || isOnDisk.test(entry.getKey()));
        });
    }
}
