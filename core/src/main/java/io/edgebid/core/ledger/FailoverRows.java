package io.edgebid.core.ledger;

import io.edgebid.core.proto.BallotFence;
import io.edgebid.core.proto.BallotPromise;
import io.edgebid.core.proto.LedgerRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a site stores for failover tables, as their witness and as their host, by the id of the site that owns each. */
public final class FailoverRows {
    private final Map<String, WitnessedTable> tablesByOrigin = new LinkedHashMap<>();
    private final Map<String, BallotFence> fencesByOrigin = new LinkedHashMap<>();

    public @Nullable WitnessedTable findTable(String origin) {
        return tablesByOrigin.get(origin);
    }

    public @Nullable BallotFence findFence(String origin) {
        return fencesByOrigin.get(origin);
    }

    public List<BallotPromise> listPromises() {
        return tablesByOrigin.values().stream().map(WitnessedTable::getPromise).toList();
    }

    WitnessedTable getTable(String origin) {
        return tablesByOrigin.computeIfAbsent(origin, _ -> new WitnessedTable());
    }

    void putFence(BallotFence fence) {
        fencesByOrigin.put(fence.getOrigin(), fence);
    }

    void export(Consumer<LedgerRecord.Builder> sink) {
        tablesByOrigin.forEach((origin, table) -> table.export(origin, sink));
        fencesByOrigin
                .values()
                .forEach(fence -> sink.accept(LedgerRecord.newBuilder().setPutBallotFence(fence)));
    }
}
