package io.edgebid.gateway.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.json.Json;
import org.jspecify.annotations.Nullable;

/** An instruction of the node (docs/model-servers.md). Only {@code prepare} and {@code start} have the optional fields. */
record Instruction(
        String op,
        String id,
        @Nullable String task,
        @Nullable String origin,
        @Nullable String parameters,
        @Nullable Long fencingToken,
        @Nullable String host,
        @Nullable Integer port,
        @Nullable String checkpoint) {
    static Instruction parseLine(String line) {
        return Json.parse(line.getBytes(UTF_8), Instruction.class, "instruction", Json.UnknownKeys.IGNORE);
    }
}
