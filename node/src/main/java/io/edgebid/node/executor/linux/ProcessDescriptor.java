package io.edgebid.node.executor.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * A pidfd: once it is open, a signal needs no further resource and cannot reach another process. {@link ProcessHandle} opens
 * a file in /proc for each call, and takes a failure for the process's exit (journal/bug-kill-without-descriptors.md).
 */
public final class ProcessDescriptor implements AutoCloseable {
    private static final long SYS_PIDFD_OPEN = 434;
    private static final short POLLIN = 1;

    private final int descriptor;
    private boolean closed;

    public ProcessDescriptor(ProcessHandle process) throws IOException {
        descriptor = SystemCalls.callFunction("syscall", SYS_PIDFD_OPEN, process.pid(), 0);
        try {
            // This compares start times, in case that the pid was reused before it was opened.
            if (!process.isAlive()) {
                throw new IOException("cannot read process " + process.pid());
            }
            // Checks the permission, and links the call.
            sendSignal(0);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Returns only if the process has exited, or the kernel has accepted its SIGKILL. */
    public void kill() {
        try {
            sendSignal(Signals.SIGKILL);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Blocks for at most {@code timeoutMs}, and returns whether the process has exited. Must not overlap with {@link #close}. */
    public boolean waitForExit(int timeoutMs) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            // A struct pollfd.
            MemorySegment entry = arena.allocate(JAVA_INT, 2);
            entry.set(JAVA_INT, 0, descriptor);
            entry.set(JAVA_SHORT, Integer.BYTES, POLLIN);
            return SystemCalls.callFunction("poll", entry, 1, timeoutMs) > 0;
        }
    }

    /** The process must have exited, or have been killed. */
    @Override
    public synchronized void close() {
        closed = true;
        SystemCalls.closeFile(descriptor);
    }

    private synchronized void sendSignal(int signal) throws IOException {
        if (!closed) {
            Signals.sendSignal(descriptor, signal);
        }
    }
}
