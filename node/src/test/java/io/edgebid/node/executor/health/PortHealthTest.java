package io.edgebid.node.executor.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.testing.Prerequisites;
import java.lang.reflect.Proxy;
import java.net.ServerSocket;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class PortHealthTest {
    private static final int ASSIGNED_PORT = 1;

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void descriptorsAreReadAtMostOnceForAnEndpointAtAProxy(boolean assignedPortOpen, int expectedReadCount)
            throws Exception {
        AtomicInteger readCount = new AtomicInteger();
        // Each read of the descriptors begins with a call of pid(). No process has the pid 0.
        ProcessHandle init = (ProcessHandle)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ProcessHandle.class}, (_, _, _) -> {
                    readCount.incrementAndGet();
                    return 0L;
                });
        try (ServerSocket proxy = new ServerSocket(0)) {
            PortHealth health = new PortHealth(ASSIGNED_PORT);
            health.recordEndpoint("http://proxy:" + proxy.getLocalPort());
            health.startChecking(init);
            BitSet listeningPorts = new BitSet();
            listeningPorts.set(proxy.getLocalPort());
            listeningPorts.set(ASSIGNED_PORT, assignedPortOpen);

            for (int index = 0; index < 10; index++) {
                PortHealth.detectListeners(List.of(health), listeningPorts);
                health.checkPort(listeningPorts, new BitSet());
            }
        }

        assertThat(readCount).hasValue(expectedReadCount);
    }

    @Test
    void descriptorsOfAServerAreReadOnceForABurstOfTasks() throws Exception {
        AtomicInteger readCount = new AtomicInteger();
        ProcessHandle init = (ProcessHandle)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ProcessHandle.class}, (_, _, _) -> {
                    readCount.incrementAndGet();
                    return 0L;
                });
        BlockingQueue<Integer> readCounts = new LinkedBlockingQueue<>();
        try (ServerSocket listener = new ServerSocket(0);
                HealthMonitor monitor = new HealthMonitor()) {
            for (int index = 0; index < 10; index++) {
                PortHealth health = new PortHealth(listener.getLocalPort());
                health.startChecking(init);
                monitor.addReadyPort(health);
            }

            monitor.start(_ -> readCounts.add(readCount.get()));

            // The first check, and then the burst and the second check.
            assertThat(List.of(readCounts.take(), readCounts.take())).containsExactly(1, 3);
        }
    }

    @Test
    void socketIsFoundWhileItsProcessClosesOtherDescriptors() throws Exception {
        Prerequisites.requireProgram("python3");
        String script = """
                import os, socket
                descriptors = [os.dup(0) for _ in range(200)]
                listener = socket.create_server(('127.0.0.1', 0))
                print(listener.getsockname()[1], flush=True)
                while True:
                    for descriptor in descriptors: os.close(descriptor)
                    for descriptor in descriptors: os.dup2(0, descriptor)
                """;
        Process task = new ProcessBuilder("python3", "-c", script).start();
        try {
            int port = Integer.parseInt(task.inputReader().readLine());

            for (int index = 0; index < 20; index++) {
                assertThat(TcpPorts.isListening(task.toHandle(), port)).isTrue();
            }
        } finally {
            task.destroyForcibly();
        }
    }
}
