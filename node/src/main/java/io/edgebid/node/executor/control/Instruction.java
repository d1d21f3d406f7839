package io.edgebid.node.executor.control;

import static java.util.Objects.requireNonNull;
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
     * @param changedRanges if set, only these pairs of offset and length differ from the file of the previous instruction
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
            @Nullable String checkpointFile,
            @Nullable List<List<Long>> changedRanges) {}

    /** Returns the form for the control socket. */
    public Instruction moveStateToFile(StateFiles files) throws IOException {
        if (input == null) {
            return this;
        }
        return withFile(input, files.writeState(requireNonNullElse(id, ""), input.state()), null);
    }

    /** The same for a staged state, which blocks for as long as its copy takes. See {@link StateFiles#copyState}. */
    public Instruction copyStateToFile(StateFiles files, StagedState state, boolean changesOnly) throws IOException {
        String fileId = requireNonNullElse(id, "");
        List<List<Long>> ranges = files.copyState(fileId, state, changesOnly).stream()
                .map(range -> List.of(range.offset(), range.length()))
                .toList();
        return withFile(requireNonNull(input), StateFiles.getPath(fileId), changesOnly ? ranges : null);
    }

    /** The same for a state that is in the file already. */
    public Instruction referToFile() {
        return withFile(requireNonNull(input), StateFiles.getPath(requireNonNullElse(id, "")), null);
    }

    private Instruction withFile(TaskInput input, String path, @Nullable List<List<Long>> changedRanges) {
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
                        path,
                        changedRanges));
    }
}
