package io.edgebid.node.replication;

import io.edgebid.node.proto.LogFileRecord;
import io.edgebid.node.storage.WriteAheadLog;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One record's write and sync. The event loop can wait for it, or perform it if the log's thread has not begun yet. */
final class LogAppend {
    private final WriteAheadLog file;
    private final LogFileRecord record;
    private final long startNanos;

    private boolean attempted;
    private boolean durable;
    private @Nullable IOException failure;

    LogAppend(WriteAheadLog file, LogFileRecord record, long startNanos) {
        this.file = file;
        this.record = record;
        this.startNanos = startNanos;
    }

    /** Writes the record unless an earlier call has tried to. Callable from any thread. */
    synchronized void writeOnce() {
        if (!attempted) {
            attempted = true;
            try {
                file.appendRecord(record);
                durable = true;
            } catch (IOException e) {
                failure = e;
            }
        }
    }

    /** Returns the record once it is durable. */
    synchronized LogFileRecord waitUntilDurable() throws IOException {
        writeOnce();
        if (!durable) {
            throw failure != null ? failure : new IOException("the append ended with an unchecked exception");
        }
        return record;
    }

    long getStartNanos() {
        return startNanos;
    }
}
