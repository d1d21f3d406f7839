package io.edgebid.node.executor.linux;

import static io.edgebid.node.executor.linux.SystemCalls.callFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * Starts processes with posix_spawn. Unlike {@link ProcessBuilder}, it runs no helper program and creates no thread, so it
 * works on a thread that has entered other namespaces.
 */
public final class Spawner {
    /** More than glibc's posix_spawnattr_t, posix_spawn_file_actions_t and sigset_t need. */
    private static final int STRUCT_BYTES = 512;

    private static final int POSIX_SPAWN_SETSIGDEF = 0x04;
    private static final int POSIX_SPAWN_SETSIGMASK = 0x08;
    private static final int POSIX_SPAWN_SETSID = 0x80;
    private static final int SIGNAL_MASK = 0x7f;
    private static final int SIGNALED_STATUS = 128;

    private Spawner() {}

    /**
     * Returns the id of a process with a session of its own, and the default disposition of each signal.
     *
     * @param command begins with an absolute path
     * @param environment each as NAME=VALUE
     * @param descriptors become its descriptors 0, 1 and so on. It gets no others
     */
    public static int spawnProcess(List<String> command, List<String> environment, List<Integer> descriptors)
            throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment signals = arena.allocate(STRUCT_BYTES, Long.BYTES);
            MemorySegment attributes = arena.allocate(STRUCT_BYTES, Long.BYTES);
            callSpawnFunction("posix_spawnattr_init", attributes);
            callSpawnFunction("posix_spawnattr_setsigmask", attributes, signals);
            callFunction("sigfillset", signals);
            callSpawnFunction("posix_spawnattr_setsigdefault", attributes, signals);
            callSpawnFunction(
                    "posix_spawnattr_setflags",
                    attributes,
                    POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSID);
            MemorySegment actions = arena.allocate(STRUCT_BYTES, Long.BYTES);
            callSpawnFunction("posix_spawn_file_actions_init", actions);
            try {
                addDescriptors(actions, descriptors);
                MemorySegment pid = arena.allocate(JAVA_INT);
                callSpawnFunction(
                        "posix_spawn",
                        pid,
                        command.getFirst(),
                        actions,
                        attributes,
                        allocateStrings(arena, command),
                        allocateStrings(arena, environment));
                return pid.get(JAVA_INT, 0);
            } finally {
                callSpawnFunction("posix_spawn_file_actions_destroy", actions);
            }
        }
    }

    /** Blocks, and reaps the child. Returns its status as a shell would. */
    public static int waitForExit(int pid) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment result = arena.allocate(JAVA_INT);
            callFunction("waitpid", pid, result, 0);
            int status = result.get(JAVA_INT, 0);
            return (status & SIGNAL_MASK) == 0 ? status >> Byte.SIZE : SIGNALED_STATUS + (status & SIGNAL_MASK);
        }
    }

    /** Copies them above all of their numbers first, since one may have the number that another gets. */
    private static void addDescriptors(MemorySegment actions, List<Integer> descriptors) throws IOException {
        int offset = descriptors.stream().reduce(descriptors.size(), Math::max) + 1;
        for (int index = 0; index < descriptors.size(); index++) {
            callSpawnFunction("posix_spawn_file_actions_adddup2", actions, descriptors.get(index), offset + index);
        }
        for (int index = 0; index < descriptors.size(); index++) {
            callSpawnFunction("posix_spawn_file_actions_adddup2", actions, offset + index, index);
        }
        callSpawnFunction("posix_spawn_file_actions_addclosefrom_np", actions, descriptors.size());
    }

    private static MemorySegment allocateStrings(Arena arena, List<String> strings) {
        MemorySegment pointers = arena.allocate(ADDRESS, strings.size() + 1);
        for (int index = 0; index < strings.size(); index++) {
            pointers.setAtIndex(ADDRESS, index, arena.allocateFrom(strings.get(index)));
        }
        return pointers;
    }

    /** These return their error number. */
    private static void callSpawnFunction(String name, Object... arguments) throws IOException {
        int error = callFunction(name, arguments);
        if (error != 0) {
            throw new SystemCalls.ErrnoException(name, error);
        }
    }
}
