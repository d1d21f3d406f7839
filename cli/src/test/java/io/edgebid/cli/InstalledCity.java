package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.json.JsonFiles;
import io.edgebid.core.model.NodeId;
import io.edgebid.install.FileTrees;
import io.edgebid.install.NodeAddress;
import io.edgebid.lab.cluster.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** An operator's workstation and hosts. Each host is a directory and a pair of loopback ports, and runs the archive. */
final class InstalledCity implements AutoCloseable {
    /** The inventory's machines, by site id and index. */
    final Map<String, Map<Integer, Host>> sites = new TreeMap<>();

    private final Path root;
    private final PortReservation ports = new PortReservation();
    private final Iterator<NodeAddress> addresses;
    private final List<Process> processes = new ArrayList<>();

    InstalledCity(Path root, Path archive) throws Exception {
        this.root = root;
        List<NodeId> ids = IntStream.range(0, 8)
                .mapToObj(index -> new NodeId("host", index))
                .toList();
        addresses = ports.reserveAddresses(ids, root.hashCode()).values().iterator();
        String target = Files.createDirectory(root.resolve("opt")).toString();
        assertThat(new ProcessBuilder("tar", "-xf", archive.toString(), "--strip-components=1", "-C", target)
                        .start()
                        .waitFor())
                .isZero();
    }

    Path getDirectory() {
        return root.resolve("city");
    }

    Host addHost(String site, int index) {
        Host host = new Host(site + "." + index, addresses.next());
        sites.computeIfAbsent(site, _ -> new TreeMap<>()).put(index, host);
        return host;
    }

    void applyInventory(String options) {
        List<Object> entries = new ArrayList<>();
        sites.forEach((id, hosts) -> entries.add(Map.of(
                "id",
                id,
                "uplink_mbps",
                1000,
                "machines",
                hosts.keySet().stream()
                        .map(index -> hosts.get(index).describeMachine(index))
                        .toList())));
        Path file = root.resolve("inventory.json");
        JsonFiles.write(
                file,
                Map.of(
                        "version",
                        1,
                        "simulate_tasks",
                        true,
                        "data_directory",
                        root.resolve("data").toString(),
                        "sites",
                        entries));
        runCityCommand(0, "init " + file + " " + options);
    }

    /** Returns the output of {@code edgebid city ARGUMENTS}. */
    String runCityCommand(int expectedExitCode, String arguments) {
        return runCommand(expectedExitCode, "city " + arguments + " --dir " + getDirectory());
    }

    String runCommand(int expectedExitCode, String commandLine) {
        return CommandProcesses.runInProcess(expectedExitCode, commandLine.split(" +"));
    }

    void copyFiles() throws IOException {
        for (Map<Integer, Host> hosts : sites.values()) {
            for (Host host : hosts.values()) {
                host.copyFiles();
            }
        }
    }

    void waitUntilCurrent() {
        runCityCommand(0, "status --wait 120");
    }

    Process startLauncher(Path logFile, String... arguments) throws IOException {
        ProcessBuilder builder =
                new ProcessBuilder(root.resolve("opt/bin/edgebid").toString());
        builder.command().addAll(List.of(arguments));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        processes.add(builder.directory(root.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start());
        return processes.getLast();
    }

    @Override
    public void close() throws IOException {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        ports.close();
    }

    final class Host {
        final String name;
        final NodeAddress address;
        final Path directory;
        int slotCount = 5;
        private Process process;

        private Host(String name, NodeAddress address) {
            this.name = name;
            this.address = address;
            this.directory = root.resolve("host-" + address.peerPort());
        }

        void copyFiles() throws IOException {
            Files.createDirectories(directory);
            for (Path file : FileTrees.listTree(getDirectory().resolve("machines", name))) {
                if (Files.isRegularFile(file)) {
                    Files.copy(file, directory.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
                }
            }
        }

        void startNode() throws IOException {
            process = startLauncher(
                    directory.resolve("log"),
                    "node",
                    "--config",
                    directory.resolve("config.json").toString());
        }

        void stopNode() throws InterruptedException {
            process.destroy();
            assertThat(process.waitFor()).isEqualTo(143);
        }

        String readLog() throws IOException {
            return Files.readString(directory.resolve("log"));
        }

        private Map<String, Object> describeMachine(int index) {
            return Map.of(
                    "index",
                    index,
                    "host",
                    address.host(),
                    "peer_port",
                    address.peerPort(),
                    "api_port",
                    address.apiPort(),
                    "accelerator_slots",
                    slotCount,
                    "memory_mib",
                    1000);
        }
    }
}
