package io.edgebid.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a task would fit, by the origin's ledger and the other sites' last reports. It reserves nothing.
 *
 * @param reason the refusal to expect; null if the task fits
 * @param model present if {@code reason} is {@code unknown_model}
 * @param candidates the origin, then the other sites by round trip
 */
public record DryRunAnswer(
        String id,
        boolean fits,
        @Nullable String reason,
        @Nullable String model,
        List<PlacementAnswer.Candidate> candidates) {
    /** The {@code reason} of a candidate that has room. */
    public static final String FITS = "fits";
}
