package io.edgebid.api;

import org.jspecify.annotations.Nullable;

/**
 * An RFC 9457 error body.
 *
 * @param type the {@link ProblemType#getUri}
 * @param outcome {@link Outcome#UNKNOWN} if the request may have taken effect, else null
 */
public record Problem(
        String type,
        String title,
        int status,
        String detail,
        @Nullable Outcome outcome) {}
