package io.edgebid.gateway.chat;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.ApiLimits;
import io.edgebid.api.OnOriginUnreachable;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskSubmission;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What each conversation of one model asks for. The first six components are fields of its task.
 *
 * @param idleTimeoutS after which its task ends
 * @param readyTimeoutS how long a request waits for its task, at first and after each interruption
 * @param failover its task outlives the origin, and so stops there if that is cut off
 */
public record ChatModel(
        @Nullable Integer acceleratorSlots,
        @Nullable Integer memoryMib,
        @Nullable Integer uplinkMbps,
        @Nullable Double latencyLimitMs,
        @Nullable Integer priority,
        @Nullable List<String> allowedDistricts,
        @Nullable Integer idleTimeoutS,
        @Nullable Integer readyTimeoutS,
        @Nullable Boolean failover) {
    public static final ChatModel DEFAULT = new ChatModel(null, null, null, null, null, null, null, null, null);

    private static final int MAX_TIMEOUT_S = 86_400;

    public ChatModel {
        ApiLimits.checkRange("idle_timeout_s", requireNonNullElse(idleTimeoutS, 1), 1, MAX_TIMEOUT_S);
        ApiLimits.checkRange("ready_timeout_s", requireNonNullElse(readyTimeoutS, 1), 1, MAX_TIMEOUT_S);
    }

    int getIdleTimeoutS() {
        return requireNonNullElse(idleTimeoutS, 60);
    }

    int getReadyTimeoutS() {
        return requireNonNullElse(readyTimeoutS, 300);
    }

    /** Throws {@link IllegalArgumentException} for an invalid field. */
    public TaskSubmission createSubmission(String taskId, String model, String parameters) {
        return new TaskSubmission(
                taskId,
                TaskKind.CHAT,
                model,
                requireNonNullElse(acceleratorSlots, 1),
                requireNonNullElse(memoryMib, 256),
                requireNonNullElse(uplinkMbps, 1),
                requireNonNullElse(latencyLimitMs, 100.0),
                null,
                priority,
                null,
                null,
                allowedDistricts,
                null,
                parameters,
                // Not the site's default: a reply needs only its gateway and its host.
                Boolean.TRUE.equals(failover) ? OnOriginUnreachable.FAILOVER : OnOriginUnreachable.CONTINUE);
    }
}
