package io.edgebid.gateway;

import static io.edgebid.gateway.protocol.SessionParameters.computeDigest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each execution is a server that sends its one-letter name, and then echoes its input until that ends. */
class TcpAddressTest extends AbstractGatewayTest {
    private static final String TASK = "gate-7";
    private static final String ADDRESS_SETTING = "tcp_addresses: {gate-7: '127.0.0.1:0'}\n";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void addressFollowsItsTaskAndNeverReturnsToAnOlderToken(boolean announced) throws Exception {
        String first = "127.0.0.1:" + startExecution('A');
        GatewayServer gateway = startGateway("token", ADDRESS_SETTING);
        Socket early = connectToTask(gateway);
        site.markReady(TASK, "a", 1, first, announced);
        assertThat(early.getInputStream().read()).isEqualTo('A');

        site.markReady(TASK, "a", 2, "rtsp://127.0.0.1:" + startExecution('B') + "/main", announced);
        assertThat(early.getInputStream().read()).isEqualTo(-1);
        assertThat(connectToTask(gateway).getInputStream().read()).isEqualTo('B');

        site.markReady(TASK, "a", 1, first, announced);
        for (int count = 0; count < 20; count++) {
            Socket later = connectToTask(gateway);
            later.setSoTimeout(50);
            try {
                assertThat(later.getInputStream().read()).isEqualTo('B');
            } catch (SocketTimeoutException _) {
                // It may wait for a newer execution instead.
            }
        }
    }

    @Test
    void addressesFollowATakeoverAndKeepTheTasksThatTheWitnessDoesNotKnow() throws Exception {
        FakeSite witness = new FakeSite();
        resources.add(witness);
        site.markReady(TASK, "a", 1, "127.0.0.1:" + startExecution('A'), true);
        site.markReady("ordinary", "a", 1, "127.0.0.1:" + startExecution('C'), true);
        GatewayServer gateway =
                startGateway("token", "tcp_addresses: {gate-7: '127.0.0.1:0', ordinary: '127.0.0.1:0'}\n", witness);
        Socket early = connectToTask(gateway);
        assertThat(early.getInputStream().read()).isEqualTo('A');

        site.close();
        witness.markReady(TASK, "a", 2, "127.0.0.1:" + startExecution('B'), false);

        assertThat(early.getInputStream().read()).isEqualTo(-1);
        assertThat(connectToTask(gateway).getInputStream().read()).isEqualTo('B');
        try (Socket ordinary = new Socket(InetAddress.getLoopbackAddress(), gateway.getTcpPort("ordinary"))) {
            assertThat(ordinary.getInputStream().read()).isEqualTo('C');
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void largeStreamAndItsEndArriveInBothDirections(String hostSite) throws Exception {
        int port = startExecution('A');
        TestCertificate.writeFiles(directory);
        Files.writeString(directory.resolve("peer.key"), "secret");
        site.markReady(TASK, hostSite, 1, "127.0.0.1:" + port, true);
        GatewayServer gateway = startGateway(
                "token",
                ADDRESS_SETTING
                        + "peers: {b: {urls: ['%s'], key_file: peer.key, authority_file: certificate.pem}}"
                                .formatted(startPeer("127.0.0.1", port).getBaseUrl()));
        byte[] content = new byte[20 << 20];
        new Random(1).nextBytes(content);
        Socket socket = connectToTask(gateway);

        CompletableFuture<Void> sent = CompletableFuture.runAsync(() -> sendAndShutDown(socket, content));

        assertThat(socket.getInputStream().read()).isEqualTo('A');
        assertThat(Arrays.mismatch(socket.getInputStream().readAllBytes(), content))
                .isEqualTo(-1);
        sent.join();
    }

    @Test
    void peerReachesOnlyTaskPortsAndOnlyWithItsKey() throws Exception {
        int taskPort = startExecution('A');
        int otherPort = startExecution('B');
        SSLContext tls = TestCertificate.writeFiles(directory);
        GatewayServer peer = startPeer("127.0.0.1", taskPort);

        assertThat(requestTunnel(peer, tls, "127.0.0.1:" + taskPort, "secret")).isEqualTo("HTTP/1.1 200");
        assertThat(requestTunnel(peer, tls, "127.0.0.1:" + taskPort, "other")).isEqualTo("HTTP/1.1 401");
        assertThat(requestTunnel(peer, tls, "127.0.0.1:" + otherPort, "secret")).isEqualTo("HTTP/1.1 403");
        assertThat(requestTunnel(peer, tls, "localhost:" + taskPort, "secret")).isEqualTo("HTTP/1.1 403");
    }

    private GatewayServer startPeer(String taskHost, int taskPort) throws IOException {
        return startGateway(
                "token",
                TestCertificate.SETTING + """
                api_keys: [{sha256: %s, role: peer}]
                task_hosts: ['%s']
                first_task_port: %d
                last_task_port: %d
                """.formatted(computeDigest("secret"), taskHost, taskPort, taskPort));
    }

    private static String requestTunnel(GatewayServer peer, SSLContext tls, String target, String key)
            throws IOException {
        try (Socket socket = tls.getSocketFactory()
                .createSocket(
                        InetAddress.ofLiteral("127.0.0.1"),
                        URI.create(peer.getBaseUrl()).getPort())) {
            socket.getOutputStream()
                    .write("CONNECT %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
                            .formatted(target, key)
                            .getBytes(UTF_8));
            return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
        }
    }

    private static void sendAndShutDown(Socket socket, byte[] content) {
        try {
            socket.getOutputStream().write(content);
            socket.shutdownOutput();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Socket connectToTask(GatewayServer gateway) throws IOException {
        Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), gateway.getTcpPort(TASK));
        resources.add(socket);
        return socket;
    }

    private int startExecution(char name) throws IOException {
        ServerSocket server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
        resources.add(server);
        Thread.startVirtualThread(() -> acceptConnections(server, name));
        return server.getLocalPort();
    }

    private static void acceptConnections(ServerSocket server, char name) {
        try (Socket socket = server.accept()) {
            Thread.startVirtualThread(() -> acceptConnections(server, name));
            socket.getOutputStream().write(name);
            socket.getInputStream().transferTo(socket.getOutputStream());
        } catch (IOException _) {
            // The test or the gateway has closed it.
        }
    }
}
