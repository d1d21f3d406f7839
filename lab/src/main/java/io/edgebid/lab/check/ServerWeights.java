package io.edgebid.lab.check;

import io.edgebid.core.model.Resources;
import io.edgebid.lab.recorder.LedgerLine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the reservations of each model server of one site, whose weights take memory while it has any. */
final class ServerWeights {
    private record Key(@Nullable Integer machine, List<String> devices, LedgerLine.Server server) {}

    private final Map<Key, Integer> reservationCounts = new HashMap<>();

    /** Adds the line's reservation if {@code sign} is 1, and removes it if it is -1. Returns the weights that this takes or frees. */
    Resources accountLine(LedgerLine line, int sign) {
        LedgerLine.Server server = line.server();
        if (server == null) {
            return Resources.ZERO;
        }
        int count = reservationCounts.merge(new Key(line.machine(), line.listDevices(), server), sign, Integer::sum);
        return count == Math.max(0, sign) ? new Resources(0, server.weightsMib(), 0) : Resources.ZERO;
    }
}
