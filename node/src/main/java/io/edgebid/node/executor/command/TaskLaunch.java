package io.edgebid.node.executor.command;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.DeviceSlots;
import io.edgebid.node.config.Placeholders;
import io.edgebid.node.config.ProcessExecutorConfig.Model;
import io.edgebid.node.executor.control.Instruction.TaskInput;
import io.edgebid.node.executor.control.TaskReports;
import io.edgebid.node.executor.resource.ProcessResources.Allocation;
import io.edgebid.node.executor.resource.TaskHost;
import java.util.List;

/** What one execution or preparation is started with. */
public record TaskLaunch(Assignment assignment, Model model, Allocation allocation, String listenAddress) {
    public TaskLaunch withAssignment(Assignment newAssignment) {
        return new TaskLaunch(newAssignment, model, allocation, listenAddress);
    }

    public ByteString getState() {
        return assignment.getCheckpoint().getState();
    }

    List<String> listDevices() {
        return assignment.getDevicesList().stream().map(DeviceSlots::getId).toList();
    }

    /** Identifies the execution in the log. */
    public String formatName() {
        return "task %s of %s, token %d"
                .formatted(
                        assignment.getSpec().getId(),
                        TableIds.getSiteId(assignment.getOrigin()),
                        assignment.getFencingToken());
    }

    Placeholders createPlaceholders() {
        return new Placeholders(
                listenAddress, allocation.port(), allocation.slots(), listDevices(), assignment.getFencingToken());
    }

    public TaskReports createReports(TaskHost host, TaskReports.Listener listener) {
        String template = requireNonNullElse(model.endpoint(), "{host}:{port}");
        return new TaskReports(
                assignment,
                allocation.slots(),
                createPlaceholders().withHost(host.getName()).expandText(template),
                listener);
    }

    /** {@code parameters} has its secrets filled in. */
    public TaskInput createInput(String parameters, boolean withFencingToken) {
        return new TaskInput(
                assignment.getSpec().getId(),
                TableIds.getSiteId(assignment.getOrigin()),
                assignment.getSpec().getModel(),
                parameters,
                withFencingToken ? assignment.getFencingToken() : null,
                allocation.slots(),
                assignment.getDevicesCount() == 0 ? null : listDevices(),
                listenAddress,
                allocation.port(),
                getState(),
                assignment.getCheckpoint().hasStored() ? null : getState().toStringUtf8(),
                null,
                null);
    }
}
