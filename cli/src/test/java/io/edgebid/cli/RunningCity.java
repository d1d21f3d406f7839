package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.runInProcess;

import io.edgebid.install.CityDirectory;
import io.edgebid.install.CityState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The node processes of a {@link GeneratedCity}, and the operator's commands for it. */
final class RunningCity implements AutoCloseable {
    final GeneratedCity files;

    private final Path directory;
    private final List<Process> processes = new ArrayList<>();

    RunningCity(Path directory, int firstSiteMachineCount, String listenHost) throws IOException {
        this.directory = directory;
        this.files = GeneratedCity.generateCity(directory, firstSiteMachineCount, listenHost);
    }

    /** Nodes are numbered as in {@link GeneratedCity#configFiles}. */
    Process startNode(int node) throws IOException {
        processes.add(new CommandProcesses(getConfigFile(node).getParent()).startCommand(formatNodeCommand(node)));
        return processes.getLast();
    }

    /** Returns the output of a node that refuses to start. */
    String expectRefusedStart(int node) throws IOException, InterruptedException {
        return new CommandProcesses(directory).runCommand(2, formatNodeCommand(node));
    }

    /** Returns the output of {@code edgebid city ARGUMENTS}. */
    String runCityCommand(int expectedExitCode, String arguments) {
        return runInProcess(expectedExitCode, ("city " + arguments + " --dir " + files.root()).split(" +"));
    }

    String runInit(int expectedExitCode, String options) {
        return runCityCommand(expectedExitCode, "init " + getInventoryFile() + " " + options);
    }

    Path getInventoryFile() {
        return directory.resolve("inventory.yaml");
    }

    Path getConfigFile(int node) {
        return files.configFiles().get(node);
    }

    CityState readState() {
        return new CityDirectory(files.root()).readState();
    }

    private String formatNodeCommand(int node) {
        return "node --config " + getConfigFile(node);
    }

    @Override
    public void close() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }
}
