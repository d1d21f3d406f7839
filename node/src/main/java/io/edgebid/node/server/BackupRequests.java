package io.edgebid.node.server;

import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.state.StateService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets {@code site backup} copy the state store of a running node. They talk through files beside the store, so whoever may read
 * the data needs no token. The command writes an id to {@link #REQUEST_NAME}, and deletes that file when it is done. The node
 * writes the id to {@link #REPLY_NAME} at once, and appends the number of missing states once it has pinned the others.
 */
public final class BackupRequests {
    public static final String REQUEST_NAME = "states.backup-request";
    public static final String REPLY_NAME = "states.backup-reply";
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(BackupRequests.class);
    /** Frees the states that a command which was killed has left pinned. */
    private static final long PIN_TIMEOUT = Timing.fromSeconds(3600);

    private final Path directory;
    private final EventLoop loop;
    private final Consumer<Consumer<StateService.PinnedStates>> collector;
    private String requestId = "";
    private boolean collecting;
    private StateService.@Nullable PinnedStates pinned;
    private long pinnedNanos;

    /** {@code loop} is the store's. */
    BackupRequests(Path directory, EventLoop loop, Consumer<Consumer<StateService.PinnedStates>> collector) {
        this.directory = directory;
        this.loop = loop;
        this.collector = collector;
    }

    /** Repeats itself. */
    void pollRequest() {
        loop.schedule(POLL_INTERVAL.toNanos(), this::pollRequest);
        Path request = directory.resolve(REQUEST_NAME);
        try {
            if (pinned != null && loop.nanoTime() - pinnedNanos > PIN_TIMEOUT) {
                Files.deleteIfExists(request);
            }
            String id = Files.exists(request) ? Files.readString(request) : "";
            if (!collecting && !id.equals(requestId)) {
                serveRequest(id);
            }
        } catch (IOException e) {
            LOG.warn("cannot serve a backup of the state store: {}", e.toString());
        }
    }

    private void serveRequest(String id) throws IOException {
        // First, so that a command which finds its reply at the end has copied only pinned slots.
        Files.deleteIfExists(directory.resolve(REPLY_NAME));
        Files.deleteIfExists(directory.resolve(StateService.BACKUP_INDEX_NAME));
        if (pinned != null) {
            pinned.unpin().run();
            pinned = null;
        }
        requestId = id;
        if (!id.isEmpty()) {
            Files.writeString(directory.resolve(REPLY_NAME), id);
            collecting = true;
            collector.accept(this::handlePinnedStates);
        }
    }

    private void handlePinnedStates(StateService.PinnedStates states) {
        collecting = false;
        pinned = states;
        pinnedNanos = loop.nanoTime();
        try {
            Files.writeString(
                    directory.resolve(REPLY_NAME), " " + states.missingCount() + "\n", StandardOpenOption.APPEND);
        } catch (IOException e) {
            LOG.warn("cannot serve a backup of the state store: {}", e.toString());
        }
    }
}
