package io.edgebid.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code GET /v1/tasks/{id}/logs}: the latest output of a task's processes, oldest first.
 *
 * @param unreachable the nodes, as SITE/INDEX, that have run the task and did not reply
 */
public record TaskLog(String id, List<Line> lines, List<String> unreachable) {
    /**
     * One line of standard output or standard error, or the node's note on the process.
     *
     * @param time in RFC 3339 format, by its machine's clock
     * @param fencingToken null for a preparation that never started
     */
    public record Line(
            String time, String site, int machine, @Nullable Long fencingToken, String text) {}
}
