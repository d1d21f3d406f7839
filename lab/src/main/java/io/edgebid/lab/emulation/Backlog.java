package io.edgebid.lab.emulation;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;

/** The first-in, first-out queue of a link or a disk, as the time at which it will be empty. Thread-safe. */
public interface Backlog {
    /** Appends work that arrives at {@code nowNanos}, and returns when it ends. */
    long appendWork(long nowNanos, long durationNanos);

    /** Returns a queue of this process alone. */
    static Backlog createLocal() {
        AtomicLong endNanos = new AtomicLong();
        return (nowNanos, durationNanos) -> endNanos.updateAndGet(end -> Math.max(end, nowNanos) + durationNanos);
    }

    /** The one queue of all processes that map the same file. They must use the same clock. */
    final class Mapped implements Backlog {
        private static final VarHandle END_NANOS =
                MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

        private final ByteBuffer memory;

        /** Creates {@code file} if it does not exist. */
        Mapped(Path file) throws IOException {
            try (FileChannel channel = FileChannel.open(
                    file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
            }
        }

        @Override
        public long appendWork(long nowNanos, long durationNanos) {
            while (true) {
                long endNanos = (long) END_NANOS.getVolatile(memory, 0);
                long newEndNanos = Math.max(endNanos, nowNanos) + durationNanos;
                if ((boolean) END_NANOS.compareAndSet(memory, 0, endNanos, newEndNanos)) {
                    return newEndNanos;
                }
            }
        }
    }
}
