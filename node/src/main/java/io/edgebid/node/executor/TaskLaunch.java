package io.edgebid.node.executor;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.json.Json;
import io.edgebid.core.proto.Assignment;
import io.edgebid.node.config.Placeholders;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one execution of a model's command is started with. */
record TaskLaunch(
        Assignment assignment,
        Model model,
        Placeholders values,
        SecretReferences secrets,
        TaskFileSystem fileSystem,
        int stopTimeoutMs) {
    record TaskInput(
            String task,
            String origin,
            String model,
            String parameters,
            long fencingToken,
            List<Integer> slots,
            @Nullable List<String> devices,
            String host,
            int port,
            String checkpoint) {}

    /** Identifies the execution in the log. */
    String formatName() {
        return "task %s of %s, token %d"
                .formatted(assignment.getSpec().getId(), assignment.getOrigin(), assignment.getFencingToken());
    }

    /** Blocks. {@code creatorPid} is the process that created the node's namespace. */
    Process startProcess(long creatorPid) throws IOException, InterruptedException {
        List<String> command = model.command().stream().map(values::expandText).toList();
        Map<String, String> environment = new HashMap<>(model.getEnvironment());
        environment.replaceAll((_, value) -> values.expandText(value));
        if (!values.devices().isEmpty()) {
            environment.putIfAbsent("EDGEBID_DEVICES", String.join(",", values.devices()));
        }
        return fileSystem.startProcess(creatorPid, command, environment);
    }

    String createEndpoint(String hostName) {
        return values.withHost(hostName).expandText(requireNonNullElse(model.endpoint(), "{host}:{port}"));
    }

    /** Returns the process's standard input. Blocks if that needs a secret. */
    String createInput() throws IOException {
        TaskInput input = new TaskInput(
                assignment.getSpec().getId(),
                assignment.getOrigin(),
                assignment.getSpec().getModel(),
                secrets.resolveReferences(assignment.getSpec().getParameters()),
                assignment.getFencingToken(),
                values.slots(),
                values.devices().isEmpty() ? null : values.devices(),
                values.host(),
                values.port(),
                assignment.getCheckpoint().getState().toStringUtf8());
        return Json.toText(input) + "\n";
    }
}
