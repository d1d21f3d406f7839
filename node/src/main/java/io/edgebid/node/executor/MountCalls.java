package io.edgebid.node.executor;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The system calls behind {@link MountsMain}. The mount command can map owners only from util-linux 2.39. */
final class MountCalls {
    // These numbers are the same on every architecture, and glibc has wrappers only from 2.36.
    private static final long SYS_OPEN_TREE = 428;
    private static final long SYS_MOVE_MOUNT = 429;
    private static final long SYS_MOUNT_SETATTR = 442;

    private static final long AT_FDCWD = -100;
    private static final long AT_EMPTY_PATH = 0x1000;
    private static final long AT_RECURSIVE = 0x8000;
    private static final long OPEN_TREE_CLONE = 1;
    private static final long MOVE_MOUNT_F_EMPTY_PATH = 4;
    private static final long MOUNT_ATTR_RDONLY = 1;
    private static final long MOUNT_ATTR_IDMAP = 0x100000;
    private static final long MS_NOSUID_NODEV = 2 | 4;
    private static final long MS_SHARED = 1 << 20;
    private static final long O_RDONLY = 0;

    private MountCalls() {}

    /** Returns the descriptor of a detached copy of the mounts at {@code path}. */
    static int cloneTree(Path path) throws IOException {
        return callFunction("syscall", SYS_OPEN_TREE, AT_FDCWD, toAddress(path), OPEN_TREE_CLONE | AT_RECURSIVE);
    }

    static void attachTree(int tree, Path path) throws IOException {
        callFunction(
                "syscall", SYS_MOVE_MOUNT, tree, toAddress(""), AT_FDCWD, toAddress(path), MOVE_MOUNT_F_EMPTY_PATH);
    }

    static void mountTmpfs(Path path, String options) throws IOException {
        callFunction(
                "mount",
                toAddress("edgebid"),
                toAddress(path),
                toAddress("tmpfs"),
                MS_NOSUID_NODEV,
                toAddress(options));
    }

    /** Leaves the mounts below {@code path} as they are. */
    static void setReadOnly(Path path) throws IOException {
        setAttributes(AT_FDCWD, toAddress(path), 0, MOUNT_ATTR_RDONLY, 0, 0);
    }

    /** Makes the owners in a detached tree appear as {@code userNamespace} maps them. */
    static void mapOwners(int tree, int userNamespace) throws IOException {
        setAttributes(tree, toAddress(""), AT_EMPTY_PATH, MOUNT_ATTR_IDMAP, 0, userNamespace);
    }

    /** Makes later mounts appear in the namespaces that are copied from this one, and not in the host's. */
    static void propagateLaterMounts() throws IOException {
        setAttributes(AT_FDCWD, toAddress("/"), AT_RECURSIVE, 0, MS_SHARED, 0);
    }

    static int openFile(Path path) throws IOException {
        return callFunction("open", toAddress(path), O_RDONLY);
    }

    static void setUmask(int mask) throws IOException {
        callFunction("umask", mask);
    }

    private static void setAttributes(
            long descriptor, long path, long flags, long attributes, long propagation, long userNamespace)
            throws IOException {
        // A struct mount_attr: the attributes to set and to clear, the propagation, and the user namespace.
        MemorySegment values = Arena.global().allocateFrom(JAVA_LONG, attributes, 0, propagation, userNamespace);
        callFunction("syscall", SYS_MOUNT_SETATTR, descriptor, path, flags, values.address(), values.byteSize());
    }

    private static long toAddress(Object text) {
        return Arena.global().allocateFrom(text.toString()).address();
    }

    @SuppressWarnings("restricted")
    private static int callFunction(String name, long... arguments) throws IOException {
        Linker linker = Linker.nativeLinker();
        MemoryLayout[] layouts =
                Collections.nCopies(arguments.length, JAVA_LONG).toArray(MemoryLayout[]::new);
        MemorySegment errno = Arena.global().allocate(Linker.Option.captureStateLayout());
        List<Object> values = new ArrayList<>(List.of(errno));
        for (long argument : arguments) {
            values.add(argument);
        }
        int result;
        try {
            result = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow(name),
                            FunctionDescriptor.of(JAVA_INT, layouts),
                            Linker.Option.captureCallState("errno"))
                    .invokeWithArguments(values);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call " + name, e);
        }
        if (result < 0) {
            String function = name.equals("syscall") ? "system call " + arguments[0] : name;
            throw new IOException(function + " failed with errno " + errno.get(JAVA_INT, 0));
        }
        return result;
    }
}
