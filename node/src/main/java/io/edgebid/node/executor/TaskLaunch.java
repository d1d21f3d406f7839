package io.edgebid.node.executor;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.DeviceSlots;
import io.edgebid.node.config.Placeholders;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.executor.ProcessResources.Allocation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one execution or preparation is started with. */
record TaskLaunch(Assignment assignment, Model model, Allocation allocation, String listenAddress) {
    /** {@code fencingToken} is null in a preparation. */
    record TaskInput(
            String task,
            String origin,
            String model,
            String parameters,
            @Nullable Long fencingToken,
            List<Integer> slots,
            @Nullable List<String> devices,
            String host,
            int port,
            String checkpoint) {}

    TaskLaunch withAssignment(Assignment newAssignment) {
        return new TaskLaunch(newAssignment, model, allocation, listenAddress);
    }

    ByteString getState() {
        return assignment.getCheckpoint().getState();
    }

    List<String> listDevices() {
        return assignment.getDevicesList().stream().map(DeviceSlots::getId).toList();
    }

    /** Identifies the execution in the log. */
    String formatName() {
        return "task %s of %s, token %d"
                .formatted(assignment.getSpec().getId(), assignment.getOrigin(), assignment.getFencingToken());
    }

    Placeholders createPlaceholders() {
        return new Placeholders(
                listenAddress, allocation.port(), allocation.slots(), listDevices(), assignment.getFencingToken());
    }

    TaskReports createReports(TaskHost host, TaskReports.Listener listener) {
        String template = requireNonNullElse(model.endpoint(), "{host}:{port}");
        return new TaskReports(
                allocation.slots(),
                createPlaceholders().withHost(host.getName()).expandText(template),
                listener);
    }

    /** {@code parameters} has its secrets filled in. */
    TaskInput createInput(String parameters, boolean withFencingToken) {
        return new TaskInput(
                assignment.getSpec().getId(),
                assignment.getOrigin(),
                assignment.getSpec().getModel(),
                parameters,
                withFencingToken ? assignment.getFencingToken() : null,
                allocation.slots(),
                assignment.getDevicesCount() == 0 ? null : listDevices(),
                listenAddress,
                allocation.port(),
                getState().toStringUtf8());
    }
}
