package io.edgebid.node.transport;

import static io.edgebid.node.transport.TestFrames.createReplication;
import static io.edgebid.node.transport.TestNetwork.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.node.config.PeerEntry;
import io.edgebid.node.transport.TestNetwork.TestNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a/0 knows a/1 only by a name, which a mock resolves. */
@Timeout(60)
class NameResolutionTest {
    private static final NodeId A0 = new NodeId("a", 0);
    private static final NodeId A1 = new NodeId("a", 1);
    private static final String HOST = "a-1.invalid";

    private final CompletableFuture<Void> testEnd = new CompletableFuture<>();
    private final AtomicInteger failedLookupCount = new AtomicInteger();

    @AutoClose
    private TestNetwork network;

    private TestNode a0;
    private TestNode a1;

    @BeforeEach
    void startNodes(@TempDir Path directory) throws IOException {
        network = new TestNetwork(directory);
        a0 = network.startNode(A0);
        a1 = network.startNode(A1);
        network.entries.compute(
                A1,
                (_, entry) -> new PeerEntry(
                        InetSocketAddress.createUnresolved(HOST, entry.address().getPort()), 0));
    }

    @AfterEach
    void releaseLookups() {
        testEnd.complete(null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reconnectsAtTheLastResolvedAddress(boolean silent) throws Exception {
        sendUntilDelivered();
        failLookups(silent);

        for (int restart = 0; restart < 3; restart++) {
            restartSecondNode();
            sendUntilDelivered();
        }

        if (silent) {
            assertThat(failedLookupCount).hasValue(1);
        } else {
            assertThat(takeNext(a0.warnings)).isEqualTo("cannot resolve a-1.invalid; using 127.0.0.1");
        }
    }

    @Test
    void dialsTheSourceAddressOfAPeerThatItNeverResolved() throws Exception {
        failLookups(true);
        a0.sendFrame(A1, createReplication(1));
        a1.sendFrame(A0, createReplication(2));
        a0.expectFrame(A1, createReplication(2));

        restartSecondNode();

        sendUntilDelivered();
    }

    @Test
    void followsAChangedAddress() throws Exception {
        // Nothing listens there, since the nodes bind 127.0.0.1.
        network.resolver = _ -> {
            network.resolver = _ -> InetAddress.getLoopbackAddress();
            return InetAddress.ofLiteral("127.0.0.2");
        };

        sendUntilDelivered();
    }

    @Test
    void reportsAnUnknownNameAndConnectsOnceItResolves() throws Exception {
        failLookups(false);
        a0.sendFrame(A1, createReplication(1));
        assertThat(takeNext(a0.warnings)).isEqualTo("cannot resolve a-1.invalid, and no earlier address is known");

        network.resolver = _ -> InetAddress.getLoopbackAddress();

        sendUntilDelivered();
    }

    @Test
    void usesStoredAddressesAfterARestart() throws Exception {
        MemoryDisk disk = new MemoryDisk();
        CompletableFuture<Void> saved = new CompletableFuture<>();
        disk.setFaultHook((operation, _) -> saved.complete(null));
        a0.transport.restoreAddresses(disk);
        sendUntilDelivered();
        saved.get(TestNetwork.TIMEOUT_SECONDS, TimeUnit.SECONDS);
        failLookups(true);

        a0.loop.close();
        restartSecondNode();
        a0 = network.startNode(A0);
        a0.transport.restoreAddresses(disk);

        sendUntilDelivered();
    }

    @Test
    void ignoresACorruptAddressFile() throws Exception {
        MemoryDisk disk = new MemoryDisk();
        disk.openFile("addresses").write(0, new byte[] {1, 2, 3});

        a0.transport.restoreAddresses(disk);

        assertThat(takeNext(a0.warnings)).contains("ignored the stored addresses", "corrupt");
        sendUntilDelivered();
    }

    /** A {@code silent} lookup does not return during the test. */
    private void failLookups(boolean silent) {
        network.resolver = host -> {
            failedLookupCount.incrementAndGet();
            if (silent) {
                testEnd.join();
            }
            throw new UnknownHostException(host);
        };
    }

    private void restartSecondNode() throws IOException {
        a1.loop.close();
        a1 = network.startNode(A1);
    }

    /** Frames are lost until a/0 has noticed that its connection is closed. */
    private void sendUntilDelivered() throws InterruptedException {
        for (int attempt = 0; attempt < TestNetwork.TIMEOUT_SECONDS * 20 && a1.deliveries.isEmpty(); attempt++) {
            a0.sendFrame(A1, createReplication(1));
            Thread.sleep(50);
        }
        assertThat(a1.deliveries).isNotEmpty();
    }
}
