package io.edgebid.api;

import org.jspecify.annotations.Nullable;

/**
 * The optional body of an offload or a recall.
 *
 * @param maxPreparationS how long after the request the task is stopped even if its winner is not prepared; null for
 *     the default
 */
public record MoveRequest(@Nullable Double maxPreparationS) {
    public MoveRequest {
        checkMaxPreparation(maxPreparationS);
    }

    static void checkMaxPreparation(@Nullable Double maxPreparationS) {
        ApiLimits.checkDecimalRange("max_preparation_s", maxPreparationS, 0, ApiLimits.MAX_PREPARATION_S);
    }
}
