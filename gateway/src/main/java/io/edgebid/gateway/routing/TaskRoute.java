package io.edgebid.gateway.routing;

import org.jspecify.annotations.Nullable;

/**
 * The latest execution of a task that has not ended.
 *
 * @param fencingToken 0 before its first start
 * @param readyEndpoint null unless that execution is ready
 */
public record TaskRoute(
        long fencingToken, String site, @Nullable String readyEndpoint, int failureCount) {}
