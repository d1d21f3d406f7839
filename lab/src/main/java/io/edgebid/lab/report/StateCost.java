package io.edgebid.lab.report;

import io.edgebid.lab.usage.Counter;
import io.edgebid.lab.usage.Usage;
import java.util.Locale;

/**
 * What all nodes sent and wrote for each byte of state that a planned move carried, from the first timed event until the last
 * such task was ready. Everything of that time counts: bids, logs, and the checkpoints of tasks that stayed.
 *
 * @param movedBytes the sum of {@code state_bytes} over those moves
 */
public record StateCost(
        long movedBytes, double sentBetweenSitesPerByte, double sentWithinSitesPerByte, double writtenPerByte) {
    static StateCost of(long movedBytes, Usage usage) {
        return new StateCost(
                movedBytes,
                usage.get(Counter.WAN_SENT_BYTES) / movedBytes,
                usage.get(Counter.LAN_SENT_BYTES) / movedBytes,
                usage.get(Counter.DISK_WRITTEN_BYTES) / movedBytes);
    }

    public String formatSummary() {
        return String.format(
                Locale.ROOT,
                "%.1f MiB moved; per byte %.1f sent between sites, %.1f within, %.1f written",
                movedBytes / (double) (1 << 20),
                sentBetweenSitesPerByte,
                sentWithinSitesPerByte,
                writtenPerByte);
    }
}
