package io.edgebid.node.executor.resource;

import io.edgebid.core.proto.Assignment;
import io.edgebid.node.config.DescriptorBudget;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Gives each task process a port, and accelerator slots that no other process on its machine has. */
public final class ProcessResources {
    private final int maxProcessCount = DescriptorBudget.readCurrent().getMaxProcessCount();
    private final int firstPort;
    private final int portCount;
    private final BitSet usedPorts = new BitSet();
    /** The ports of the range that other programs have. */
    private final BitSet foreignPorts = new BitSet();

    private final SlotAllocator slotAllocator = new SlotAllocator();
    /** Ports are used in rotation, so that a client with an outdated endpoint rarely reaches another task. */
    private int portOffset;

    private int serverCount;

    public record Allocation(int machine, List<Integer> slots, int port) {}

    public ProcessResources(int firstPort, int lastPort) {
        this.firstPort = firstPort;
        this.portCount = lastPort - firstPort + 1;
        // Nodes that share a host should not try the same ports at the same time.
        this.portOffset = ThreadLocalRandom.current().nextInt(portCount);
    }

    /** An idle server's port counts as free, since a task can take it. */
    public int getMaxProcessCount(int busyServerCount) {
        return Math.clamp(portCount - foreignPorts.cardinality() - busyServerCount, 0, maxProcessCount);
    }

    /** Includes preparations. */
    public int countExecutions() {
        return usedPorts.cardinality() - serverCount;
    }

    public void updateForeignPorts(BitSet listeningPorts) {
        for (int port = firstPort; port < firstPort + portCount; port++) {
            // A socket that is bound but does not listen is found only by a failed bind.
            foreignPorts.set(
                    port,
                    !usedPorts.get(port) && (listeningPorts.get(port) || (foreignPorts.get(port) && !canBind(port))));
        }
    }

    /** If no port is free, {@code evictServer} returns that of a server which it has told to stop, if there is one. */
    public Allocation allocate(Assignment assignment, Supplier<OptionalInt> evictServer) throws StartException {
        if (countExecutions() >= maxProcessCount) {
            throw new StartException("a node runs at most " + maxProcessCount + " processes");
        }
        List<Integer> slots = slotAllocator.allocate(assignment);
        OptionalInt port = findFreePort();
        if (port.isEmpty()) {
            port = evictServer.get();
            if (port.isEmpty()) {
                slotAllocator.release(assignment.getMachine(), slots);
                throw describePortShortage();
            }
            serverCount--;
        }
        usedPorts.set(port.getAsInt());
        return new Allocation(assignment.getMachine(), slots, port.getAsInt());
    }

    public void release(Allocation allocation) {
        usedPorts.clear(allocation.port());
        slotAllocator.release(allocation.machine(), allocation.slots());
    }

    public boolean hasFreePort() {
        int previousOffset = portOffset;
        boolean found = findFreePort().isPresent();
        portOffset = previousOffset;
        return found;
    }

    public int allocateServerPort() throws StartException {
        int port = findFreePort().orElseThrow(this::describePortShortage);
        usedPorts.set(port);
        serverCount++;
        return port;
    }

    public void releaseServerPort(int port) {
        usedPorts.clear(port);
        serverCount--;
    }

    private OptionalInt findFreePort() {
        for (int attempt = 0; attempt < portCount; attempt++) {
            portOffset = (portOffset + 1) % portCount;
            int port = firstPort + portOffset;
            if (!usedPorts.get(port)) {
                foreignPorts.set(port, !canBind(port));
                if (!foreignPorts.get(port)) {
                    return OptionalInt.of(port);
                }
            }
        }
        return OptionalInt.empty();
    }

    private StartException describePortShortage() {
        return new StartException("no port from %d to %d is free".formatted(firstPort, firstPort + portCount - 1));
    }

    private static boolean canBind(int port) {
        try (ServerSocket _ = new ServerSocket(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
