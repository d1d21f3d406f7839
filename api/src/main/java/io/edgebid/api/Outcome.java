package io.edgebid.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** The result of a submission or an offload. */
public enum Outcome {
    PLACED,
    REFUSED,
    /** The request may or may not have taken effect. A retry with the same idempotency key finds out. */
    @JsonEnumDefaultValue
    UNKNOWN
}
