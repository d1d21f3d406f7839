package io.edgebid.node.executor;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** The local ports in the kernel's table of TCP sockets. Unlike a connection attempt, no process notices this. */
final class TcpPorts {
    private static final int ESTABLISHED = 0x01;
    private static final int LISTEN = 0x0A;
    private static final int REMAINDER_INDEX = 4;
    /** Among the fields that follow the state. */
    private static final int INODE_INDEX = 5;

    private TcpPorts() {}

    /** Cheap even with many connections, since the kernel lists the listening sockets first. */
    static BitSet readListening() {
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
        Set<Path> sockets = new HashSet<>();
        readSockets(LISTEN, (socketPort, fields) -> {
            if (socketPort == port) {
                sockets.add(Path.of("socket:[" + fields[REMAINDER_INDEX].split(" +", -1)[INODE_INDEX] + "]"));
            }
        });
        return !sockets.isEmpty()
                && StoppedProcesses.listProcesses(init).stream().anyMatch(process -> hasSocket(process, sockets));
    }

    private static boolean hasSocket(Path process, Set<Path> sockets) {
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(process.resolve("fd"))) {
            for (Path descriptor : descriptors) {
                try {
                    if (sockets.contains(Files.readSymbolicLink(descriptor))) {
                        return true;
                    }
                } catch (NoSuchFileException _) {
                    // It has just closed that one, and a later one may be the socket.
                }
            }
            return false;
        } catch (AccessDeniedException _) {
            // A container's root may lack CAP_SYS_PTRACE, and the socket is most likely the task's.
            return true;
        } catch (IOException | DirectoryIteratorException _) {
            // It has just exited.
            return false;
        }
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
