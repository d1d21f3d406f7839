package io.edgebid.node.executor.fencing;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.edgebid.node.executor.linux.Signals;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * A kernel timer that sends SIGKILL to this process. It runs on {@code CLOCK_BOOTTIME}, which counts system suspends as
 * the node's leases do.
 */
final class KillTimer {
    private static final int CLOCK_BOOTTIME = 7;
    private static final int TIMER_ABSTIME = 1;
    // The layout of struct sigevent on 64-bit Linux. Its zero sigev_notify means SIGEV_SIGNAL.
    private static final int SIGEVENT_BYTES = 64;
    private static final int SIGEV_SIGNO_OFFSET = 8;
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final MethodHandle GET_TIME = linkFunction("clock_gettime", JAVA_INT, ADDRESS);

    private final MethodHandle setTimer = linkFunction("timer_settime", ADDRESS, JAVA_INT, ADDRESS, ADDRESS);
    private final MemorySegment timerId = Arena.global().allocate(ADDRESS);

    /** A struct itimerspec: seconds and nanoseconds of the interval, then of the expiry. */
    private final MemorySegment setting = Arena.global().allocate(JAVA_LONG, 4);

    /** Creates the timer without a deadline. */
    KillTimer() throws Throwable {
        MethodHandle createTimer = linkFunction("timer_create", JAVA_INT, ADDRESS, ADDRESS);
        MemorySegment event = Arena.global().allocate(SIGEVENT_BYTES, Long.BYTES);
        event.set(JAVA_INT, SIGEV_SIGNO_OFFSET, Signals.SIGKILL);
        checkResult("timer_create", (int) createTimer.invokeExact(CLOCK_BOOTTIME, event, timerId));
    }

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

    void setDeadline(long deadlineNanos) throws Throwable {
        setting.setAtIndex(JAVA_LONG, 2, deadlineNanos / NANOS_PER_SECOND);
        setting.setAtIndex(JAVA_LONG, 3, deadlineNanos % NANOS_PER_SECOND);
        checkResult("timer_settime", (int)
                setTimer.invokeExact(timerId.get(ADDRESS, 0), TIMER_ABSTIME, setting, MemorySegment.NULL));
    }

    /** Links a function of the C library that returns an int. */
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
