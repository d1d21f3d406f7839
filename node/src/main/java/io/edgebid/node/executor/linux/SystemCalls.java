package io.edgebid.node.executor.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** System calls that the JDK does not offer. */
public final class SystemCalls {
    public static final int ENOENT = 2;
    public static final int EEXIST = 17;

    // The attributes of a mount.
    public static final long READ_ONLY = 1;
    public static final long NO_SUID = 2;
    public static final long NO_DEVICES = 4;

    private static final int EINTR = 4;
    private static final int MAX_ARGUMENT_COUNT = 6;

    // These numbers are the same on every architecture, and glibc has wrappers only from 2.36.
    private static final long SYS_OPEN_TREE = 428;
    private static final long SYS_MOVE_MOUNT = 429;
    private static final long SYS_MOUNT_SETATTR = 442;

    private static final long AT_FDCWD = -100;
    private static final long AT_EMPTY_PATH = 0x1000;
    private static final long AT_RECURSIVE = 0x8000;
    private static final long OPEN_TREE_CLONE = 1;
    private static final long MOVE_MOUNT_F_EMPTY_PATH = 4;
    private static final long MOUNT_ATTR_IDMAP = 0x100000;
    private static final long MS_SLAVE = 1 << 19;
    private static final long CLONE_FS = 0x200;
    private static final long O_CLOEXEC = 0x80000;
    private static final long O_PATH = 0x200000;

    /**
     * Calls any function with six words. Those that a function does not take are ignored, since they travel in registers.
     * Linking a signature takes far longer than a call.
     */
    @SuppressWarnings("restricted")
    private static final MethodHandle CALL = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.captureCallState("errno"));

    private static final Map<String, MemorySegment> FUNCTIONS_BY_NAME = new ConcurrentHashMap<>();

    public record Pipe(int readEnd, int writeEnd) {}

    public static final class ErrnoException extends IOException {
        private static final long serialVersionUID = 1;

        private final int errno;

        ErrnoException(String call, int errno) {
            super(call + " failed with errno " + errno);
            this.errno = errno;
        }

        public int getErrno() {
            return errno;
        }
    }

    private SystemCalls() {}

    /** Returns the descriptor of a detached copy of the mounts at {@code path}. */
    public static int cloneTree(Path path) throws IOException {
        return callFunction("syscall", SYS_OPEN_TREE, AT_FDCWD, path, OPEN_TREE_CLONE | AT_RECURSIVE | O_CLOEXEC);
    }

    /** Makes the owners in a detached tree appear as {@code userNamespace} maps them. */
    public static void mapOwners(int tree, int userNamespace) throws IOException {
        // Later mounts within the tree must not propagate to the host.
        setAttributes(tree, "", AT_RECURSIVE, 0, MS_SLAVE, 0);
        setAttributes(tree, "", 0, MOUNT_ATTR_IDMAP, 0, userNamespace);
    }

    /** Moves the calling thread into {@code mountNamespace} for good, and attaches {@code tree} there. */
    public static void attachTree(int tree, int mountNamespace, Path path) throws IOException {
        unshareFileSystem();
        callFunction("setns", mountNamespace, 0);
        moveTree(tree, path.toString());
    }

    public static void moveTree(int tree, String path) throws IOException {
        callFunction("syscall", SYS_MOVE_MOUNT, tree, "", AT_FDCWD, path, MOVE_MOUNT_F_EMPTY_PATH);
    }

    /** Adds {@code attributes} to every mount of a detached tree. */
    public static void restrictTree(int tree, long attributes) throws IOException {
        setAttributes(tree, "", AT_RECURSIVE, attributes, 0, 0);
    }

    /** Leaves the mounts below it as they are. */
    public static void makeReadOnly(String mountPoint) throws IOException {
        setAttributes(AT_FDCWD, mountPoint, 0, READ_ONLY, 0, 0);
    }

    /** Gives the calling thread a root, a working directory and a umask of its own, for good. */
    public static void unshareFileSystem() throws IOException {
        callFunction("unshare", CLONE_FS);
    }

    /** On Linux, this affects only the calling thread. */
    public static void raiseNiceness(int increment) throws IOException {
        try {
            callFunction("nice", increment);
        } catch (ErrnoException _) {
            // An increase cannot fail, so the result was a negative niceness.
        }
    }

    public static Pipe openPipe() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment ends = arena.allocate(JAVA_INT, 2);
            callFunction("pipe2", ends, O_CLOEXEC);
            return new Pipe(ends.getAtIndex(JAVA_INT, 0), ends.getAtIndex(JAVA_INT, 1));
        }
    }

    public static int openFileAt(int directory, String path) throws IOException {
        return callFunction("openat", directory, path, O_CLOEXEC);
    }

    public static int openNamespace(long pid, String type) throws IOException {
        return openFile(Path.of("/proc/" + pid + "/ns/" + type));
    }

    static int openFile(Path path) throws IOException {
        return callFunction("open", path, O_CLOEXEC);
    }

    /** Needs no right to read {@code path}. */
    public static int openPath(Path path) throws IOException {
        return callFunction("open", path, O_PATH | O_CLOEXEC);
    }

    public static void closeFile(int descriptor) {
        try {
            callFunction("close", descriptor);
        } catch (IOException e) {
            throw new IllegalStateException("descriptor " + descriptor + " is not open", e);
        }
    }

    private static void setAttributes(
            long tree, String path, long flags, long attributes, long propagation, long userNamespace)
            throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            // A struct mount_attr: the attributes to set and to clear, the propagation, and the user namespace.
            MemorySegment values = arena.allocateFrom(JAVA_LONG, attributes, 0, propagation, userNamespace);
            callFunction("syscall", SYS_MOUNT_SETATTR, tree, path, AT_EMPTY_PATH | flags, values, values.byteSize());
        }
    }

    /**
     * Calls a function of the C library, and repeats it after EINTR. Each argument that is neither a number nor a segment is
     * passed as a C string.
     */
    public static int callFunction(String name, Object... arguments) throws IOException {
        MemorySegment function = FUNCTIONS_BY_NAME.computeIfAbsent(
                name, _ -> Linker.nativeLinker().defaultLookup().findOrThrow(name));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
            long[] words = new long[MAX_ARGUMENT_COUNT];
            for (int index = 0; index < arguments.length; index++) {
                words[index] = toWord(arguments[index], arena);
            }
            int result;
            do {
                result = invokeFunction(function, errno, words);
            } while (result < 0 && errno.get(JAVA_INT, 0) == EINTR);
            if (result < 0) {
                throw new ErrnoException(name + List.of(arguments), errno.get(JAVA_INT, 0));
            }
            return result;
        }
    }

    private static long toWord(Object argument, Arena arena) {
        if (argument instanceof Number number) {
            return number.longValue();
        }
        return (argument instanceof MemorySegment segment ? segment : arena.allocateFrom(argument.toString()))
                .address();
    }

    private static int invokeFunction(MemorySegment function, MemorySegment errno, long[] words) {
        try {
            return (int) CALL.invokeExact(function, errno, words[0], words[1], words[2], words[3], words[4], words[5]);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library", e);
        }
    }
}
