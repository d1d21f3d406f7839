package io.edgebid.node.state;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;

/** Reads every stored state now and then, so that a corrupt copy is replaced before it is needed. */
final class Scrubber {
    /** Between the starts of two passes. The first begins with the process. */
    private static final long PASS_INTERVAL = Timing.fromSeconds(3600);

    private final StoreContext context;
    private final BiConsumer<StateKey, StateException> onCorruption;
    private final Deque<StateKey> pendingKeys = new ArrayDeque<>();
    private long passNanos = Timing.NEVER;
    private int nextIndex;

    Scrubber(StoreContext context, BiConsumer<StateKey, StateException> onCorruption) {
        this.context = context;
        this.onCorruption = onCorruption;
    }

    /** Called once in each round. It verifies as much as one batch in each tick would. */
    void verifyBatches() {
        if (pendingKeys.isEmpty() && context.loop().nanoTime() - passNanos >= PASS_INTERVAL) {
            passNanos = context.loop().nanoTime();
            pendingKeys.addAll(context.states().listKeys());
        }
        for (long nanos = 0;
                nanos < StateService.ROUND_INTERVAL && !pendingKeys.isEmpty();
                nanos += Timing.TICK_INTERVAL) {
            verifyBatch(pendingKeys.getFirst());
        }
    }

    private void verifyBatch(StateKey key) {
        Manifest manifest = context.states().findNewest(key);
        if (manifest == null || nextIndex >= manifest.slots.length) {
            pendingKeys.removeFirst();
            nextIndex = 0;
            return;
        }
        ChunkBatch batch = context.batch();
        for (batch.count = 0; batch.count < ChunkBatch.CAPACITY && nextIndex < manifest.slots.length; batch.count++) {
            batch.indexes[batch.count] = nextIndex++;
        }
        try {
            manifest.readChunks(batch);
        } catch (StateException e) {
            onCorruption.accept(key, e);
        }
    }
}
