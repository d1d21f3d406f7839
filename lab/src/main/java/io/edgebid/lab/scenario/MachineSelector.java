package io.edgebid.lab.scenario;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Stream;

/** The {@code machine} of a fault: an index, {@code "leader"} or {@code "all"}. */
public sealed interface MachineSelector {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static MachineSelector parseJson(JsonNode value) {
        if (value.canConvertToExactIntegral() && value.canConvertToInt()) {
            return new Index(value.intValue());
        }
        return Stream.of(Role.values())
                .filter(role -> role.name().equalsIgnoreCase(value.asText()))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("must be an index, \"leader\" or \"all\", got " + value));
    }

    /** One machine, and with it the rest of its process. */
    record Index(@JsonValue int index) implements MachineSelector {}

    /** On a resume or restart, {@code LEADER} is the machine that the site's last pause or kill hit. */
    enum Role implements MachineSelector {
        LEADER,
        ALL
    }
}
