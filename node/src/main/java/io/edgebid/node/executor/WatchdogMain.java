package io.edgebid.node.executor;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;

/**
 * The watchdog process. It owns the PID namespace of a node's tasks, and a kernel timer that sends it SIGKILL. So the
 * tasks die at the deadline even if no process is scheduled again, and at once if this one dies.
 *
 * <p>It writes one byte when it is ready. It then reads deadlines on {@code CLOCK_BOOTTIME}, which counts system suspends
 * as the node's leases do. Once the timer is set to one, it replies with the id of the process that created the namespace.
 */
public final class WatchdogMain {
    private static final int CLOCK_BOOTTIME = 7;
    private static final int TIMER_ABSTIME = 1;
    private static final int SIGKILL = 9;
    // The layout of struct sigevent on 64-bit Linux. Its zero sigev_notify means SIGEV_SIGNAL.
    private static final int SIGEVENT_BYTES = 64;
    private static final int SIGEV_SIGNO_OFFSET = 8;
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final MethodHandle GET_TIME = linkFunction("clock_gettime", JAVA_INT, ADDRESS);

    private WatchdogMain() {}

    /** Reads the clock of the deadlines. */
    static long readBootNanos() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment time = arena.allocate(JAVA_LONG, 2);
            checkResult("clock_gettime", (int) GET_TIME.invokeExact(CLOCK_BOOTTIME, time));
            return time.getAtIndex(JAVA_LONG, 0) * NANOS_PER_SECOND + time.getAtIndex(JAVA_LONG, 1);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot read CLOCK_BOOTTIME", e);
        }
    }

    public static void main(String[] hiddenDirectories) throws Throwable {
        MethodHandle createTimer = linkFunction("timer_create", JAVA_INT, ADDRESS, ADDRESS);
        MethodHandle setTimer = linkFunction("timer_settime", ADDRESS, JAVA_INT, ADDRESS, ADDRESS);
        MemorySegment event = Arena.global().allocate(SIGEVENT_BYTES, Long.BYTES);
        event.set(JAVA_INT, SIGEV_SIGNO_OFFSET, SIGKILL);
        MemorySegment timer = Arena.global().allocate(ADDRESS);
        checkResult("timer_create", (int) createTimer.invokeExact(CLOCK_BOOTTIME, event, timer));
        // A struct itimerspec: seconds and nanoseconds of the interval, then of the expiry.
        MemorySegment setting = Arena.global().allocate(JAVA_LONG, 4);

        // Ignoring SIGCHLD makes the kernel reap the orphans that the namespace's first process inherits.
        Process creator = new ProcessBuilder(
                        Namespaces.wrapInNodeNamespace(List.of("env", "--ignore-signal=CHLD", "cat")))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        DataInputStream requests = new DataInputStream(System.in);
        DataOutputStream replies = new DataOutputStream(System.out);
        try {
            // The echo shows that both parent death signals are set.
            creator.getOutputStream().write(0);
            creator.getOutputStream().flush();
            new DataInputStream(creator.getInputStream()).readByte();
            for (String directory : hiddenDirectories) {
                List<String> command =
                        Namespaces.wrapInNamespaceOf(creator.pid(), Namespaces.createHideCommand(directory));
                checkResult(
                        "mount",
                        new ProcessBuilder(command)
                                .redirectError(ProcessBuilder.Redirect.INHERIT)
                                .start()
                                .waitFor());
            }
            replies.writeByte(0);
            replies.flush();
            for (long deadlineNanos = requests.readLong(); creator.isAlive(); deadlineNanos = requests.readLong()) {
                setting.setAtIndex(JAVA_LONG, 2, deadlineNanos / NANOS_PER_SECOND);
                setting.setAtIndex(JAVA_LONG, 3, deadlineNanos % NANOS_PER_SECOND);
                checkResult("timer_settime", (int)
                        setTimer.invokeExact(timer.get(ADDRESS, 0), TIMER_ABSTIME, setting, MemorySegment.NULL));
                replies.writeLong(creator.pid());
                replies.flush();
            }
        } catch (IOException _) {
            // The node has exited, or the creator has and printed why.
            creator.destroyForcibly();
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }

    private static void checkResult(String function, int result) {
        if (result != 0) {
            throw new IllegalStateException(function + " returned " + result);
        }
    }
}
