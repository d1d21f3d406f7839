package io.edgebid.node.transport;

import static io.edgebid.core.model.Timing.fromMillis;
import static io.edgebid.node.transport.TestFrames.createEnvelope;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.emulation.EmulationFiles;
import io.edgebid.lab.emulation.Link;
import io.edgebid.node.transport.TestNetwork.TestNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A frame's arrival time has the link's delay, and not the time that it waited for either node's event loop. */
@EnabledOnOs(OS.LINUX)
@ParameterizedClass
@EnumSource(ArrivalTimeTest.LinkKind.class)
class ArrivalTimeTest {
    private static final NodeId A0 = new NodeId("a", 0);
    private static final NodeId B0 = new NodeId("b", 0);
    private static final long STALL = fromMillis(400);

    enum LinkKind {
        REAL,
        EMULATED,
        EMULATED_ON_ONE_HOST
    }

    @Parameter
    LinkKind kind;

    @TempDir
    private Path directory;

    @AutoClose
    private TestNetwork network;

    private TestNode sender;
    private TestNode receiver;

    @BeforeEach
    void connectNodes() throws Exception {
        network = new TestNetwork(directory);
        EmulationFiles.create(directory, List.of(new Link("a", "b", 60, 0)));
        sender = startNode(A0);
        receiver = startNode(B0);
        sender.sendFrame(B0, createEnvelope(0));
        receiver.expectFrame(A0, createEnvelope(0));
    }

    @Test
    void leavesOutAStallOfTheSender() throws Exception {
        long sentNanos = System.nanoTime();
        sender.loop.execute(() -> {
            sender.transport.send(B0, createEnvelope(1));
            stallThread();
        });

        assertArrival(1, sentNanos);
    }

    @Test
    void leavesOutAStallOfTheReceiver() throws Exception {
        stallReceiver();
        long sentNanos = System.nanoTime();
        sender.sendFrame(B0, createEnvelope(1));

        assertArrival(1, sentNanos);
    }

    @Test
    void laterFrameOfTheSameReadIsNotDatedBeforeItLeft() throws Exception {
        stallReceiver();
        sender.sendFrame(B0, createEnvelope(1));
        Thread.sleep(50);
        long sentNanos = System.nanoTime();
        sender.sendFrame(B0, createEnvelope(2));

        receiver.expectFrame(A0, createEnvelope(1));
        assertArrival(2, sentNanos);
    }

    private TestNode startNode(NodeId id) throws IOException {
        return kind == LinkKind.REAL
                ? network.startNode(id)
                : network.startEmulatedNode(id, directory, kind == LinkKind.EMULATED_ON_ONE_HOST);
    }

    private void assertArrival(int index, long sentNanos) throws InterruptedException {
        long linkDelayNanos = kind == LinkKind.REAL ? 0 : fromMillis(30);
        assertThat(receiver.expectFrame(A0, createEnvelope(index)).arrivalNanos() - sentNanos)
                .isBetween(linkDelayNanos, linkDelayNanos + STALL / 2);
    }

    private void stallReceiver() {
        CompletableFuture<Boolean> stalled = new CompletableFuture<>();
        receiver.loop.execute(() -> {
            stalled.complete(true);
            stallThread();
        });
        stalled.join();
    }

    private static void stallThread() {
        try {
            Thread.sleep(Duration.ofNanos(STALL));
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
