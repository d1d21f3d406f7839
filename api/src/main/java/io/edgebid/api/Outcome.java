package io.edgebid.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonFormat;

/** The result of a submission or an offload. */
@JsonFormat(with = JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)
public enum Outcome {
    PLACED,
    REFUSED,
    /** The request may or may not have taken effect. A retry with the same idempotency key finds out. */
    @JsonEnumDefaultValue
    UNKNOWN
}
