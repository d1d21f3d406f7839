package io.edgebid.node.executor;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/** The local ports in the kernel's table of TCP sockets. Unlike a connection attempt, no process notices this. */
final class TcpPorts {
    private static final int ESTABLISHED = 0x01;
    private static final int LISTEN = 0x0A;

    private TcpPorts() {}

    /** Cheap even with many connections, since the kernel lists the listening sockets first. */
    static BitSet readListening() throws IOException {
        return readPorts(LISTEN);
    }

    static BitSet readConnected() throws IOException {
        return readPorts(ESTABLISHED);
    }

    private static BitSet readPorts(int expectedState) throws IOException {
        BitSet ports = new BitSet();
        for (String file : List.of("/proc/net/tcp", "/proc/net/tcp6")) {
            try (BufferedReader reader = Files.newBufferedReader(Path.of(file))) {
                reader.readLine();
                // Each line begins with "INDEX: LOCAL_ADDRESS:PORT REMOTE_ADDRESS:PORT STATE", in hexadecimal.
                for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                    String[] fields = line.strip().split(" ", 5);
                    int state = Integer.parseInt(fields[3], 16);
                    if (state == expectedState) {
                        ports.set(Integer.parseInt(fields[1].substring(fields[1].indexOf(':') + 1), 16));
                    } else if (expectedState == LISTEN) {
                        break;
                    }
                }
            } catch (NoSuchFileException _) {
                // IPv6 is disabled.
            }
        }
        return ports;
    }
}
