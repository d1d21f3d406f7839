package io.edgebid.api;

import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code GET /v1/node}: the state of the one node that received the request.
 *
 * @param configDigest identifies the files that the node has loaded
 * @param configError why the node refused the files that are now on its disk
 * @param restartRequired its configuration file has changed, which only a restart applies
 * @param certificateExpiry in RFC 3339 format
 * @param limitsError why the node does not enforce the memory and processor limits of its task processes
 */
public record NodeInfo(
        String site,
        int index,
        long pid,
        boolean ready,
        boolean leader,
        boolean voter,
        String configDigest,
        @Nullable String configError,
        boolean restartRequired,
        String certificateExpiry,
        @Nullable String limitsError) {}
