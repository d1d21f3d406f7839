package io.edgebid.node.executor.linux;

import java.io.IOException;
import java.nio.file.Path;

/** Sends signals through descriptors, which reach a process of another PID namespace and never a reused pid. */
public final class Signals {
    public static final int SIGKILL = 9;
    public static final int SIGTERM = 15;
    public static final int SIGCONT = 18;
    public static final int SIGSTOP = 19;

    private static final long SYS_PIDFD_SEND_SIGNAL = 424;
    private static final int ESRCH = 3;

    private Signals() {}

    /** {@code directory} is the process's in /proc. Does nothing if it has exited. */
    public static void sendSignal(Path directory, int signal) throws IOException {
        int descriptor;
        try {
            descriptor = SystemCalls.openFile(directory);
        } catch (SystemCalls.ErrnoException e) {
            if (e.getErrno() == SystemCalls.ENOENT || e.getErrno() == ESRCH) {
                return;
            }
            throw e;
        }
        try {
            sendSignal(descriptor, signal);
        } finally {
            SystemCalls.closeFile(descriptor);
        }
    }

    public static void sendSignal(int descriptor, int signal) throws IOException {
        try {
            SystemCalls.callFunction("syscall", SYS_PIDFD_SEND_SIGNAL, descriptor, signal, 0, 0);
        } catch (SystemCalls.ErrnoException e) {
            if (e.getErrno() != ESRCH) {
                throw e;
            }
        }
    }
}
