package io.edgebid.node.executor.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** System calls that neither the JDK nor bubblewrap offers. The mount command can map owners only from util-linux 2.39. */
public final class SystemCalls {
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

    /** Linking a call takes far longer than making it. */
    private static final Map<String, MethodHandle> HANDLES_BY_SIGNATURE = new ConcurrentHashMap<>();

    static final class ErrnoException extends IOException {
        private static final long serialVersionUID = 1;

        private final int errno;

        ErrnoException(String call, int errno) {
            super(call + " failed with errno " + errno);
            this.errno = errno;
        }

        int getErrno() {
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
        setAttributes(tree, AT_RECURSIVE, 0, MS_SLAVE, 0);
        setAttributes(tree, 0, MOUNT_ATTR_IDMAP, 0, userNamespace);
    }

    /** Moves the calling thread into {@code mountNamespace} for good, and attaches {@code tree} there. */
    public static void attachTree(int tree, int mountNamespace, Path path) throws IOException {
        callFunction("unshare", CLONE_FS);
        callFunction("setns", mountNamespace, 0);
        callFunction("syscall", SYS_MOVE_MOUNT, tree, "", AT_FDCWD, path, MOVE_MOUNT_F_EMPTY_PATH);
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

    private static void setAttributes(int tree, long flags, long attributes, long propagation, long userNamespace)
            throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            // A struct mount_attr: the attributes to set and to clear, the propagation, and the user namespace.
            MemorySegment values = arena.allocateFrom(JAVA_LONG, attributes, 0, propagation, userNamespace);
            callFunction(
                    "syscall", SYS_MOUNT_SETATTR, tree, "", AT_EMPTY_PATH | flags, values.address(), values.byteSize());
        }
    }

    /** Passes each argument that is not a number as a C string. */
    static int callFunction(String name, Object... arguments) throws IOException {
        MethodHandle function = HANDLES_BY_SIGNATURE.computeIfAbsent(
                name + "/" + arguments.length, _ -> linkFunction(name, arguments.length));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
            List<Object> values = new ArrayList<>(List.of(errno));
            for (Object argument : arguments) {
                values.add(
                        argument instanceof Number number
                                ? number.longValue()
                                : arena.allocateFrom(argument.toString()).address());
            }
            int result;
            try {
                result = (int) function.invokeWithArguments(values);
            } catch (Throwable e) {
                throw new IllegalStateException("cannot call " + name, e);
            }
            if (result < 0) {
                throw new ErrnoException(name + List.of(arguments), errno.get(JAVA_INT, 0));
            }
            return result;
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, int argumentCount) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(
                        JAVA_INT, Collections.nCopies(argumentCount, JAVA_LONG).toArray(MemoryLayout[]::new)),
                Linker.Option.captureCallState("errno"));
    }
}
