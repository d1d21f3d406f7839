package io.edgebid.core.origin;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.move.Allocation;
import io.edgebid.core.move.Effect;
import io.edgebid.core.move.Input;
import io.edgebid.core.move.Search;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.negotiation.NegotiationResult;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.TaskRecord;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What {@link SiteFinder} knows about one {@link Search}. */
public final class SiteSearch {
    /** The task's row when the search began. */
    final TaskRecord row;

    final Search search;
    final List<Allocation> avoidedMachines;
    final Consumer<Input> onResult;
    final Consumer<RefusalReason> onRefused;

    @Nullable
    Demand demand;

    @Nullable
    NegotiationResult result;

    /** Why the origin itself last declined the task; null if it did not. */
    @Nullable
    DeclineReason localDecline;

    boolean closed;
    /** Its award has waited for a measurement of the uplink. */
    boolean deferred;

    SiteSearch(
            TaskRecord row, Effect.SearchStarted started, Consumer<Input> onResult, Consumer<RefusalReason> onRefused) {
        this.row = row;
        this.search = started.search();
        this.avoidedMachines = started.avoidedMachines();
        this.onResult = onResult;
        this.onRefused = onRefused;
    }

    /** Only a search that has been admitted has one. */
    public Demand getDemand() {
        return requireNonNull(demand);
    }

    /** Returns whether the move was placed or refused. */
    public boolean isClosed() {
        return closed;
    }
}
