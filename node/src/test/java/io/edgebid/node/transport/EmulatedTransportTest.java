package io.edgebid.node.transport;

import static io.edgebid.node.transport.TestFrames.createEnvelope;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.emulation.EmulationFiles;
import io.edgebid.lab.emulation.Link;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.node.transport.TestNetwork.TestNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EmulatedTransportTest {
    private static final NodeId A0 = new NodeId("a", 0);
    private static final NodeId B0 = new NodeId("b", 0);

    @TempDir
    private Path directory;

    @AutoClose
    private TestNetwork network;

    @BeforeEach
    void createNetwork() throws IOException {
        network = new TestNetwork(directory);
        EmulationFiles.create(directory, List.of(new Link("a", "b", 60, 40)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deliversInOrderAndNeverEarly(boolean sharedClock) throws Exception {
        TestNode a0 = network.startEmulatedNode(A0, directory, sharedClock);
        TestNode b0 = network.startEmulatedNode(B0, directory, sharedClock);
        a0.sendFrame(B0, createEnvelope(0));
        b0.expectFrame(A0, createEnvelope(0));
        long[] sentNanos = new long[100];

        for (int index = 0; index < sentNanos.length; index++) {
            sentNanos[index] = System.nanoTime();
            a0.sendFrame(B0, createEnvelope(index));
        }

        for (int index = 0; index < sentNanos.length; index++) {
            assertThat(b0.expectFrame(A0, createEnvelope(index)).timeNanos() - sentNanos[index])
                    .isGreaterThanOrEqualTo(MILLISECONDS.toNanos(30));
        }
    }

    @Test
    void appliesEachChangeToTheNextFrame() throws Exception {
        TestNode a0 = network.startEmulatedNode(A0, directory, true);
        LinkFaults faults = LinkFaults.NONE.withPartition(List.of("b"), null, true);
        EmulationFiles.publishFaults(directory, faults);
        TestNode b0 = network.startEmulatedNode(B0, directory, true);

        b0.sendFrame(A0, createEnvelope(1));
        a0.sendFrame(B0, createEnvelope(2));
        b0.expectFrame(A0, createEnvelope(2));
        EmulationFiles.publishFaults(
                directory, faults.withLink(new Link("a", "b", 400, 0)).withoutCuts());
        long sentNanos = System.nanoTime();
        b0.sendFrame(A0, createEnvelope(3));

        assertThat(a0.expectFrame(B0, createEnvelope(3)).timeNanos() - sentNanos)
                .isGreaterThanOrEqualTo(MILLISECONDS.toNanos(200));
    }
}
