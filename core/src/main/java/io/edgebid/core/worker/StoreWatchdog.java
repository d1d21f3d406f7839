package io.edgebid.core.worker;

import io.edgebid.core.model.Timing;
import io.edgebid.core.state.StateStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Fails the restores that wait for a store whose thread is blocked on its disk, so that their tasks go to another machine. */
final class StoreWatchdog {
    private final StateStore store;
    private final Map<StateRestore, Runnable> failureHandlers = new LinkedHashMap<>();
    private boolean pingPending;

    /** In steps, so that a pause of this process does not count. */
    private long pendingNanos;

    StoreWatchdog(StateStore store) {
        this.store = store;
    }

    void addRestore(StateRestore restore, Runnable onStalled) {
        failureHandlers.put(restore, onStalled);
    }

    void removeRestore(StateRestore restore) {
        failureHandlers.remove(restore);
    }

    /** Called every {@link Timing#TICK_INTERVAL}. */
    void step() {
        if (pingPending) {
            pendingNanos += Timing.TICK_INTERVAL;
        } else if (!failureHandlers.isEmpty()) {
            pingPending = true;
            store.sendPing(() -> {
                pingPending = false;
                pendingNanos = 0;
            });
        }
        if (pendingNanos >= Timing.OUTAGE_TIMEOUT) {
            List.copyOf(failureHandlers.values()).forEach(Runnable::run);
        }
    }
}
