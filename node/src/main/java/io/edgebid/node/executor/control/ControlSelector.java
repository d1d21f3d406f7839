package io.edgebid.node.executor.control;

import java.io.IOException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one thread that serves all of a node's control sockets. */
public final class ControlSelector implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControlSelector.class);

    private final Selector selector = Selector.open();

    public ControlSelector() throws IOException {}

    public void start() {
        Thread.ofPlatform().daemon().name("control").start(() -> {
            while (selector.isOpen()) {
                try {
                    selector.select(key -> ((Runnable) Objects.requireNonNull(key.attachment())).run());
                } catch (ClosedSelectorException _) {
                    return;
                } catch (IOException | RuntimeException e) {
                    LOG.warn("cannot serve a control socket", e);
                }
            }
        });
    }

    /** {@code onReady} runs on the selector's thread. */
    SelectionKey registerChannel(SelectableChannel channel, int operations, Runnable onReady) throws IOException {
        try {
            SelectionKey key = channel.configureBlocking(false).register(selector, operations, onReady);
            selector.wakeup();
            return key;
        } catch (ClosedSelectorException e) {
            throw new IOException("the executor is closed", e);
        }
    }

    /** A change of a key, or the close of its channel, takes effect at the next selection. */
    void wakeUp() {
        selector.wakeup();
    }

    @Override
    public void close() {
        try {
            selector.close();
        } catch (IOException e) {
            LOG.warn("cannot close the control sockets: {}", e.getMessage());
        }
    }
}
