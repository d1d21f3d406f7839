package io.edgebid.node.transport;

import static io.edgebid.node.transport.TestFrames.createEnvelope;
import static io.edgebid.node.transport.TestNetwork.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.BlobTransfer;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.transport.TestNetwork.TestNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node a/0 has the address of no other node. In its directory, sites a and b end with the removed machine 1. */
class AppendedNodeTest {
    private static final NodeId A0 = new NodeId("a", 0);
    private static final NodeId B2 = new NodeId("b", 2);

    @AutoClose
    private TestNetwork network;

    private TestNode a0;

    @BeforeEach
    void startNode(@TempDir Path directory) throws IOException {
        network = new TestNetwork(directory);
        a0 = network.startNode(A0);
        loadDirectory(2);
    }

    @Test
    void exchangesEnvelopesAndBlobsOverTheConnectionThatItOpens() throws Exception {
        TestNode b2 = network.startNode(B2);
        Frame blobFrame = Frame.newBuilder()
                .setBlobTransfer(BlobTransfer.newBuilder().setPresent(true))
                .build();

        b2.sendFrame(A0, createEnvelope(1));
        a0.expectFrame(B2, createEnvelope(1));
        loadDirectory(2);
        a0.sendFrame(B2, createEnvelope(2));
        b2.expectFrame(A0, createEnvelope(2));
        a0.sendFrame(B2, blobFrame);
        b2.expectFrame(A0, blobFrame);
        b2.sendFrame(A0, blobFrame);
        a0.expectFrame(B2, blobFrame);

        assertThat(a0.warnings).isEmpty();
    }

    @Test
    void closesItsConnectionOnceItIsRemoved() throws Exception {
        network.startNode(B2).sendFrame(A0, createEnvelope(1));
        a0.expectFrame(B2, createEnvelope(1));

        loadDirectory(3);

        assertThat(takeNext(a0.warnings)).contains("b/2 is not a peer in the directory");
    }

    @ParameterizedTest
    @CsvSource({"b, 1", "a, 2", "c, 2"})
    void refusesARemovedNodeAndAnUnlistedOneOfItsOwnOrAnUnknownSite(String site, int index) throws Exception {
        NodeId id = new NodeId(site, index);

        network.startNode(id).sendFrame(A0, createEnvelope(1));

        assertThat(takeNext(a0.warnings)).contains(id + " is not a peer in the directory");
        assertThat(a0.deliveries).isEmpty();
    }

    private void loadDirectory(int machineCount) {
        List<Site> sites = List.of("a", "b").stream()
                .map(id -> new Site(id, "", 0, List.of(new Machine(0, 1, 1))).padMachines(machineCount))
                .toList();
        CompletableFuture.runAsync(
                        () -> {
                            a0.transport.acceptAppendedNodes(new Directory(sites));
                            a0.transport.reconfigure(Map.of(A0, network.entries.get(A0)), a0.tls);
                        },
                        a0.loop::execute)
                .join();
    }
}
