package io.edgebid.node.executor;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/** A task that listens on its port, except between the creation of the files "close" and "reopen". */
final class ListeningTask {
    private ListeningTask() {}

    /** The arguments are the port and a mode: "closing", "connected" (keeps a connection) or "reporting". */
    public static void main(String[] arguments) throws Exception {
        int port = Integer.parseInt(arguments[0]);
        String mode = arguments[1];
        ServerSocket listener = new ServerSocket(port);
        try (Socket _ = mode.equals("connected") ? new Socket(InetAddress.getLoopbackAddress(), port) : null;
                Socket _ = mode.equals("connected") ? listener.accept() : null) {
            System.out.println("edgebid:ready");
            waitForFile("close", mode);
            listener.close();
            waitForFile("reopen", mode);
            try (ServerSocket _ = mode.equals("closing") ? new ServerSocket(port) : null) {
                waitForFile("exit", mode);
            }
        }
    }

    private static void waitForFile(String name, String mode) throws InterruptedException {
        while (!Files.exists(Path.of(name))) {
            if (mode.equals("reporting")) {
                System.out.println("edgebid:heartbeat");
            }
            Thread.sleep(50);
        }
    }
}
