package io.edgebid.node.executor.linux;

import static io.edgebid.node.executor.linux.SystemCalls.callFunction;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** Changes the credentials of the calling thread alone, which the processes that it spawns inherit. */
public final class ThreadCredentials {
    private static final int PR_SET_NO_NEW_PRIVS = 38;
    private static final int CAPABILITY_VERSION_3 = 0x20080522;
    /** Two structs, each with the effective, the permitted and the inheritable set. */
    private static final int CAPABILITY_WORD_COUNT = 6;

    private static final List<Integer> INHERITABLE_INDEXES = List.of(2, 5);

    /** The C library's functions would change every thread. */
    private record CallNumbers(int setGroups, int setGids, int setUids) {}

    private ThreadCredentials() {}

    /** A program that the thread then spawns as a user other than root has no capability, and can gain none. */
    public static void denyPrivileges() throws IOException {
        callFunction("prctl", PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment header = arena.allocateFrom(JAVA_INT, CAPABILITY_VERSION_3, 0);
            MemorySegment sets = arena.allocate(JAVA_INT, CAPABILITY_WORD_COUNT);
            callFunction("capget", header, sets);
            // That empties the ambient set too.
            INHERITABLE_INDEXES.forEach(index -> sets.setAtIndex(JAVA_INT, index, 0));
            callFunction("capset", header, sets);
        }
    }

    /**
     * Takes {@code id} as the user and the group. The saved user stays root, so the thread can return and that user cannot
     * trace it. An exec drops it.
     */
    public static void switchUser(int id, List<Integer> groupIds) throws IOException {
        CallNumbers numbers = getCallNumbers();
        try (Arena arena = Arena.ofConfined()) {
            int[] groups = groupIds.stream().mapToInt(Integer::intValue).toArray();
            callFunction("syscall", numbers.setGroups(), groups.length, arena.allocateFrom(JAVA_INT, groups));
        }
        callFunction("syscall", numbers.setGids(), id, id, id);
        callFunction("syscall", numbers.setUids(), id, id, 0);
    }

    public static void restoreRoot() throws IOException {
        callFunction("syscall", getCallNumbers().setUids(), 0, 0, 0);
    }

    private static CallNumbers getCallNumbers() throws IOException {
        String architecture = System.getProperty("os.arch");
        return switch (architecture) {
            case "amd64" -> new CallNumbers(116, 119, 117);
            case "aarch64", "riscv64" -> new CallNumbers(159, 149, 147);
            default -> throw new IOException("a root node cannot change users on " + architecture);
        };
    }
}
