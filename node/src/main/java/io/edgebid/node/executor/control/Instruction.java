package io.edgebid.node.executor.control;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line from the node to a process. {@code id} names a task of a model server. */
public record Instruction(
        String op,
        @Nullable String id,
        @JsonUnwrapped @Nullable TaskInput input) {
    /**
     * What a task is prepared or started with.
     *
     * @param fencingToken null in a preparation
     * @param checkpoint {@code state} as text, unless it is in {@code checkpointFile}
     */
    public record TaskInput(
            String task,
            String origin,
            String model,
            String parameters,
            @Nullable Long fencingToken,
            List<Integer> slots,
            @Nullable List<String> devices,
            String host,
            int port,
            @JsonIgnore ByteString state,
            @Nullable String checkpoint,
            @Nullable String checkpointFile) {}

    /** Returns the form for the control socket. */
    public Instruction moveStateToFile(StateFiles files) throws IOException {
        if (input == null) {
            return this;
        }
        return new Instruction(
                op,
                id,
                new TaskInput(
                        input.task(),
                        input.origin(),
                        input.model(),
                        input.parameters(),
                        input.fencingToken(),
                        input.slots(),
                        input.devices(),
                        input.host(),
                        input.port(),
                        input.state(),
                        null,
                        files.writeState(requireNonNullElse(id, ""), input.state())));
    }
}
