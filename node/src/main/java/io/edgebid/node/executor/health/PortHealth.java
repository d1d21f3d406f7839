package io.edgebid.node.executor.health;

import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides whether a ready task has closed the port on which it listened. A task need not listen at all. */
public final class PortHealth {
    private static final Pattern ENDPOINT_PORT_PATTERN = Pattern.compile(":(\\d{1,5})(?=[/?#]|$)");

    /** The assigned port, until nothing listens there and the task listens at that of an endpoint which it has reported. */
    private volatile int port;

    private volatile int endpointPort;
    private volatile @Nullable ProcessHandle init;
    private volatile boolean hasListened;
    private volatile String notReadyReason = "";
    private boolean wasClosed;
    /** A reported port at which another program listens, such as a proxy. */
    private volatile int foreignPort;

    public PortHealth(int port) {
        this.port = port;
        this.endpointPort = port;
    }

    public void recordEndpoint(String endpoint) {
        Matcher matcher = ENDPOINT_PORT_PATTERN.matcher(endpoint);
        if (matcher.find()) {
            endpointPort = Integer.parseInt(matcher.group(1));
        }
    }

    /** Called once the task is ready. {@code newInit} is the first process of the PID namespace in which it runs. */
    public void startChecking(ProcessHandle newInit) {
        init = newInit;
    }

    /** Empty unless the port is closed. */
    public String getNotReadyReason() {
        return notReadyReason;
    }

    public boolean hasStoppedListening(BitSet listeningPorts) {
        return hasListened && !listeningPorts.get(port);
    }

    /** A server for one stream may stop listening once it has its connection. */
    void checkPort(BitSet listeningPorts, BitSet connectedPorts) {
        boolean closed = hasStoppedListening(listeningPorts) && !connectedPorts.get(port);
        // One reading can miss a socket while the table changes.
        notReadyReason = closed && wasClosed ? "the process closed port " + port : "";
        wasClosed = closed;
    }

    /** Blocks. Another node on this host may have given the task's port to one of its own tasks. */
    boolean isTakenByOtherProgram(int probedPort, ProcessHandle taskInit) {
        return probedPort == port && TcpPorts.readListening().get(port) && !TcpPorts.isListening(taskInit, port);
    }

    /** Blocks. Reads the descriptors of a model server only once for all of its tasks. */
    static void detectListeners(List<PortHealth> ports, BitSet listeningPorts) {
        BiPredicate<ProcessHandle, Integer> isListening = TcpPorts.createListenerCache();
        ports.forEach(health -> health.detectListener(listeningPorts, isListening));
    }

    private void detectListener(BitSet listeningPorts, BiPredicate<ProcessHandle, Integer> isListening) {
        int reportedPort = endpointPort;
        if (!listeningPorts.get(port)
                && listeningPorts.get(reportedPort)
                && reportedPort != foreignPort
                && init != null) {
            // This reads all of the task's descriptors, which is too slow for every check.
            if (isListening.test(init, reportedPort)) {
                port = reportedPort;
            } else {
                foreignPort = reportedPort;
            }
        }
        if (!hasListened && listeningPorts.get(port) && init != null && isListening.test(init, port)) {
            hasListened = true;
        }
    }
}
