package io.edgebid.cli;

import io.edgebid.api.ClientConfig;
import io.edgebid.cli.site.SiteOptions;
import io.edgebid.client.SiteAccess;
import io.edgebid.install.CityDirectory;
import io.edgebid.install.Inventory;
import io.edgebid.install.NodeFiles;
import io.edgebid.node.config.TokenFile.Role;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** The files of sites a and b on this host, as an inventory generates them. Each machine has 64 slots. */
record GeneratedCity(Path root, List<Path> configFiles) {
    /** Below the launcher's and the ephemeral ports, and different for builds that run at the same time. */
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger(8_000 + (int) (ProcessHandle.current().pid() % 90) * 20);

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

    static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(NEXT_PORT.getAndIncrement())) {
            return socket.getLocalPort();
        } catch (BindException _) {
            return findFreePort();
        }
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
