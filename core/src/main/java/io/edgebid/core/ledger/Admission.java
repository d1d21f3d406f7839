package io.edgebid.core.ledger;

import io.edgebid.core.proto.DeclineReason;

/** The result of asking a site's capacity for room. */
public sealed interface Admission {
    /** The task fits on {@code machine}. */
    record Admitted(int machine) implements Admission {}

    /** The task fits nowhere. */
    record Declined(DeclineReason reason) implements Admission {}
}
