package io.edgebid.node.executor.command;

import com.google.protobuf.ByteString;
import io.edgebid.api.ApiLimits;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.node.executor.resource.LaunchQueue;
import io.edgebid.node.executor.resource.PendingReleases;
import io.edgebid.node.executor.resource.ProcessLimits;
import io.edgebid.node.executor.resource.ProcessResources;
import java.util.function.LongConsumer;

/**
 * The preparation of a one-task command: its sandbox, without the command. In a burst a task then works at its source while it waits
 * in the launch queue, and not after its stop (journal/launch-queue.md). Used only on the event loop.
 */
public final class PreparedCommand implements PreparedExecution {
    private final ProcessContext context;
    private final TaskLaunch launch;
    private final ProcessResources resources;
    private final PendingReleases releases;
    private final SpareSandbox sandbox;
    private final LaunchQueue.Permit permit;
    private boolean building;
    private boolean prepared;
    private boolean ended;

    /** It owns {@code launch}'s allocation. */
    public PreparedCommand(
            ProcessContext context,
            TaskLaunch launch,
            ProcessResources resources,
            PendingReleases releases,
            LongConsumer onChanged) {
        this.context = context;
        this.launch = launch;
        this.resources = resources;
        this.releases = releases;
        TaskSpec spec = launch.assignment().getSpec();
        this.sandbox = new SpareSandbox(
                CommandProcess.createConfig(launch.model(), launch.createPlaceholders(), ProcessLimits.of(spec)));
        // After every start, since those tasks run nowhere.
        this.permit = context.launches().requestPermit(spec.getPriority() - ApiLimits.MAX_PRIORITY - 1);
        var _ = permit.getGrant().thenRun(() -> buildSandbox(onChanged));
    }

    @Override
    public void update(ByteString state, long nowNanos) {}

    @Override
    public void updateFromFile(long nowNanos) {}

    @Override
    public boolean isPrepared() {
        return prepared;
    }

    @Override
    public boolean requiresCatchUp() {
        return false;
    }

    @Override
    public String getFailure() {
        return "";
    }

    @Override
    public TaskExecutor.Execution start(
            Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onChanged) {
        endPreparation();
        TaskProcess process = new TaskProcess(
                context, launch.withAssignment(assignment), releases.whenFree(assignment.getMachine()), onChanged);
        process.useSandbox(sandbox);
        process.start(expiryNanos, () -> {
            sandbox.discardSandbox();
            resources.release(launch.allocation());
        });
        return process;
    }

    @Override
    public void cancel() {
        endPreparation();
        sandbox.discardSandbox();
        resources.release(launch.allocation());
    }

    private void endPreparation() {
        ended = true;
        if (!building) {
            permit.release();
        }
    }

    private void buildSandbox(LongConsumer onChanged) {
        building = true;
        Runnable onBuilt = () -> {
            permit.release();
            context.executeUnlessClosed(() -> {
                prepared = true;
                if (!ended) {
                    onChanged.accept(context.loop().nanoTime());
                }
            });
        };
        try {
            ProcessContext.startThread(() -> {
                try {
                    sandbox.buildSandbox(context);
                } finally {
                    onBuilt.run();
                }
            });
        } catch (OutOfMemoryError _) {
            // The host has no thread left, which the start reports.
            onBuilt.run();
        }
    }
}
