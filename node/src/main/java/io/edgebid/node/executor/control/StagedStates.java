package io.edgebid.node.executor.control;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** The {@link StagedState} of each hold. Used on the event loop. */
public final class StagedStates {
    private final Map<Long, StagedState> statesByHoldId = new HashMap<>();

    /** Returns a file for the hold's next state: its previous one, unless that has yet to be copied into a sandbox. */
    public StagedState openFile(long holdId) throws IOException {
        StagedState state = statesByHoldId.get(holdId);
        if (state == null || state.hasReader()) {
            releaseFile(holdId);
            state = new StagedState();
            statesByHoldId.put(holdId, state);
        }
        return state;
    }

    /** Returns the hold's state. The caller must {@linkplain StagedState#removeReader release} it. */
    public StagedState takeState(long holdId) {
        return requireNonNull(statesByHoldId.get(holdId)).addReader();
    }

    public void releaseFile(long holdId) {
        StagedState state = statesByHoldId.remove(holdId);
        if (state != null) {
            state.unregister();
        }
    }
}
