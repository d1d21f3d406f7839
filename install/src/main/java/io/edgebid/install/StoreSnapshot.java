package io.edgebid.install;

import io.edgebid.node.server.BackupRequests;
import io.edgebid.node.state.StateService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** Keeps a running node's state store copyable until it is closed. See {@link BackupRequests}. */
final class StoreSnapshot implements AutoCloseable {
    private static final Duration ACKNOWLEDGEMENT_TIMEOUT = BackupRequests.POLL_INTERVAL.multipliedBy(5);
    private static final Duration COLLECTION_TIMEOUT = Duration.ofHours(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final Path directory;
    private final String id = UUID.randomUUID().toString();
    /** Empty if the node does not run. */
    private String reply = "";

    StoreSnapshot(Path directory) {
        this.directory = directory;
    }

    /** Blocks until the node has collected its site's states. Returns a warning, or an empty string. */
    String collectStates() throws IOException {
        Path request = directory.resolve(BackupRequests.REQUEST_NAME);
        Files.writeString(request, id);
        // The node's user must read what root has written.
        Files.setPosixFilePermissions(request, PosixFilePermissions.fromString("rw-r--r--"));
        if (waitForReply(ACKNOWLEDGEMENT_TIMEOUT, text -> !text.isEmpty()).isEmpty()) {
            return "the node does not run, so the backup has only those large states of which this machine has a copy";
        }
        reply = waitForReply(COLLECTION_TIMEOUT, text -> text.isEmpty() || text.endsWith("\n"));
        if (!reply.endsWith("\n")) {
            throw new IOException("the node has not collected its site's large states: repeat the command");
        }
        String missingCount = reply.substring(id.length()).strip();
        return missingCount.equals("0")
                ? ""
                : "the backup lacks " + missingCount
                        + " large states: their holders are down, or this node's store is full";
    }

    Path getIndexFile() {
        return directory.resolve(reply.isEmpty() ? StateService.INDEX_NAME : StateService.BACKUP_INDEX_NAME);
    }

    /** Call it after the copy. */
    void checkUnchanged() throws IOException {
        if (!readReply().equals(reply)) {
            throw new IOException("the node has restarted, or another backup has begun: repeat the command");
        }
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(directory.resolve(BackupRequests.REQUEST_NAME));
    }

    private String waitForReply(Duration timeout, Predicate<String> isEnough) throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        String text = readReply();
        while (!isEnough.test(text) && System.nanoTime() < deadlineNanos) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            text = readReply();
        }
        return text;
    }

    private String readReply() throws IOException {
        try {
            String text = Files.readString(directory.resolve(BackupRequests.REPLY_NAME));
            return text.startsWith(id) ? text : "";
        } catch (NoSuchFileException _) {
            return "";
        }
    }
}
