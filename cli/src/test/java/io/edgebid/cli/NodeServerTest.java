package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.server.NodeServer;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeServerTest {
    @Test
    void refusesConnectionsUntilItCanServeThem(@TempDir Path directory) throws Exception {
        ResolvedConfig config = ResolvedConfig.load(GeneratedCity.generateCity(directory, 1, "127.0.0.1")
                .configFiles()
                .getFirst());
        NodeServer server = new NodeServer(config, _ -> {});
        try {
            for (InetSocketAddress address : List.of(config.peerListenAddress(), config.apiListenAddress())) {
                assertThatExceptionOfType(ConnectException.class)
                        .isThrownBy(() -> new Socket(address.getAddress(), address.getPort()).close());
            }
        } finally {
            server.stop();
        }
    }
}
