package io.edgebid.core.model;

import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.StateHolder;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.proto.StoredState;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The order and the lineage of a task's states. */
public final class StateReferences {
    private static final Comparator<StateReference> ORDER = Comparator.comparingLong(StateReference::getFencingToken)
            .thenComparingLong(StateReference::getSequenceNumber);

    /** Above what a plan selects and an earlier execution leaves. */
    public static final int MAX_HOLDER_COUNT = 16;

    private StateReferences() {}

    /** The only merge of two states keeps the newer. Null stands for no state, which is older than any. */
    public static boolean isNewer(@Nullable StateReference state, @Nullable StateReference other) {
        return state != null && (other == null || ORDER.compare(state, other) > 0);
    }

    /** Returns whether {@code state} is {@code ancestor} or is known to derive from it. */
    public static boolean descendsFrom(StateReference state, StateReference ancestor) {
        if (state.getFencingToken() == ancestor.getFencingToken()) {
            return ancestor.getSequenceNumber() <= state.getSequenceNumber();
        }
        return state.getAncestorsList().stream()
                .anyMatch(start -> start.getFencingToken() == ancestor.getFencingToken()
                        && ancestor.getSequenceNumber() <= start.getSequenceNumber());
    }

    /** Returns whether two states of one task have the same bytes. */
    public static boolean hasSameContent(StateReference state, StateReference other) {
        return state.getSizeBytes() == other.getSizeBytes() && state.getChecksum() == other.getChecksum();
    }

    /** Returns whether a task that continues from {@code available} instead of {@code expected} loses more than a crash may. */
    public static boolean isLoss(StateReference expected, @Nullable StateReference available) {
        if (available == null) {
            return true;
        }
        return isNewer(expected, available)
                && !hasSameContent(expected, available)
                && (expected.getIsFinal()
                        || Timing.fromMillis((double) expected.getRunningTimeMs() - available.getRunningTimeMs())
                                > Checkpoints.MAX_COPY_DELAY);
    }

    /**
     * Returns {@code checkpoint} with the node of {@code machine} among the holders of its stored state, if it has one. A machine
     * that starts from a state has it, and may be the only one that still does before its execution has saved another.
     */
    public static Checkpoint addHolder(Checkpoint checkpoint, Site site, int machine) {
        if (!checkpoint.hasStored() || machine >= site.machines().size()) {
            return checkpoint;
        }
        StateHolder holder = StateHolder.newBuilder()
                .setSite(site.id())
                .setNode(site.machines().get(machine).node())
                .build();
        if (checkpoint.getStored().getHoldersList().contains(holder)) {
            return checkpoint;
        }
        StoredState.Builder stored = checkpoint.getStored().toBuilder();
        if (stored.getHoldersCount() >= MAX_HOLDER_COUNT) {
            stored.removeHolders(MAX_HOLDER_COUNT - 1);
        }
        return checkpoint.toBuilder().setStored(stored.addHolders(holder)).build();
    }

    public static List<NodeId> decodeHolders(StoredState stored) {
        return stored.getHoldersList().stream()
                .map(holder -> new NodeId(holder.getSite(), holder.getNode()))
                .toList();
    }
}
