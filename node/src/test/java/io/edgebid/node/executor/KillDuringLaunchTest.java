package io.edgebid.node.executor;

import static io.edgebid.node.executor.ProcessWorker.createShellCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.json.Json;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.node.config.Placeholders;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.executor.command.CommandProcess;
import io.edgebid.node.executor.command.ProcessContext;
import io.edgebid.node.executor.command.TaskLaunch;
import io.edgebid.node.executor.command.TaskProcess;
import io.edgebid.node.executor.control.ControlSelector;
import io.edgebid.node.executor.control.ProcessOutput;
import io.edgebid.node.executor.control.StagedStates;
import io.edgebid.node.executor.control.TaskLogs;
import io.edgebid.node.executor.driver.SandboxDriver;
import io.edgebid.node.executor.fencing.Watchdog;
import io.edgebid.node.executor.health.HealthMonitor;
import io.edgebid.node.executor.resource.Cgroups;
import io.edgebid.node.executor.resource.LaunchQueue;
import io.edgebid.node.executor.resource.ProcessLimits;
import io.edgebid.node.executor.resource.ProcessResources;
import io.edgebid.node.executor.resource.TaskHost;
import io.edgebid.node.executor.sandbox.TaskFileSystem;
import io.edgebid.node.transport.NettyEventLoop;
import io.edgebid.testing.Prerequisites;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class KillDuringLaunchTest {
    @Test
    void leaseThatEndsDuringASlowLaunchDoesNotFireTheWatchdog(@TempDir Path directory) throws Exception {
        Prerequisites.requireUserNamespaces();
        Path work = Files.createDirectory(directory.resolve("work"));
        Map<String, ?> model = Map.of("command", createShellCommand("touch launched; sleep 600"));
        ProcessExecutorConfig config = Json.parse(
                Json.toText(Map.of("models", Map.of("guest", model), "working_directory", "work"))
                        .getBytes(UTF_8),
                ProcessExecutorConfig.class,
                "config");
        CompletableFuture<Boolean> launchMayContinue = new CompletableFuture<>();
        CompletableFuture<Boolean> launchBegun = new CompletableFuture<>();
        // The launching thread asks this first.
        CompletableFuture<Boolean> memoryFree = new CompletableFuture<>() {
            @Override
            public boolean isDone() {
                launchBegun.complete(true);
                return launchMayContinue.join();
            }
        };
        memoryFree.complete(true);
        try (NettyEventLoop loop = new NettyEventLoop(Throwable::printStackTrace);
                Watchdog watchdog = new Watchdog(loop::nanoTime);
                TaskFileSystem fileSystem = new TaskFileSystem(config, directory, List.of())) {
            watchdog.start();
            long namespacePid = watchdog.armTimer();
            ProcessContext context = createContext(watchdog, fileSystem, loop);
            TaskLaunch launch = new TaskLaunch(
                    Assignment.getDefaultInstance(),
                    config.models().get("guest"),
                    new ProcessResources.Allocation(0, List.of(), 1),
                    "127.0.0.1");
            TaskProcess task = new TaskProcess(context, launch, memoryFree, _ -> {});
            CompletableFuture<Boolean> end = new CompletableFuture<>();
            task.start(loop.nanoTime() + Timing.fromMillis(1500), () -> end.complete(true));

            launchBegun.join();
            task.kill();
            Thread.sleep(2000);
            launchMayContinue.complete(true);
            end.join();

            assertThat(watchdog.armTimer()).as("the namespace of all tasks").isEqualTo(namespacePid);
            assertThat(work.resolve("launched")).doesNotExist();
        }
    }

    @Test
    void killDoesNotWaitForTheThreadOfTheProcess(@TempDir Path directory) throws Exception {
        Prerequisites.requireUserNamespaces();
        Map<String, ?> model = Map.of("command", createShellCommand("echo edgebid:ready; sleep 600"));
        ProcessExecutorConfig config = Json.parse(
                Json.toBytes(Map.of("models", Map.of("guest", model))), ProcessExecutorConfig.class, "config");
        CompletableFuture<Boolean> ready = new CompletableFuture<>();
        CompletableFuture<Boolean> threadMayContinue = new CompletableFuture<>();
        CommandProcess.Listener listener = new CommandProcess.Listener() {
            @Override
            public void writeInput(OutputStream input, long creatorPid) {}

            @Override
            public void handleReport(ProcessOutput.Report report) {
                ready.complete(true);
            }

            // As if the thread got no processor.
            @Override
            public void onStopping(CompletableFuture<Integer> exitStatus) {
                threadMayContinue.join();
            }

            @Override
            public void onKilled() {}
        };
        try (NettyEventLoop loop = new NettyEventLoop(Throwable::printStackTrace);
                Watchdog watchdog = new Watchdog(loop::nanoTime);
                TaskFileSystem fileSystem = new TaskFileSystem(config, directory, List.of(directory))) {
            watchdog.start();
            ProcessContext context = createContext(watchdog, fileSystem, loop);
            ProcessExecutorConfig.Model guest = config.models().get("guest");
            CommandProcess process = new CommandProcess(
                    context,
                    guest,
                    new ProcessLimits(0, 0),
                    new Placeholders("127.0.0.1", 1, List.of(), List.of(), 1),
                    new ProcessOutput(context.createSecrets(guest), _ -> {}));
            process.start(0, listener, _ -> {});
            ready.join();

            process.kill();

            try {
                assertThat(process.getHealth().getInit().onExit()).succeedsWithin(Duration.ofSeconds(20));
            } finally {
                threadMayContinue.complete(true);
            }
        }
    }

    private static ProcessContext createContext(Watchdog watchdog, TaskFileSystem fileSystem, NettyEventLoop loop)
            throws Exception {
        return new ProcessContext(
                watchdog,
                new HealthMonitor(),
                new TaskHost("127.0.0.1"),
                fileSystem,
                new SandboxDriver(SandboxDriver.createHostPlanner(fileSystem)),
                new LaunchQueue(1, loop::execute, loop::nanoTime),
                new ControlSelector(),
                new TaskLogs(),
                Cgroups.open(Path.of("/nonexistent")),
                new StagedStates(),
                loop,
                1000);
    }
}
