package io.edgebid.lab.profile;

import io.edgebid.lab.report.PlacementRequest;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The least times that a scenario's links and a run's disks allow.
 *
 * @param radiusMs see {@link PlacementRadius}
 * @param networkRttMs the load driver's round trip to the median host
 * @param syncMs the mean sync of the median voter during the run
 * @param lastRequestMs when the last request was due, since the first
 * @param lastTransferMs when the last origin can have sent the state of its placed offloads at its {@code bandwidth_mbps},
 *     each from when it was due
 */
record Limits(long radiusMs, double networkRttMs, double syncMs, double lastRequestMs, double lastTransferMs) {
    static double computeLastTransferMs(City city, List<PlacementRequest> requests, long startUs) {
        Map<String, Double> endMsByOrigin = new HashMap<>();
        for (PlacementRequest request : requests) {
            Submit task = request.task();
            if (task != null && request.isOffload() && request.getAnswer().isPlaced()) {
                Double bandwidthMbps = city.getSite(task.site()).bandwidthMbps();
                double dueMs = (request.line().scheduledUs() - startUs) / 1e3;
                double transferMs = bandwidthMbps == null ? 0 : 8.0 * task.getStateBytes() / bandwidthMbps / 1e3;
                endMsByOrigin.put(
                        task.site(), Math.max(dueMs, endMsByOrigin.getOrDefault(task.site(), 0.0)) + transferMs);
            }
        }
        return endMsByOrigin.values().stream().reduce(0.0, Math::max);
    }

    /** Leaves out the loading of models, and prefill. */
    double computeReleasedMs() {
        return lastTransferMs + computeWaitMs();
    }

    /** Two round trips to the winner, one of the client, and three syncs. A site's own network counts as free. */
    double computeWaitMs() {
        return 2 * radiusMs + networkRttMs + 3 * syncMs;
    }

    /** The news of the stop goes from a worker to the winner's worker, and each of the two sites commits it. */
    double computeGapMs() {
        return radiusMs / 2.0 + 2 * syncMs;
    }

    double computeAnsweredMs() {
        return lastRequestMs + computeWaitMs();
    }
}
