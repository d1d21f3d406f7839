package io.edgebid.node.executor.control;

import static java.nio.channels.SelectionKey.OP_ACCEPT;
import static java.nio.channels.SelectionKey.OP_READ;
import static java.nio.channels.SelectionKey.OP_WRITE;

import io.edgebid.api.json.Json;
import io.edgebid.node.executor.control.ProcessOutput.LineReader;
import io.edgebid.node.executor.control.ProcessOutput.ReportHandler;
import io.edgebid.node.executor.sandbox.TaskFileSystem;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.Channel;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The Unix socket on which one sandbox's processes send reports, and one of them can subscribe to instructions
 * (docs/control-socket.md). No method blocks. The handler is called with this object's lock.
 */
public final class ControlSocket implements AutoCloseable {
    public static final String VARIABLE = "EDGEBID_SOCKET";
    public static final Path PATH = TaskFileSystem.CONTROL_DIRECTORY.resolve("socket");

    /** Further ones wait in the kernel's backlog. */
    private static final int MAX_CONNECTION_COUNT = 3;

    private static final int BACKLOG = 128;
    private static final int READ_BYTES = 8192;
    private static final int MAX_UNSENT_BYTES = 16 << 20;

    private final ControlSelector selector;
    private final ProcessOutput output;
    private final ReportHandler handler;
    private final Runnable onSubscribed;
    private final ControlDirectory directory;
    /** In the order in which they connected. */
    private final List<Connection> connections = new ArrayList<>();

    private @Nullable ServerSocketChannel listener;
    private @Nullable SelectionKey listenerKey;
    private final AtomicReference<@Nullable Connection> subscriber = new AtomicReference<>();

    /** Its own lock guards its output, which a thread that reads standard output can write too. */
    private final class Connection {
        final SocketChannel channel;
        final SelectionKey key;
        final LineReader reader = output.createReader(this::handleReport);
        final Deque<ByteBuffer> unsent = new ArrayDeque<>();
        long unsentBytes;

        Connection(SocketChannel channel) throws IOException {
            this.channel = channel;
            this.key = selector.registerChannel(channel, OP_READ, ControlSocket.this::serveConnections);
        }

        synchronized void queueLine(ByteBuffer line) {
            unsent.add(line);
            unsentBytes += line.remaining();
            writeLines();
            if (unsentBytes > MAX_UNSENT_BYTES) {
                output.logLine("subscription ended: over " + MAX_UNSENT_BYTES + " bytes of instructions are unread");
                endSubscription();
            }
        }

        synchronized void writeLines() {
            try {
                while (!unsent.isEmpty()) {
                    unsentBytes -= channel.write(unsent.getFirst());
                    if (unsent.getFirst().hasRemaining()) {
                        break;
                    }
                    unsent.removeFirst();
                }
                setOperations(key, unsent.isEmpty() ? OP_READ : OP_READ | OP_WRITE);
            } catch (IOException _) {
                // Its last reports may still be unread.
                endSubscription();
            }
        }

        synchronized void endSubscription() {
            unsent.clear();
            unsentBytes = 0;
            setOperations(key, OP_READ);
            subscriber.compareAndSet(this, null);
        }

        private void handleReport(ProcessOutput.Report report) {
            if (report.name().equals("subscribe")) {
                subscriber.set(this);
                onSubscribed.run();
            } else {
                handler.handleReport(report);
            }
        }
    }

    /** {@code init} is the first process of a sandbox whose command has not yet run. */
    public ControlSocket(
            ControlSelector selector,
            ProcessHandle init,
            ProcessOutput output,
            ReportHandler handler,
            Runnable onSubscribed)
            throws IOException {
        this.selector = selector;
        this.output = output;
        this.handler = handler;
        this.onSubscribed = onSubscribed;
        this.directory = new ControlDirectory(init);
    }

    public synchronized void bindListener() throws IOException {
        ServerSocketChannel channel = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
        listener = channel;
        listenerKey = directory.accessFiles(root -> {
            Path file = root.resolve(PATH.getFileName());
            channel.bind(UnixDomainSocketAddress.of(file), BACKLOG);
            directory.shareFile(file);
            return selector.registerChannel(channel, OP_ACCEPT, this::serveConnections);
        });
    }

    public StateFiles getStateFiles() {
        return new StateFiles(directory);
    }

    public boolean hasSubscriber() {
        return subscriber.get() != null;
    }

    /** Sends {@code instruction} as a line of JSON. Does nothing without a subscriber. */
    public void sendInstruction(Object instruction) {
        Connection connection = subscriber.get();
        if (connection == null) {
            return;
        }
        byte[] json = Json.toBytes(instruction);
        connection.queueLine(
                ByteBuffer.allocate(json.length + 1).put(json).put((byte) '\n').flip());
    }

    /** All processes must be gone. Handles the reports that they have left. */
    @Override
    public synchronized void close() {
        while (readReports()) {
            // No process is left that could send more.
        }
        connections.forEach(connection -> closeChannel(connection.channel));
        connections.clear();
        subscriber.set(null);
        if (listener != null) {
            closeChannel(listener);
            listener = null;
        }
        directory.close();
    }

    private synchronized void serveConnections() {
        var _ = readReports();
        Connection connection = subscriber.get();
        if (connection != null) {
            connection.writeLines();
        }
    }

    /**
     * Makes one read, and returns false if nothing was left. An earlier connection goes first, so reports keep their order if
     * each has a connection of its own.
     */
    private boolean readReports() {
        acceptConnections();
        ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
        for (Connection connection : connections) {
            int length;
            try {
                length = connection.channel.read(buffer);
            } catch (IOException _) {
                // The process has closed it with unread instructions. Its reports were read before this error.
                length = -1;
            }
            if (length > 0) {
                connection.reader.parseBytes(buffer.array(), length);
                return true;
            } else if (length < 0) {
                connection.reader.endInput();
                connection.endSubscription();
                connections.remove(connection);
                closeChannel(connection.channel);
                acceptConnections();
                return true;
            }
        }
        return false;
    }

    private void acceptConnections() {
        ServerSocketChannel channel = listener;
        if (channel == null || listenerKey == null) {
            return;
        }
        boolean accepting = true;
        try {
            for (SocketChannel accepted;
                    connections.size() < MAX_CONNECTION_COUNT && (accepted = channel.accept()) != null; ) {
                connections.add(new Connection(accepted));
            }
        } catch (IOException e) {
            // Until its next report, since the selector would otherwise spin.
            accepting = false;
            output.logLine("cannot accept a connection to the control socket: " + e.getMessage());
        }
        setOperations(listenerKey, accepting && connections.size() < MAX_CONNECTION_COUNT ? OP_ACCEPT : 0);
    }

    private void setOperations(SelectionKey key, int operations) {
        try {
            if (key.interestOps() != operations) {
                key.interestOps(operations);
                selector.wakeUp();
            }
        } catch (CancelledKeyException _) {
            // The executor is closed.
        }
    }

    private void closeChannel(Channel channel) {
        try {
            channel.close();
            selector.wakeUp();
        } catch (IOException e) {
            output.logLine("cannot close a control socket: " + e.getMessage());
        }
    }
}
