package io.edgebid.api;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task as its origin records it. {@code site} and {@code machine} are null while it is assigned to no site.
 *
 * @param etag for {@code If-Match}, with its quotes; null until every voter of the origin has release 0.6.0
 * @param devices the ids of its devices while it runs, if its machine lists them
 * @param ready it can produce results now
 * @param notReadyReason null if it is ready, has ended, or is loading as usual
 * @param hostUnreachableSince RFC 3339; null unless the origin has lost contact with {@code site}
 * @param delay why {@code delayedMove} has not started, as in {@link PlacementAnswer}
 * @param delayedMove the acknowledged {@code submission}, {@code offload} or {@code recall} that has not started yet
 * @param move from the decision of a move, whatever its cause, until the task has stopped at {@code site}
 * @param endpoint where its process accepts its stream, while it runs
 * @param failureCount its consecutive failed executions, at any site
 * @param checkpointError why its latest checkpoint was not stored
 * @param kind null for a kind of a later release
 * @param onOriginUnreachable null for a value of a later release
 */
@JsonInclude(JsonInclude.Include.ALWAYS)
public record TaskStatus(
        String id,
        @Nullable String etag,
        TaskState state,
        @Nullable String site,
        @Nullable Integer machine,
        @Nullable List<String> devices,
        long fencingToken,
        boolean ready,
        @Nullable String notReadyReason,
        @Nullable String hostUnreachableSince,
        @Nullable String delay,
        @Nullable String delayedMove,
        @Nullable Move move,
        @Nullable String endpoint,
        int failureCount,
        @Nullable String lastFailure,
        @Nullable String checkpointError,

        @JsonFormat(with = JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_AS_NULL) @Nullable
        TaskKind kind,

        String model,
        int acceleratorSlots,
        int memoryMib,
        int uplinkMbps,
        double latencyLimitMs,
        double durationS,
        int priority,
        int forwardingMbps,
        @Nullable List<String> allowedDistricts,

        @JsonFormat(with = JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_AS_NULL) @Nullable
        OnOriginUnreachable onOriginUnreachable,

        @Nullable Integer deviceMemoryMib,
        @Nullable DeviceTypes deviceTypes,
        @Nullable Double disconnectTimeoutS) {
    /**
     * A move to {@code site} and {@code machine}.
     *
     * @param phase {@link #PREPARING} or {@link #CUTOVER}
     * @param forced the cutover's deadline came before the winner was prepared
     */
    public record Move(String cause, String site, int machine, String phase, boolean forced) {
        /** The task runs at its source, while the winner loads the model and restores its state. */
        public static final String PREPARING = "preparing";
        /** The source is asked to stop. */
        public static final String CUTOVER = "cutover";
    }
}
