package io.edgebid.api;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task as its origin records it. {@code site} and {@code machine} are null while it is assigned to no site.
 *
 * @param devices the ids of its devices while it runs, if its machine lists them
 * @param ready it can produce results now
 * @param notReadyReason null if it is ready, has ended, or is loading as usual
 * @param hostUnreachableSince RFC 3339; null unless the origin has lost contact with {@code site}
 * @param delay why {@code delayedMove} has not started, as in {@link PlacementAnswer}
 * @param delayedMove the acknowledged {@code submission}, {@code offload} or {@code recall} that has not started yet
 * @param endpoint where its process accepts its stream, while it runs
 * @param failureCount its consecutive failed executions, at any site
 * @param checkpointError why its latest checkpoint was not stored
 * @param kind null for a kind of a later release
 * @param onOriginUnreachable null from a node before release 0.4.0
 */
@JsonInclude(JsonInclude.Include.ALWAYS)
public record TaskStatus(
        String id,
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
        OnOriginUnreachable onOriginUnreachable) {}
