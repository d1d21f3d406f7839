package io.edgebid.node.executor.sandbox;

import static io.edgebid.node.executor.linux.SystemCalls.callFunction;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.node.executor.linux.Signals;
import io.edgebid.node.executor.linux.Spawner;
import io.edgebid.node.executor.linux.SystemCalls;
import io.edgebid.node.executor.linux.SystemCalls.Pipe;
import io.edgebid.node.executor.linux.ThreadCredentials;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * One sandbox, on a thread of the {@link SandboxServer} that enters its namespaces and ends with it.
 *
 * <pre>
 * watchdog ─┬─ unshare ── cat    the holder, and the first process of the sandbox's PID namespace
 *           └─ command           in that namespace
 * </pre>
 */
final class SandboxRun {
    private static final int ALL_MAY_READ_AND_WRITE = Integer.parseInt("666", 8);
    private static final int MAX_ERROR_BYTES = 1024;

    private final SandboxSpec spec;
    private final int procDescriptor;
    private final List<Integer> openDescriptors = new ArrayList<>();
    private int holderPid;
    private int commandPid;

    /** {@code procDescriptor} is the host's /proc, which the thread cannot name once it has left the host's mounts. */
    SandboxRun(SandboxSpec spec, int procDescriptor) {
        this.spec = spec;
        this.procDescriptor = procDescriptor;
    }

    int getHolderPid() {
        return holderPid;
    }

    int getCommandPid() {
        return commandPid;
    }

    /** Builds the sandbox inside the namespaces of {@code creatorPid}, and spawns its command. */
    void startCommand(long creatorPid, List<String> holderCommand) throws IOException {
        SystemCalls.unshareFileSystem();
        enterNamespaces(procDescriptor, creatorPid, "mnt", "pid_for_children");
        List<Integer> streams =
                List.of(openPipe().readEnd(), openPipe().writeEnd(), openPipe().writeEnd());
        startHolder(holderCommand, streams);
        enterNamespaces(procDescriptor, holderPid, "mnt", "ipc", "pid_for_children");
        // The first process keeps the node's priority, since it carries out the kill.
        SystemCalls.raiseNiceness(Namespaces.TASK_NICENESS);
        try (RootBuilder builder = new RootBuilder(spec)) {
            builder.buildRoot();
        }
        callFunction("chdir", spec.startDirectory());
        ThreadCredentials.denyPrivileges();
        if (spec.groupIds().isEmpty()) {
            commandPid = Spawner.spawnProcess(spec.command(), spec.environment(), streams);
            return;
        }
        // Root owns the pipes, and many programs open them again as /dev/stdout.
        for (int stream : streams) {
            callFunction("fchmod", stream, ALL_MAY_READ_AND_WRITE);
        }
        ThreadCredentials.switchUser(TaskUser.NOBODY, spec.groupIds());
        try {
            commandPid = Spawner.spawnProcess(spec.command(), spec.environment(), streams);
        } finally {
            ThreadCredentials.restoreRoot();
        }
    }

    /** Until the node has opened its ends of the pipes, these keep the command from the end of its input. */
    void closeDescriptors() {
        openDescriptors.forEach(SystemCalls::closeFile);
        openDescriptors.clear();
    }

    /** That kills the first process too. */
    void killHolder() throws IOException {
        if (holderPid != 0) {
            callFunction("kill", holderPid, Signals.SIGKILL);
        }
    }

    /** The echo shows that it has mounted its /proc. It keeps both ends of its input, and so runs until it is killed. */
    private void startHolder(List<String> holderCommand, List<Integer> streams) throws IOException {
        Pipe input = openPipe();
        Pipe output = SystemCalls.openPipe();
        openDescriptors.add(output.readEnd());
        try {
            List<Integer> descriptors = new ArrayList<>(List.of(input.readEnd(), output.writeEnd(), output.writeEnd()));
            descriptors.addAll(streams);
            descriptors.add(input.writeEnd());
            holderPid = Spawner.spawnProcess(holderCommand, List.of(), descriptors);
        } finally {
            SystemCalls.closeFile(output.writeEnd());
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment buffer = arena.allocate(MAX_ERROR_BYTES);
            callFunction("write", input.writeEnd(), buffer, 1);
            int length = callFunction("read", output.readEnd(), buffer, MAX_ERROR_BYTES);
            if (length != 1 || buffer.get(JAVA_BYTE, 0) != 0) {
                for (int count = length; count > 0 && length < MAX_ERROR_BYTES; length += count) {
                    count = callFunction("read", output.readEnd(), buffer.asSlice(length), MAX_ERROR_BYTES - length);
                }
                throw new IOException("cannot create its namespaces: "
                        + new String(buffer.asSlice(0, length).toArray(JAVA_BYTE), UTF_8).strip());
            }
        }
    }

    private Pipe openPipe() throws IOException {
        Pipe pipe = SystemCalls.openPipe();
        openDescriptors.addAll(List.of(pipe.readEnd(), pipe.writeEnd()));
        return pipe;
    }

    static void enterNamespaces(int procDescriptor, long pid, String... types) throws IOException {
        for (String type : types) {
            int namespace = SystemCalls.openFileAt(procDescriptor, pid + "/ns/" + type);
            try {
                callFunction("setns", namespace, 0);
            } finally {
                SystemCalls.closeFile(namespace);
            }
        }
    }
}
