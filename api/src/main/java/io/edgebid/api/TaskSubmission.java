package io.edgebid.api;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/tasks} and {@code PUT /v1/tasks/{id}}. The constructor throws {@link IllegalArgumentException} for an invalid field.
 *
 * @param durationS running time, carried across moves; null for a task that runs until it is cancelled
 * @param priority higher first
 * @param forwardingMbps uplink that the origin commits while the task runs elsewhere
 * @param machine run on this machine of {@code host}, or else of the origin, or refuse
 * @param allowedDistricts the only districts in which the task may ever run
 * @param host start at this site, or refuse
 * @param parameters opaque text that only the task's process reads
 * @param onOriginUnreachable null for the origin's default
 * @param deviceTypes if it has costs, they replace {@code acceleratorSlots}
 * @param disconnectTimeoutS the longest cut between its origin and its host that does not stop it; null for the origin's
 */
public record TaskSubmission(
        String id,
        TaskKind kind,
        String model,
        int acceleratorSlots,
        int memoryMib,
        int uplinkMbps,
        double latencyLimitMs,

        @Nullable Double durationS,

        @Nullable Integer priority,
        @Nullable Integer forwardingMbps,
        @Nullable Integer machine,
        @Nullable List<String> allowedDistricts,
        @Nullable String host,
        @Nullable String parameters,
        @Nullable OnOriginUnreachable onOriginUnreachable,
        @Nullable Integer deviceMemoryMib,
        @Nullable DeviceTypes deviceTypes,
        @Nullable Double disconnectTimeoutS) {
    public static final int DEFAULT_PRIORITY = 5;
    private static final int MAX_DISTRICT_COUNT = 32;

    public TaskSubmission {
        ApiLimits.checkName("id", id);
        if (kind == null) {
            throw new IllegalArgumentException("kind is required");
        }
        ApiLimits.checkName("model", model);
        ApiLimits.checkRange("accelerator_slots", acceleratorSlots, 0, ApiLimits.MAX_RESOURCE_AMOUNT);
        ApiLimits.checkRange("memory_mib", memoryMib, 0, ApiLimits.MAX_RESOURCE_AMOUNT);
        ApiLimits.checkRange("uplink_mbps", uplinkMbps, 0, ApiLimits.MAX_RESOURCE_AMOUNT);
        ApiLimits.checkPositive("latency_limit_ms", latencyLimitMs, ApiLimits.MAX_LATENCY_LIMIT_MS);
        if (durationS != null) {
            ApiLimits.checkPositive("duration_s", durationS, ApiLimits.MAX_DURATION_S);
        }
        if (disconnectTimeoutS != null) {
            ApiLimits.checkPositive("disconnect_timeout_s", disconnectTimeoutS, ApiLimits.MAX_DISCONNECT_TIMEOUT_S);
        }
        if (priority != null) {
            ApiLimits.checkRange("priority", priority, 0, ApiLimits.MAX_PRIORITY);
        }
        if (forwardingMbps != null) {
            ApiLimits.checkRange("forwarding_mbps", forwardingMbps, 0, ApiLimits.MAX_RESOURCE_AMOUNT);
        }
        if (parameters != null) {
            ApiLimits.checkText("parameters", parameters, 0, ApiLimits.MAX_PARAMETERS_BYTES);
        }
        if (machine != null) {
            ApiLimits.checkRange("machine", machine, 0, Integer.MAX_VALUE);
        }
        if (allowedDistricts != null) {
            ApiLimits.checkRange("the length of allowed_districts", allowedDistricts.size(), 1, MAX_DISTRICT_COUNT);
            allowedDistricts.forEach(district -> ApiLimits.checkName("allowed_districts", district));
            allowedDistricts = List.copyOf(allowedDistricts);
        }
        if (host != null) {
            ApiLimits.checkName("host", host);
        }
        if (deviceMemoryMib != null) {
            ApiLimits.checkRange("device_memory_mib", deviceMemoryMib, 0, ApiLimits.MAX_RESOURCE_AMOUNT);
        }
        if (deviceTypes != null && deviceTypes.hasCosts()) {
            acceleratorSlots = Collections.min(deviceTypes.slotCountsByType().values());
        }
        if (acceleratorSlots == 0 && (deviceTypes != null || (deviceMemoryMib != null && deviceMemoryMib > 0))) {
            throw new IllegalArgumentException(
                    "accelerator_slots must be at least 1 with device_memory_mib or device_types, got 0");
        }
    }

    /** Creates a task that needs only slots of its devices. */
    public TaskSubmission(
            String id,
            TaskKind kind,
            String model,
            int acceleratorSlots,
            int memoryMib,
            int uplinkMbps,
            double latencyLimitMs,
            @Nullable Double durationS,
            @Nullable Integer priority,
            @Nullable Integer forwardingMbps,
            @Nullable Integer machine,
            @Nullable List<String> allowedDistricts,
            @Nullable String host,
            @Nullable String parameters,
            @Nullable OnOriginUnreachable onOriginUnreachable) {
        this(
                id,
                kind,
                model,
                acceleratorSlots,
                memoryMib,
                uplinkMbps,
                latencyLimitMs,
                durationS,
                priority,
                forwardingMbps,
                machine,
                allowedDistricts,
                host,
                parameters,
                onOriginUnreachable,
                null,
                null,
                null);
    }

    /** Creates a task with a duration and its origin's default for {@code onOriginUnreachable}. */
    public TaskSubmission(
            String id,
            TaskKind kind,
            String model,
            int acceleratorSlots,
            int memoryMib,
            int uplinkMbps,
            double latencyLimitMs,
            double durationS,
            @Nullable Integer priority,
            @Nullable Integer forwardingMbps,
            @Nullable Integer machine,
            @Nullable List<String> allowedDistricts,
            @Nullable String host,
            @Nullable String parameters) {
        this(
                id,
                kind,
                model,
                acceleratorSlots,
                memoryMib,
                uplinkMbps,
                latencyLimitMs,
                durationS,
                priority,
                forwardingMbps,
                machine,
                allowedDistricts,
                host,
                parameters,
                null);
    }
}
