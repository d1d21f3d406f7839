package io.edgebid.node.executor.resource;

import io.edgebid.api.Failures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each process a cgroup of version 2, inside the one that was delegated to the node.
 *
 * <pre>
 * delegated ─┬─ node           the node and its watchdog
 *            └─ tasks ── N     one command and its descendants
 * </pre>
 */
public final class Cgroups {
    private static final String CONTROLLERS = "+cpu +memory";
    /** Ten times that of all tasks together, since they need their leases. Niceness does not count between cgroups. */
    private static final int NODE_WEIGHT = 1000;

    private static final int WEIGHT_PER_SLOT = 10;
    private static final int MAX_WEIGHT = 10_000;

    private final @Nullable Path tasksDirectory;
    private final @Nullable String error;
    private final AtomicLong nextIndex = new AtomicLong();

    private Cgroups(@Nullable Path tasksDirectory, @Nullable String error) {
        this.tasksDirectory = tasksDirectory;
        this.error = error;
    }

    /** Must precede the node's child processes. It changes nothing unless the node is alone in a cgroup that has both controllers. */
    public static Cgroups open(Path root) {
        try {
            Path own = findOwnDirectory(root);
            // A restart without systemd finds the node in its earlier subgroup.
            Path delegated = own.endsWith("node") && Files.isDirectory(own.resolveSibling("tasks"))
                    ? own.resolve("..").normalize()
                    : own;
            if (!Set.copyOf(readWords(delegated.resolve("cgroup.controllers"))).containsAll(Set.of("cpu", "memory"))) {
                throw new IOException("the cgroup " + delegated + " lacks the cpu or memory controller");
            }
            String pid = Long.toString(ProcessHandle.current().pid());
            if (!readWords(own.resolve("cgroup.procs")).equals(List.of(pid))) {
                throw new IOException("other processes share the node's cgroup " + own);
            }
            Path node = Files.createDirectories(delegated.resolve("node"));
            Path tasks = Files.createDirectories(delegated.resolve("tasks"));
            writeValue(node, "cgroup.procs", pid);
            writeValue(delegated, "cgroup.subtree_control", CONTROLLERS);
            writeValue(tasks, "cgroup.subtree_control", CONTROLLERS);
            writeValue(node, "cpu.weight", NODE_WEIGHT);
            try (Stream<Path> entries = Files.list(tasks)) {
                entries.filter(Files::isDirectory).forEach(stale -> new Group(stale).close());
            }
            return new Cgroups(tasks, null);
        } catch (IOException e) {
            return new Cgroups(
                    null,
                    Failures.describeFailure(e)
                            + "; run the node as a systemd service with Delegate=yes, on a host with cgroup version 2");
        }
    }

    /** Returns why no limit is enforced, or null. */
    public @Nullable String findError() {
        return error;
    }

    /** Moves the process, which must not have forked yet, into a new cgroup. Returns null if limits are not enforced. */
    public @Nullable Group createGroup(long pid, ProcessLimits limits) throws IOException {
        if (tasksDirectory == null) {
            return null;
        }
        Group group = new Group(Files.createDirectory(tasksDirectory.resolve(pid + "-" + nextIndex.getAndIncrement())));
        try {
            group.setLimits(limits);
            // The kernel would otherwise kill one process, and leave the others without it.
            writeValue(group.directory, "memory.oom.group", 1);
            if (Files.exists(group.directory.resolve("memory.swap.max"))) {
                writeValue(group.directory, "memory.swap.max", 0);
            }
            writeValue(group.directory, "cgroup.procs", pid);
            return group;
        } catch (IOException e) {
            group.close();
            throw new IOException("cannot create its cgroup: " + Failures.describeFailure(e), e);
        }
    }

    private static Path findOwnDirectory(Path root) throws IOException {
        Path mount = root.resolve("sys/fs/cgroup");
        if (!Files.exists(mount.resolve("cgroup.controllers"))) {
            throw new IOException("/sys/fs/cgroup is not of version 2");
        }
        return Files.readAllLines(root.resolve("proc/self/cgroup")).stream()
                .filter(line -> line.startsWith("0::/"))
                .map(line -> mount.resolve(line.substring("0::/".length())))
                .findFirst()
                .orElseThrow(() -> new IOException("the node is in no cgroup of version 2"));
    }

    private static List<String> readWords(Path file) throws IOException {
        return List.of(Files.readString(file).strip().split("\\s+", -1));
    }

    private static void writeValue(Path directory, String name, Object value) throws IOException {
        Files.writeString(directory.resolve(name), value.toString());
    }

    /** The cgroup of one command. */
    public static final class Group implements AutoCloseable {
        private final Path directory;

        private Group(Path directory) {
            this.directory = directory;
        }

        public void setLimits(ProcessLimits limits) throws IOException {
            writeValue(directory, "memory.max", limits.getEnforcedMemoryMib() << 20);
            writeValue(
                    directory,
                    "cpu.weight",
                    Math.clamp(WEIGHT_PER_SLOT * limits.slotCount(), WEIGHT_PER_SLOT, MAX_WEIGHT));
        }

        /** Returns why the kernel has killed it for memory, or an empty text if it has not. */
        public String describeMemoryKill(ProcessLimits limits) throws IOException {
            List<String> events = Files.readAllLines(directory.resolve("memory.events"));
            if (events.contains("oom_kill 0")) {
                return "";
            }
            return events.contains("oom 0")
                    ? "the command was killed, since the machine or the node's cgroup is out of memory"
                    : "the command was killed, since it exceeded its memory of %d MiB"
                            .formatted(limits.getEnforcedMemoryMib());
        }

        @Override
        public void close() {
            try {
                Files.delete(directory);
            } catch (IOException _) {
                // A process is still exiting. The next start of the node removes it.
            }
        }
    }
}
