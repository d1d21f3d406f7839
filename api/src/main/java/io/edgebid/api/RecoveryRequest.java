package io.edgebid.api;

import org.jspecify.annotations.Nullable;

/**
 * The optional body of {@code POST /v1/site/recover}.
 *
 * @param acceptLoss the site refuses a recovery that costs more; by default {@link RecoveryLoss#NONE}
 */
public record RecoveryRequest(@Nullable RecoveryLoss acceptLoss) {}
