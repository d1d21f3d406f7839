package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.edgebid.node.config.ResolvedConfig;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.server.NodeServer;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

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

    @Test
    void stopsAlthoughAWriteNeverEnds(@TempDir Path directory) throws Exception {
        ResolvedConfig config = ResolvedConfig.load(GeneratedCity.generateCity(directory, 1, "127.0.0.1")
                .configFiles()
                .getFirst());
        NodeServer server = new NodeServer(config, _ -> {});
        EventLoop loop =
                (EventLoop) ReflectionSupport.tryToReadFieldValue(NodeServer.class.getDeclaredField("loop"), server)
                        .get();
        CompletableFuture<Boolean> writeBegan = new CompletableFuture<>();
        CompletableFuture<Boolean> writeMayEnd = new CompletableFuture<>();
        // Like a sync of a stalled disk, join ignores interrupts.
        loop.executeLogWrite(
                () -> {
                    writeBegan.complete(true);
                    writeMayEnd.join();
                },
                () -> {});
        writeBegan.join();

        try {
            assertTimeoutPreemptively(Duration.ofSeconds(60), server::stop);
        } finally {
            writeMayEnd.complete(true);
            // It writes to the directory, which is deleted next.
            for (Thread thread : Thread.getAllStackTraces().keySet()) {
                if (thread.getName().equals("close")) {
                    thread.join();
                }
            }
        }
    }
}
