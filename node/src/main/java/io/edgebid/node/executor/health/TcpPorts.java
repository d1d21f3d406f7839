package io.edgebid.node.executor.health;

import io.edgebid.node.executor.linux.TaskProcessStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;

/** The local ports in the kernel's table of TCP sockets. Unlike a connection attempt, no process notices this. */
public final class TcpPorts {
    private static final int ESTABLISHED = 0x01;
    private static final int LISTEN = 0x0A;
    private static final int REMAINDER_INDEX = 4;
    /** Among the fields that follow the state. */
    private static final int INODE_INDEX = 5;

    private TcpPorts() {}

    /** Cheap even with many connections, since the kernel lists the listening sockets first. */
    public static BitSet readListening() {
        return readPorts(LISTEN);
    }

    static BitSet readConnected() {
        return readPorts(ESTABLISHED);
    }

    /**
     * Returns whether a process of the task whose first process is {@code init} listens on {@code port}. Until it does,
     * any other program may, such as a task of another node on this host.
     */
    static boolean isListening(ProcessHandle init, int port) {
        return createListenerCache().test(init, port);
    }

    /** Returns {@link #isListening} for one moment: it reads the table, and each task's descriptors, at most once. */
    static BiPredicate<ProcessHandle, Integer> createListenerCache() {
        Map<Path, Integer> portsBySocket = new HashMap<>();
        IdentityHashMap<ProcessHandle, BitSet> portsByInit = new IdentityHashMap<>();
        return (init, port) -> {
            if (portsBySocket.isEmpty()) {
                readSockets(
                        LISTEN,
                        (socketPort, fields) -> portsBySocket.put(
                                Path.of("socket:[" + fields[REMAINDER_INDEX].split(" +", -1)[INODE_INDEX] + "]"),
                                socketPort));
            }
            return portsBySocket.containsValue(port)
                    && portsByInit
                            .computeIfAbsent(init, _ -> readOwnPorts(init, portsBySocket))
                            .get(port);
        };
    }

    /** Far cheaper than a read of the table, in which the kernel visits buckets in proportion to the host's memory. */
    static boolean mayHaveSocket(ProcessHandle init) {
        return readOwnSockets(init).map(sockets -> !sockets.isEmpty()).orElse(true);
    }

    private static BitSet readOwnPorts(ProcessHandle init, Map<Path, Integer> portsBySocket) {
        BitSet ports = new BitSet();
        // A container's root may lack CAP_SYS_PTRACE, and the socket is most likely the task's.
        readOwnSockets(init).orElse(portsBySocket.keySet()).stream()
                .map(portsBySocket::get)
                .filter(Objects::nonNull)
                .forEach(ports::set);
        return ports;
    }

    /** Returns nothing if the node may not read the task's descriptors. */
    private static Optional<Set<Path>> readOwnSockets(ProcessHandle init) {
        Set<Path> sockets = new HashSet<>();
        try {
            for (Path process : TaskProcessStatus.listDirectories(init)) {
                if (!collectSockets(process, sockets)) {
                    return Optional.empty();
                }
            }
        } catch (IOException _) {
            // The task has just ended.
        }
        return Optional.of(sockets);
    }

    /** Returns false if access was denied. */
    private static boolean collectSockets(Path process, Set<Path> sockets) {
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(process.resolve("fd"))) {
            for (Path descriptor : descriptors) {
                try {
                    Path target = Files.readSymbolicLink(descriptor);
                    if (target.toString().startsWith("socket:")) {
                        sockets.add(target);
                    }
                } catch (NoSuchFileException _) {
                    // It has just closed that one, and a later one may be the socket.
                }
            }
        } catch (AccessDeniedException _) {
            return false;
        } catch (IOException | DirectoryIteratorException _) {
            // It has just exited.
        }
        return true;
    }

    private static BitSet readPorts(int expectedState) {
        BitSet ports = new BitSet();
        readSockets(expectedState, (port, _) -> ports.set(port));
        return ports;
    }

    private static void readSockets(int expectedState, BiConsumer<Integer, String[]> consumer) {
        for (String file : List.of("/proc/net/tcp", "/proc/net/tcp6")) {
            try (BufferedReader reader = Files.newBufferedReader(Path.of(file))) {
                reader.readLine();
                // Each line begins with "INDEX: LOCAL_ADDRESS:PORT REMOTE_ADDRESS:PORT STATE", in hexadecimal.
                for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                    String[] fields = line.strip().split(" ", REMAINDER_INDEX + 1);
                    int state = Integer.parseInt(fields[3], 16);
                    if (state == expectedState) {
                        consumer.accept(Integer.parseInt(fields[1].substring(fields[1].indexOf(':') + 1), 16), fields);
                    } else if (expectedState == LISTEN) {
                        break;
                    }
                }
            } catch (IOException _) {
                // IPv6 is disabled, or the node is out of file descriptors. The next check reads again.
            }
        }
    }
}
