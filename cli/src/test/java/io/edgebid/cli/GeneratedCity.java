package io.edgebid.cli;

import io.edgebid.api.ClientConfig;
import io.edgebid.cli.site.SiteOptions;
import io.edgebid.client.SiteAccess;
import io.edgebid.core.model.NodeId;
import io.edgebid.install.CityDirectory;
import io.edgebid.install.Inventory;
import io.edgebid.install.NodeAddress;
import io.edgebid.install.NodeFiles;
import io.edgebid.lab.cluster.PortReservation;
import io.edgebid.node.config.TokenFile.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;

/** The files of sites a and b on this host, as an inventory generates them. Each machine has 64 slots. */
record GeneratedCity(Path root, List<Path> configFiles) {
    /** Never closed: a test's nodes bind their ports late and restart, and no other JVM may take them meanwhile. */
    private static final PortReservation PORT_RESERVATION = new PortReservation();

    private static final Deque<Integer> RESERVED_PORTS = new ArrayDeque<>();

    /** Site b has one machine. The API uses TLS unless {@code listenHost} is loopback. */
    static GeneratedCity generateCity(Path directory, int firstSiteMachineCount, String listenHost) throws IOException {
        Path dataDirectory = directory.resolve("data");
        StringBuilder yaml =
                new StringBuilder("version: 1\nsimulate_tasks: true\ndata_directory: " + dataDirectory + "\nsites:\n");
        for (String site : List.of("a", "b")) {
            yaml.append("- id: %s\n  uplink_mbps: 1000\n  machines:\n".formatted(site));
            for (int index = 0; index < (site.equals("a") ? firstSiteMachineCount : 1); index++) {
                yaml.append("  - {index: %d, host: 127.0.0.1, listen_host: %s, peer_port: %d, api_port: %d,"
                        .formatted(index, listenHost, findFreePort(), findFreePort()));
                yaml.append(" accelerator_slots: 64, memory_mib: 65536}\n");
            }
        }
        Inventory inventory = Inventory.read(Files.writeString(directory.resolve("inventory.yaml"), yaml));
        CityDirectory city = new CityDirectory(directory.resolve("city"));
        city.applyInventory(inventory, Set.of(), Set.of());
        return new GeneratedCity(
                city.root(),
                inventory.listMembers().stream()
                        .map(member -> city.getMachineDirectory(member).resolve(NodeFiles.CONFIG_FILE_NAME))
                        .toList());
    }

    static synchronized int findFreePort() throws IOException {
        if (RESERVED_PORTS.isEmpty()) {
            List<NodeId> nodes = IntStream.range(0, 50)
                    .mapToObj(index -> new NodeId("host", index))
                    .toList();
            for (NodeAddress address : PORT_RESERVATION
                    .reserveAddresses(nodes, (int) ProcessHandle.current().pid())
                    .values()) {
                RESERVED_PORTS.addAll(List.of(address.peerPort(), address.apiPort()));
            }
        }
        return RESERVED_PORTS.remove();
    }

    Path getClientDirectory(Role role) {
        return root.resolve("clients", role.name().toLowerCase(Locale.ROOT));
    }

    SiteAccess getAccess(String site, Role role) throws IOException {
        return SiteOptions.readSites(ClientConfig.read(getClientDirectory(role))).stream()
                .filter(access -> site.equals(access.site()))
                .findFirst()
                .orElseThrow();
    }
}
